package proc

import (
	"slices"
	"strings"
)

// MayClimb reports whether an argument of the thread's call reads as a path that has ".." in it. No call has a path beyond its fifth.
func (t Thread) MayClimb(call Call) bool {
	return slices.ContainsFunc(call.Args[:5], func(address uint64) bool {
		path, _ := t.readPath(address)
		return strings.Contains("/"+path+"/", "/../")
	})
}
