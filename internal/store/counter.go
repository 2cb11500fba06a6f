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

// overrules reports whether the change is a MaxTime, and the stored time is in the future by both its clock and the leader's.
// Its own is not enough, since it may have been long on its way.
func (c *change) overrules(stored int64) bool {
	isAfter := func(now int64) bool { return stored > now+int64(clockSlack) }
	return c.Op == opMax && string(c.Value) == timeRuleV1 && isAfter(c.Number) && isAfter(time.Now().UnixNano())
}
