package history

import (
	"path"
	"strings"
	"syscall"
)

// Three directories each have a home, and are moved into the next of the three and
// out again. If all were inside at once they would form a loop, and be lost.
const ringNames = "xyz"

func ringWorkload() *workload {
	return &workload{name: "ring", workers: 1, furnish: furnishRing, step: stepRing, audit: auditRing, model: ringModel}
}

func ringName(i int) string { return string(ringNames[i%len(ringNames)]) }

func ringHome(i int) string { return "home-" + ringName(i) + "/" + ringName(i) }

func furnishRing(v *visit) error {
	for i := range len(ringNames) {
		if err := v.makeDirs(path.Dir(ringHome(i)), ringHome(i)); err != nil {
			return err
		}
	}
	return nil
}

func (v *visit) isAtHome(i int) bool {
	return v.stat(Call{Verb: verbFind, Name: ringName(i)}, ringHome(i))
}

func stepRing(v *visit) {
	i := v.random.IntN(len(ringNames))
	next := ringHome(i + 1)
	if !v.isAtHome(i + 1) {
		next = path.Join(ringHome(i+2), ringName(i+1))
	}
	verb, from, to := verbMoveIn, ringHome(i), path.Join(next, ringName(i))
	if !v.isAtHome(i) {
		verb, from, to = verbMoveOut, to, from
	}
	if !v.troubled {
		v.change(Call{Verb: verb, Name: ringName(i)}, func(fs FS) error { return fs.Rename(v.path(from), v.path(to), 0) })
	}
}

func auditRing(v *visit) {
	for i := range len(ringNames) {
		v.isAtHome(i)
	}
}

// A ring says which directories are inside the next.
type ring [len(ringNames)]bool

func ringModel([]*Call) model { return modelOf(ring{}, ring.step) }

func (r ring) step(c *Call) (ring, bool) {
	i := strings.Index(ringNames, c.Name)
	switch {
	case c.Verb == verbFind && r[i]:
		return r, c.gave(syscall.ENOENT)
	case c.Verb == verbFind:
		return r, c.gave(0)
	case c.Errno != 0:
		// Its paths were walked while they moved, so a refusal shows only that it did nothing.
		return r, true
	}
	wasInside := r[i]
	r[i] = c.Verb == verbMoveIn
	return r, r[i] != wasInside && r != ring{true, true, true}
}
