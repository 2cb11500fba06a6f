package main

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
)

// A value is written only once, so whoever reads one knows which write it saw.
// It fits in a file's size, a time or a name, and it determines a run of bytes.
type value int64

const (
	absent     value = 0
	valueLimit value = 1 << 48
	headerSize       = 16
)

var errGarbled = errors.New("bytes that nobody wrote")

func newValue() value { return 1 + rand.N(valueLimit-1) }

// content returns size bytes that say what they are, and do not compress.
func (v value) content(size int) []byte {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], uint64(v))
	binary.LittleEndian.PutUint64(seed[8:], uint64(size))
	b := make([]byte, size)
	copy(b, seed[:headerSize])
	rand.NewChaCha8(seed).Read(b[headerSize:])
	return b
}

// firstContent returns the value whose whole content b begins with, and that content's size.
func firstContent(b []byte) (value, int, error) {
	if len(b) < headerSize {
		return absent, 0, errGarbled
	}
	v, size := value(binary.LittleEndian.Uint64(b)), int(binary.LittleEndian.Uint64(b[8:]))
	if size < headerSize || size > len(b) || !bytes.Equal(b[:size], v.content(size)) {
		return absent, 0, errGarbled
	}
	return v, size, nil
}

// someSize is mostly small, and now and then more than the kernel passes to a mount at once.
func someSize() int {
	if rand.N(100) == 0 {
		return 1<<20 + rand.N(2<<20)
	}
	return headerSize + rand.N(32<<10)
}
