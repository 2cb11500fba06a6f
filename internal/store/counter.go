package store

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

// timeRuleV1 is the Value of an opMax that is a MaxTime. An earlier release does not look at that, and makes it a Max.
const timeRuleV1 = "\x01"

func maxTime(k Key, now int64) change {
	return change{Key: k, Op: opMax, Value: []byte(timeRuleV1), Number: now}
}

// IsFuture reports whether a stored time is in the future by both a change's clock and this server's.
// The change's is not enough, since it may have been long on its way.
func IsFuture(stored, now int64) bool {
	return stored > now+int64(clockSlack) && stored > time.Now().Add(clockSlack).UnixNano()
}

// overrules reports whether the change is a MaxTime that replaces the stored time.
func (c *change) overrules(stored int64) bool {
	return c.Op == opMax && string(c.Value) == timeRuleV1 && IsFuture(stored, c.Number)
}
