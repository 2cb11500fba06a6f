package host

import (
	"encoding/binary"
	"fmt"

	"github.com/paddockfs/paddock"
)

// Writes is what an entry of the log holds: keys and their new values, each
// preceded by its length. An empty value deletes its key.
type Writes []byte

// Append returns w with one more write.
func (w Writes) Append(key string, value []byte) Writes {
	w = append(binary.AppendUvarint(w, uint64(len(key))), key...)
	return append(binary.AppendUvarint(w, uint64(len(value))), value...)
}

func (w Writes) each(visit func(key, value []byte) error) error {
	for len(w) > 0 {
		var fields [2][]byte
		for i := range fields {
			length, n := binary.Uvarint(w)
			if n <= 0 || length > uint64(len(w)-n) {
				return fmt.Errorf("a list of writes is cut short: %w", paddock.ErrCorrupt)
			}
			fields[i], w = w[n:n+int(length)], w[n+int(length):]
		}
		if err := visit(fields[0], fields[1]); err != nil {
			return err
		}
	}
	return nil
}
