package history

import (
	"errors"
	"os"
	"slices"
	"syscall"
)

// Workers take turns at a log by locking it. The holder reads the log and appends
// to it, so its write must land at just the size that it saw.
func locksWorkload() *workload {
	return &workload{name: "locks", workers: 1, step: stepLocks, audit: auditLocks, model: locksModel,
		furnish: func(v *visit) error { return v.writeNew(v.path(logName), 0) }}
}

// withLock runs fn if it can have the lock at once, and reports whether it could.
func (v *visit) withLock(fn func(w *writer, size int64)) bool {
	w, ok := v.openWriter(logName, os.O_RDWR|os.O_APPEND)
	if !ok {
		return false
	}
	defer w.close()
	began, taken := v.load.Now(), false
	if v.doSince(w.file.opened, "lock", w.file.path, func() error {
		err := w.file.file.TryLock()
		if taken = err == nil; errors.Is(err, syscall.EAGAIN) {
			return nil
		}
		return err
	}); !taken {
		return false
	}
	if data, ok := w.file.readFrom(0); ok {
		v.recordLog(Call{Subject: w.file.path, Verb: verbRead, Began: began, Ended: v.load.Now()}, data)
		fn(w, int64(len(data)))
	}
	return true
}

func stepLocks(v *visit) {
	v.withLock(func(w *writer, size int64) {
		v.linger(pick(v.worker, 0, 0, v.load.config.Pause, v.load.config.Hold/2))
		w.write(v.stampForRoom(), size)
	})
}

// auditLocks insists on the lock, which shows that no lost mount still has it.
func auditLocks(v *visit) {
	if !v.withLock(func(*writer, int64) {}) {
		v.troubled = true
	}
}

// locksModel is logModel, in which nothing may come between a holder's read and its
// write but a write whose outcome was unknown, and which has outlived its own lock.
func locksModel(calls []*Call) model {
	log := logOf(calls)
	isConfirmed := func(s Stamp) bool {
		return slices.ContainsFunc(calls, func(c *Call) bool { return c.Stamp == s && !c.Unknown })
	}
	return modelOf(0, func(landed int, c *Call) (int, bool) {
		if c.Verb == verbWrite && !c.Unknown {
			seen := slices.Index(log.sizes, c.Size)
			if seen < 0 || seen > landed || slices.ContainsFunc(log.order[seen:landed], isConfirmed) {
				return landed, false
			}
		}
		return log.step(landed, c)
	})
}
