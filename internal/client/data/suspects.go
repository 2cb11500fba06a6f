package data

import (
	"maps"
	"slices"
	"time"
)

// suspicionLasts is how long a block server is left alone after it failed a call.
const suspicionLasts = 5 * time.Second

// suspects remembers when block servers last failed, by address.
type suspects map[string]time.Time

func (s suspects) add(addr string) { s[addr] = time.Now() }

func (s suspects) list() []string {
	if len(s) == 0 {
		return nil
	}
	maps.DeleteFunc(s, func(_ string, failed time.Time) bool { return time.Since(failed) > suspicionLasts })
	return slices.Sorted(maps.Keys(s))
}
