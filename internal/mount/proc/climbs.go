package proc

import (
	"slices"
	"strings"
)

// MayClimb reports whether an argument of the thread's call reads as a path that has ".." in it. No call has a path beyond its fifth.
func (t Thread) MayClimb(call Call) bool {
	return slices.ContainsFunc(call.Args[:5], func(address uint64) bool {
		path, _ := t.readPath(address)
		return Climbs(path)
	})
}

// Climbs reports whether the path has ".." in it.
func Climbs(path string) bool { return strings.Contains("/"+path+"/", "/../") }
