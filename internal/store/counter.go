package store

import "encoding/binary"

// Counter decodes a value that Add or Max wrote. An absent one is zero.
func Counter(value []byte) int64 {
	if len(value) != 8 {
		return 0
	}
	return int64(binary.BigEndian.Uint64(value))
}

// CounterValue encodes n as Add and Max do.
func CounterValue(n int64) []byte { return binary.BigEndian.AppendUint64(nil, uint64(n)) }
