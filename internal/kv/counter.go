package kv

import (
	"encoding/binary"
	"hash/crc32"
	"time"
)

// A counter is stored as its number and then a checksum of that, since a value can be damaged in memory
// before the disk's checksum is taken. One that format 1 wrote may have no checksum until it next changes.
const numberBytes, counterBytes = 8, 8 + crc32.Size

// Counter decodes a value that Add or Max wrote, sound or not. An absent one is zero.
func Counter(value []byte) int64 {
	if len(value) != numberBytes && len(value) != counterBytes {
		return 0
	}
	return int64(binary.BigEndian.Uint64(value))
}

// CounterValue encodes n as Add and Max do.
func CounterValue(n int64) []byte {
	number := binary.BigEndian.AppendUint64(make([]byte, 0, counterBytes), uint64(n))
	return binary.BigEndian.AppendUint32(number, crc32.ChecksumIEEE(number))
}

// IsCounter reports whether value is a sound counter.
func IsCounter(value []byte) bool {
	return len(value) == numberBytes ||
		len(value) == counterBytes && binary.BigEndian.Uint32(value[numberBytes:]) == crc32.ChecksumIEEE(value[:numberBytes])
}

// clockSlack is how far the servers' clocks may differ before a time goes back.
const clockSlack = time.Second

// IsFuture reports whether a stored time is in the future by both a change's clock and this server's.
// The change's is not enough, since it may have been long on its way.
func IsFuture(stored, now int64) bool {
	return stored > now+int64(clockSlack) && stored > time.Now().Add(clockSlack).UnixNano()
}

// A Leap takes a counter of a salvaged partition beyond every number that the lost history can have given out.
type Leap func(counter int64) int64
