package block

import (
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"
)

// After the label and the heads, chunk 0 has two places for the witness's ledger,
// which are written in turn, so that a torn write leaves the one before:
//
//	checksum (8) | generation (8) | length (8) | contents
const (
	ledgerStart       = 4 * pageBytes
	ledgerBytes       = 32 << 10
	ledgerHeaderBytes = 24
)

// A ledger is a witness.Ledger on a volume.
type ledger struct {
	volume     *volume
	generation uint64
}

func ledgerOffset(generation uint64) int64 { return ledgerStart + ledgerBytes*int64(generation%2) }

func (l *ledger) Load() (contents []byte, _ error) {
	for place := range uint64(2) {
		saved := make([]byte, ledgerBytes)
		if _, err := l.volume.disk.ReadAt(saved, ledgerOffset(place)); err != nil {
			return nil, err
		}
		sum, generation := binary.LittleEndian.Uint64(saved), binary.LittleEndian.Uint64(saved[8:])
		end := ledgerHeaderBytes + min(binary.LittleEndian.Uint64(saved[16:]), ledgerBytes-ledgerHeaderBytes)
		if generation > l.generation && sum == xxhash.Sum64(saved[8:end]) {
			l.generation, contents = generation, saved[ledgerHeaderBytes:end]
		}
	}
	return contents, nil
}

func (l *ledger) Save(contents []byte) error {
	if ledgerHeaderBytes+len(contents) > ledgerBytes {
		return fmt.Errorf("a ledger of %d bytes is too long", len(contents))
	}
	saved := binary.LittleEndian.AppendUint64(make([]byte, 8), l.generation+1)
	saved = append(binary.LittleEndian.AppendUint64(saved, uint64(len(contents))), contents...)
	binary.LittleEndian.PutUint64(saved, xxhash.Sum64(saved[8:]))
	defer l.volume.owe()()
	if _, err := l.volume.disk.WriteAt(saved, ledgerOffset(l.generation+1)); err != nil {
		return err
	}
	if err := l.volume.sync(); err != nil {
		return err
	}
	l.generation++
	return nil
}
