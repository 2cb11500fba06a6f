package kv

import (
	"encoding/binary"
	"time"
)

// Counter decodes a value that Add or Max wrote. An absent one is zero.
func Counter(value []byte) int64 {
	if len(value) != 8 {
		return 0
	}
	return int64(binary.BigEndian.Uint64(value))
}

// CounterValue encodes n as Add and Max do.
func CounterValue(n int64) []byte { return binary.BigEndian.AppendUint64(nil, uint64(n)) }

// clockSlack is how far the servers' clocks may differ before a time goes back.
const clockSlack = time.Second

// IsFuture reports whether a stored time is in the future by both a change's clock and this server's.
// The change's is not enough, since it may have been long on its way.
func IsFuture(stored, now int64) bool {
	return stored > now+int64(clockSlack) && stored > time.Now().Add(clockSlack).UnixNano()
}

// A Leap takes a counter of a salvaged partition beyond every number that the lost history can have given out.
type Leap func(counter int64) int64
