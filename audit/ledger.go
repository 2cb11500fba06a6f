package main

import (
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// Ledgers show a fence without being told of it. Each mount has one, and nearly always holds its
// lock with unsynced appends under way. The others keep trying the lock, and append when they get it.
// A holder knows the offset that each of its appends must land at. A lock passes on only by an unlock
// or a fence, so an append at any other offset means that a fenced holder's write took effect.

func (l *load) keepLedger() { l.holdLedger(l.tag, 6, 100*time.Millisecond) }

func (l *load) visitLedger() {
	if name := pick(l.list("ledger")); name != "" && name != l.tag {
		l.holdLedger(name, 1, 0)
	}
}

func (l *load) holdLedger(name string, appends int, rest time.Duration) {
	lock := event{Op: opLock, Mount: l.name, Subject: "ledger/" + name, Start: now()}
	fd, offset, err := lockLedger(l.path(lock.Subject))
	l.finish(lock, err)
	if err != nil {
		return
	}
	defer unix.Close(fd)
	defer unix.Flock(fd, unix.LOCK_UN)

	locked := now()
	var unsynced []event
	for len(unsynced) < appends && err == nil {
		e := event{Op: opAppend, Mount: l.name, Subject: lock.Subject, Value: newValue(), Offset: offset, Locked: locked, Start: now()}
		l.log.add(e)
		unsynced = append(unsynced, e)
		size := someSize()
		err = writeOnce(fd, e.Value.content(size))
		offset += int64(size)
		time.Sleep(rest)
	}
	if err == nil {
		err = os.NewSyscallError("fsync", unix.Fsync(fd))
	}
	for _, e := range unsynced {
		l.finish(e, err)
	}
}

// lockLedger opens and locks a ledger, and returns its size.
func lockLedger(path string) (fd int, size int64, err error) {
	if fd, err = unix.Open(path, unix.O_WRONLY|unix.O_CREAT|unix.O_APPEND, 0o644); err != nil {
		return 0, 0, fmt.Errorf("open: %w", err)
	}
	var stat unix.Stat_t
	if err = refusedIf(unix.EWOULDBLOCK, unix.Flock(fd, unix.LOCK_EX|unix.LOCK_NB)); err == nil {
		err = unix.Fstat(fd, &stat)
	}
	if err != nil {
		return 0, 0, errors.Join(err, unix.Close(fd))
	}
	return fd, stat.Size, nil
}

// readLedger records every append that a ledger holds, and where.
func (m *mount) readLedger(subject string) {
	e := event{Op: opFound, Mount: m.name, Subject: subject, Start: now()}
	b, err := os.ReadFile(m.path(subject))
	for size := 0; err == nil && len(b) > 0; b = b[size:] {
		if e.Value, size, err = firstContent(b); err == nil {
			m.finish(e, nil)
			e.Offset += int64(size)
		}
	}
	if err != nil {
		m.finish(e, fmt.Errorf("at offset %d: %w", e.Offset, err))
	}
}
