package disk

import (
	"encoding/binary"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/tinylib/msgp/msgp"

	"github.com/paddockfs/paddock"
)

// Encode returns the stored form of a record.
func Encode(record msgp.Marshaler) []byte {
	value, _ := record.MarshalMsg(nil) // generated encoders do not fail
	return value
}

// Decode fails with paddock.ErrCorrupt.
func Decode(value []byte, into msgp.Unmarshaler) error {
	if _, err := into.UnmarshalMsg(value); err != nil {
		return fmt.Errorf("%T: %w: %v", into, paddock.ErrCorrupt, err)
	}
	return nil
}

// Load decodes the key's record. It leaves into as it was if there is none.
func Load(from pebble.Reader, key []byte, into msgp.Unmarshaler) error {
	value, err := Get(from, key)
	if value == nil {
		return err
	}
	return Decode(value, into)
}

// Numbers is a record of a fixed count of numbers.
type Numbers []uint64

// MarshalMsg implements msgp.Marshaler.
func (n Numbers) MarshalMsg(b []byte) ([]byte, error) {
	return binary.Append(b, binary.BigEndian, []uint64(n))
}

// UnmarshalMsg implements msgp.Unmarshaler.
func (n Numbers) UnmarshalMsg(b []byte) ([]byte, error) {
	used, err := binary.Decode(b, binary.BigEndian, []uint64(n))
	return b[used:], err
}

// LoadNumber returns zero if the key has no record.
func LoadNumber(from pebble.Reader, key []byte) (uint64, error) {
	n := make(Numbers, 1)
	err := Load(from, key, n)
	return n[0], err
}
