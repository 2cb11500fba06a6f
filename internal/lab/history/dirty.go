package history

import (
	"bytes"
	"slices"
)

// A dirty read is one that may have met a write which its own mount had yet to publish. Others cannot see
// those bytes, and they may be lost, so it has no place in the order of calls. But it must not lack what was confirmed.

func hasZeros(data []byte) bool { return bytes.Contains(data, make([]byte, 4*wordBytes)) }

// withoutDirtyReads judges those, and returns the other calls.
func (v *Verdict) withoutDirtyReads(calls []*Call) []*Call {
	edits := slices.DeleteFunc(slices.Clone(calls), func(c *Call) bool { return !c.isEdit() })
	return slices.DeleteFunc(slices.Clone(calls), func(c *Call) bool {
		dirty := isDirty(c, edits)
		if dirty {
			v.Calls--
			v.judgeDirtyRead(c, edits)
		}
		return dirty
	})
}

// isDirty is false of a read that got only whole writes, and none of them unpublished.
func isDirty(c *Call, edits []*Call) bool {
	namesItsWrites := c.Verb == verbRead && c.Garbled == "" && !c.Mixed && c.Sum == 0
	return !c.isEdit() && slices.ContainsFunc(edits, func(w *Call) bool {
		return w.Mount == c.Mount && w.overlaps(c) && (!namesItsWrites || slices.Contains(c.Saw, w.Stamp))
	})
}

func (v *Verdict) judgeDirtyRead(c *Call, edits []*Call) {
	if c.Zeros {
		v.broke(Whole, "%v %s: %s: a read beside the mount's own write got zeros", c.Began, c.Mount, c.Subject)
	}
	if !workloadOf(c.Subject).onlyGrows {
		return
	}
	var least int64
	for _, w := range edits {
		if w.Unknown || w.Ended > c.Began {
			continue
		}
		least += int64(w.Stamp.length())
		if c.Verb == verbRead && !slices.Contains(c.Saw, w.Stamp) || c.Verb == verbStat && c.Size < least {
			v.broke(Linearizable, "%v %s: %s: %v lacks %v, which was confirmed before it began", c.Began, c.Mount, c.Subject, c, w.Stamp)
			return
		}
	}
}
