package main

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sys/unix"
)

// A heldFile is kept open for reading, whatever becomes of its name.
type heldFile struct {
	fd       int
	opened   int64 // when the open began
	orphaned int64 // when the call began that took its last name, or 0
}

const (
	keptFor   = time.Minute // longer than any fault
	keptEvery = time.Second
)

// keepOpen reads one file again and again through one descriptor, as a long render does an input.
// Another mount makes the file, and at some time unlinks it. A failed read does not end the reading.
func (l *load) keepOpen() {
	v, root, held := newValue(), l.root.Load(), heldFile{}
	subject, content := fmt.Sprint("kept/", v), v.content(someSize())
	if !l.partner.change(opOther, subject, absent, func(path string) error { return writeFile(path, unix.O_CREAT|unix.O_EXCL, content) }) {
		return
	}
	held.opened = now()
	if !l.change(opOther, subject, absent, func(path string) (err error) {
		held.fd, err = unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
		return err
	}) {
		return
	}
	defer unix.Close(held.fd)
	unlinkAt := now() + int64(rand.N(keptFor))
	for ; now() < held.opened+int64(keptFor) && l.ctx.Err() == nil; time.Sleep(rand.N(2 * keptEvery)) {
		if held.orphaned == 0 && now() > unlinkAt {
			held.orphaned = now()
			l.partner.change(opOther, subject, absent, unlink)
		}
		e := event{Op: opOther, Mount: l.name, Subject: subject, Call: "reread", Opened: held.opened, Orphaned: held.orphaned, Start: now()}
		if l.gone(root) {
			return
		}
		err := held.verify(content)
		e.End = now() // A fault that begins during the look-up below must not excuse the read.
		if err == unix.ESTALE && unix.Access(l.path(subject), unix.F_OK) != unix.ENOENT {
			e.Orphaned = 0 // The unlink may have failed, and done nothing.
		}
		l.finish(e, err)
	}
}

// verify first drops the kernel's pages, so that the mount must answer.
func (h heldFile) verify(want []byte) error {
	if err := unix.Fadvise(h.fd, 0, 0, unix.FADV_DONTNEED); err != nil {
		return err
	}
	got := make([]byte, len(want)+1)
	for size := 0; ; {
		n, err := unix.Pread(h.fd, got[size:], int64(size))
		switch {
		case err != nil:
			return err
		case n > 0:
			size += n
		case bytes.Equal(got[:size], want):
			return nil
		default:
			return fmt.Errorf("%w: %d read, of %d", errGarbled, size, len(want))
		}
	}
}
