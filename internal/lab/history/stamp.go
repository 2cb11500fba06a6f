package history

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
)

// A Stamp names one write, and gives its length and all of its bytes. Any whole
// word of those bytes gives the stamp back, so a reader can say whose bytes it got.
type Stamp uint64

const (
	lengthBits = 28
	wordBytes  = 8
)

func makeStamp(serial uint64, length int) Stamp { return Stamp(serial<<lengthBits | uint64(length)) }

func (s Stamp) length() int { return int(s & (1<<lengthBits - 1)) }

func (s Stamp) String() string { return fmt.Sprintf("#%d(%dB)", s>>lengthBits, s.length()) }

// scramble makes the words of a write differ, so that misplaced bytes show.
func scramble(offset int) uint64 { return uint64(offset) * 0x9e3779b97f4a7c15 }

func (s Stamp) bytes() []byte {
	data := make([]byte, s.length()+wordBytes)
	for at := 0; at < s.length(); at += wordBytes {
		binary.LittleEndian.PutUint64(data[at:], uint64(s)^scramble(at))
	}
	return data[:s.length()]
}

// begins reports whether data, which is no shorter, begins with the write's bytes.
func (s Stamp) begins(data []byte) bool {
	whole := s.length() / wordBytes * wordBytes
	for at := 0; at < whole; at += wordBytes {
		if stampAt(data, at) != s {
			return false
		}
	}
	last := binary.LittleEndian.AppendUint64(nil, uint64(s)^scramble(whole))
	return bytes.HasPrefix(last, data[whole:s.length()])
}

func stampAt(data []byte, offset int) Stamp {
	return Stamp(binary.LittleEndian.Uint64(data[offset:]) ^ scramble(offset))
}

// sequenceIn reads data as whole writes, one after another.
func sequenceIn(data []byte) (stamps []Stamp, err error) {
	for rest := data; len(rest) > 0; {
		var s Stamp
		if len(rest) >= wordBytes {
			s = stampAt(rest, 0)
		}
		if s.length() < wordBytes || s.length() > len(rest) || !s.begins(rest) {
			return stamps, fmt.Errorf("no whole write at byte %d of %d; it begins like %v", len(data)-len(rest), len(data), s)
		}
		stamps, rest = append(stamps, s), rest[s.length():]
	}
	return stamps, nil
}

// mixtureIn reads data as parts of writes that each covered all of it.
func mixtureIn(data []byte) (stamps []Stamp, err error) {
	for at := 0; at+wordBytes <= len(data); at += wordBytes {
		s := stampAt(data, at)
		if s.length() != len(data) {
			return nil, fmt.Errorf("byte %d of %d belongs to no write of that length", at, len(data))
		}
		if !slices.Contains(stamps, s) {
			stamps = append(stamps, s)
		}
	}
	return stamps, nil
}
