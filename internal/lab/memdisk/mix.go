package memdisk

import (
	"maps"
	"math/rand/v2"
	"slices"
)

// Mix returns a copy that was made while the disk changed: each page is as in any one of the clones.
func Mix(random *rand.Rand, clones []*Disk) *Disk {
	mixed := New(clones[0].capacity)
	for _, clone := range clones {
		maps.Copy(mixed.pages, clone.pages)
	}
	for _, n := range slices.Sorted(maps.Keys(mixed.pages)) {
		mixed.set(n, clones[random.IntN(len(clones))].pages[n])
	}
	clear(mixed.synced)
	return mixed
}
