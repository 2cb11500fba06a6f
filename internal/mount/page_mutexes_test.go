package mount

import "testing"

func TestAMutexIsPassedOnOnlyIfNobodyHadItWhenItWasTagged(t *testing.T) {
	const held, freed = hasWaiters | 42, hasWaiters | ownerDied
	// Each search may change the word, as other nodes' threads do meanwhile, and then gives its outcome.
	type search func(word *uint32) (gone bool)
	gone, lives := func(*uint32) bool { return true }, func(*uint32) bool { return false }
	unlocks := func(word *uint32) bool { *word = 0; return true }
	relocks := func(word *uint32) bool { *word = held; return true }
	for _, c := range []struct {
		name        string
		start, want uint32
		searches    []search
	}{
		{"its owner is dead", held, freed, []search{gone, gone}},
		{"its owner lives", held, held, []search{lives}},
		{"its owner unlocks and ends", held, 0, []search{unlocks}},
		{"a namesake locks during the first search", held, held, []search{relocks, lives}},
		{"one that is born during the second locks", held, held, []search{gone, relocks}},
		{"the mount that tagged it has died", held | 5<<22, freed, []search{gone}},
		{"that mount had tagged a living owner's", held | 5<<22, held, []search{lives}},
	} {
		word, left := c.start, c.searches
		passed := passOn(word, func() bool {
			next := left[0]
			left = left[1:]
			return next(&word)
		}, func(from, to uint32) bool {
			if word != from {
				return false
			}
			word = to
			return true
		})
		if word != c.want || passed != (c.want == freed) || len(left) > 0 {
			t.Errorf("%s: the word is %#x, want %#x; passed on: %v; searches left: %d", c.name, word, c.want, passed, len(left))
		}
	}
}
