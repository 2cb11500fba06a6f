package main

import (
	"fmt"
	"slices"
)

// stuckFences has one problem for the fences that are stuck, and one for those whose files are. Each names the mounts, and gives the first one's reason.
func (s *status) stuckFences() (problems []string) {
	for _, kind := range []struct{ state, format string }{
		{stateFencing, "The fence of %s is stuck, so its locks and its name are not free: %s. Bring back those partitions, or look at the log of %s."},
		{stateFenced, `The fence of %s is recorded, but directories above its files may not be renamed: %s. Look at the log of %s. "paddock fsck --repair" mends damaged data.`},
	} {
		stuck := slices.DeleteFunc(slices.Clone(s.Mounts), func(m mountStatus) bool { return m.Stuck == "" || m.State != kind.state })
		if len(stuck) > 0 {
			problems = append(problems, fmt.Sprintf(kind.format, someOf(namesOf(stuck)), printable(stuck[0].Stuck), s.Leader))
		}
	}
	return problems
}
