package raftlog

import (
	"bytes"
	"errors"
	"testing"

	"github.com/paddockfs/paddock"
)

func FuzzWritesDecodeOrAreCalledCorrupt(f *testing.F) {
	f.Add([]byte(Writes(nil).Append("put", []byte("value")).Append("delete", nil)))
	f.Add([]byte{0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x01, 'k'})
	reencode := func(w Writes) (again Writes, err error) {
		err = w.Each(func(key, value []byte) error { again = again.Append(string(key), value); return nil })
		return again, err
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		once, err := reencode(data)
		if err != nil && !errors.Is(err, paddock.ErrCorrupt) {
			t.Fatal(err)
		}
		if twice, err := reencode(once); err != nil || !bytes.Equal(once, twice) {
			t.Fatalf("%x came back as %x: %v", once, twice, err)
		}
	})
}
