package main

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// A relay is one thread that makes random calls on a few names, each call through either of two mounts, and then
// again in a twin directory on a local disk. No two of its calls overlap, so each must end exactly as its twin does.
// Nearly every call meets a name that the other mount has just made, removed, replaced or turned into something else.
//
// The names lie in two work directories, which are themselves moved about among four slots.
type relay struct {
	subject string
	sides   [2]*side
	twin    *side
}

// A side is one view of a relay's tree.
type side struct {
	*mount             // nil for the twin
	root   int64       // the mount's, when the relay began
	top    string      // the tree's absolute path
	dirs   [3]int      // descriptors of the two work directories, and of the top
	held   [2]heldFile // files that are kept open for reading; the twin has one for each mount
}

const (
	relaySteps = 150
	scrambled  = "scramble/tree"
)

var (
	slots = []string{"p/u", "q/u", "p/v", "q/v"} // the work directories begin in the first two
	names = []string{"a", "a", "a", "a", "a", "b", "b", "b", "c", "c", "a/x", "a/a", "a/", "./b", "a/../b"}

	// verdicts are the errors that say something of names. Any other is a failure, and ends the relay.
	verdicts = []unix.Errno{unix.ENOENT, unix.EEXIST, unix.ENOTDIR, unix.EISDIR, unix.ENOTEMPTY, unix.ELOOP, unix.EINVAL, unix.EPERM}
)

// runRelay lets its tree lie still for a while first, so that the mounts cache it as they would inputs.
func (l *load) runRelay(still time.Duration) {
	local, err := os.MkdirTemp("", "audit-twin")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(local)
	r := &relay{subject: fmt.Sprint("relay/", newValue()), twin: &side{top: local}}
	for i, m := range []*mount{l.mount, l.partner} {
		r.sides[i] = &side{mount: m, root: m.root.Load(), top: m.tree + "/" + r.subject}
	}
	inputs := 0
	if still > 0 {
		inputs = pick([]int{4, 12, 40})
	}
	if err := errors.Join(plant(local, inputs), r.twin.enter(0)); err != nil {
		panic(err)
	}
	defer r.twin.leave()
	if !l.change(opOther, r.subject, absent, func(top string) error { return plant(top, inputs) }) {
		return
	}
	time.Sleep(still)
	for _, s := range r.sides {
		defer s.leave()
		if s.gone(s.root) || !s.change(opOther, r.subject, absent, func(string) error { return s.enter(inputs) }) {
			return
		}
	}
	time.Sleep(min(still, 200*time.Millisecond))
	withOwnDirectory(func() {
		for i := 0; i < relaySteps && l.ctx.Err() == nil && r.step(someCall(still > 0 && i < relaySteps/2)); i++ {
		}
	})
}

// scramble makes a relay's calls in a tree where all mounts do so at once. No twin can say what
// they should give, but it must be a verdict on names: a local disk has no ESTALE or EIO for a lost race.
func (l *load) scramble() {
	s := &side{mount: l.mount, root: l.root.Load(), top: l.tree + "/" + scrambled}
	defer s.leave()
	if !l.change(opOther, scrambled, absent, func(string) error { return s.enter(0) }) {
		return
	}
	withOwnDirectory(func() {
		for i := 0; i < relaySteps && l.ctx.Err() == nil && !s.gone(s.root); i++ {
			if c := someCall(false); c.names[0] != "" {
				e := event{Op: opOther, Mount: l.name, Subject: scrambled, Call: c.String(), Start: now()}
				if c.verb == "reread" { // Others may have taken its name at any time.
					e.Opened, e.Orphaned = s.held[0].opened, s.held[0].opened
				}
				_, err := outcome(c.on(s))
				l.finish(e, err)
			}
		}
	})
}

// withOwnDirectory runs work on a thread that has a working directory to itself, and ends with it.
func withOwnDirectory(work func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread()
		if err := unix.Unshare(unix.CLONE_FS); err != nil {
			panic(err)
		}
		defer unix.Chdir("/")
		work()
	}()
	<-done
}

// plant makes a tree. If it has inputs, then a and b are two more of them.
func plant(top string, inputs int) (err error) {
	for _, slot := range slots[:2] {
		err = errors.Join(err, makeSlot(top, slot))
		for i := 0; i < inputs && err == nil; i++ {
			err = writeFile(top+"/"+slot+"/"+inputLeaf(i), unix.O_CREAT, value(i+1).content(100))
		}
	}
	return err
}

// makeSlot makes a slot and the two levels above it, but no more: a missing mount point must stay empty.
func makeSlot(top, slot string) error {
	for _, dir := range []string{top, top + "/" + slot[:1], top + "/" + slot} {
		if err := unix.Mkdir(dir, 0o755); err != nil && err != unix.EEXIST {
			return err
		}
	}
	return nil
}

func inputLeaf(i int) string {
	if i < 2 {
		return "ab"[i : i+1]
	}
	return fmt.Sprint("input", i)
}

// enter opens the directories, and looks for inputs and missing names as a starting task would.
func (s *side) enter(inputs int) error {
	for i, dir := range []string{slots[0], slots[1], "."} {
		fd, err := unix.Open(s.top+"/"+dir, unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
		if err != nil {
			return err
		}
		s.dirs[i] = fd
		for j := range rand.N(2*inputs + 1) {
			unix.Access(s.top+"/"+dir+"/"+inputLeaf(2*inputs-j), unix.R_OK)
		}
	}
	return nil
}

func (s *side) leave() {
	for _, fd := range append(s.dirs[:], s.held[0].fd, s.held[1].fd) {
		if fd != 0 {
			unix.Close(fd)
		}
	}
}

// step makes one call through one mount and in the twin, and reports whether the two are still alike.
func (r *relay) step(c relayCall) bool {
	c.who = rand.N(len(r.sides))
	s := r.sides[c.who]
	if s.gone(s.root) {
		return false
	}
	e := event{Op: opStep, Mount: s.name, Subject: r.subject, Call: c.String(), Start: now()}
	got, err := outcome(c.on(s))
	if s.gone(s.root) {
		err = unix.ENOTCONN
	}
	want, unexpected := outcome(c.on(r.twin))
	if unexpected != nil {
		panic(unexpected)
	}
	e.Got, e.Want = got, want
	r.noteOrphans(e.Start)
	if c.verb == "reread" {
		e.Opened, e.Orphaned = s.held[c.who].opened, s.held[c.who].orphaned
	}
	s.finish(e, err)
	return err == nil && got == want
}

// noteOrphans asks the twin which held files lost their last name to the step that began then.
func (r *relay) noteOrphans(then int64) {
	for who, s := range r.sides {
		var stat unix.Stat_t
		if fd := r.twin.held[who].fd; fd != 0 && unix.Fstat(fd, &stat) == nil && stat.Nlink == 0 {
			s.held[who].orphaned = cmp.Or(s.held[who].orphaned, then)
		}
	}
}

func outcome(result string, err error) (string, error) {
	var errno unix.Errno
	if errors.As(err, &errno) && slices.Contains(verdicts, errno) {
		return unix.ErrnoName(errno), nil
	}
	return cmp.Or(result, "ok"), err
}
