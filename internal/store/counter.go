package store

import "github.com/paddockfs/paddock/internal/kv"

// timeRuleV1 is the Value of an opMax that is a MaxTime. An earlier release does not look at that, and makes it a Max.
const timeRuleV1 = "\x01"

func maxTime(k kv.Key, now int64) change {
	return change{Key: k, Op: opMax, Value: []byte(timeRuleV1), Number: now}
}

// overrules reports whether the change is a MaxTime that replaces the stored time.
func (c *change) overrules(stored int64) bool {
	return c.Op == opMax && string(c.Value) == timeRuleV1 && kv.IsFuture(stored, c.Number)
}
