package store

import "github.com/paddockfs/paddock/internal/kv"

// timeRule is the Value of an opMax that is a MaxTime.
const timeRule = "\x01"

func maxTime(k kv.Key, now int64) change {
	return change{Key: k, Op: opMax, Value: []byte(timeRule), Number: now}
}

// applyTo returns what an Add or a Max makes of a stored counter. One that was damaged
// stays so, for the checker to find, unless a new time takes its place.
func (c *change) applyTo(stored []byte) (value []byte) {
	counter, damaged := kv.Counter(stored), len(stored) > 0 && !kv.IsCounter(stored)
	switch {
	case c.Op == opMax && string(c.Value) == timeRule && (damaged || kv.IsFuture(counter, c.Number)):
		return kv.CounterValue(c.Number)
	case c.Op == opMax:
		value = kv.CounterValue(max(counter, c.Number))
	case counter+c.Number == 0:
		return nil
	default:
		value = kv.CounterValue(counter + c.Number)
	}
	if damaged {
		value[len(value)-1] ^= 0xff
	}
	return value
}
