package vfs

import (
	"context"
	"time"
)

// Stat is Show for stat(2). During a truncation or an allocation, Linux 7.3 gives that the lesser of our answer and its own size.
// So no reply from before the stat may be left to lower the kernel's. A later one has a size that the file had during the stat.
func (f *File) Stat(ctx context.Context, thread uint32, known uint64) (size uint64, err error) {
	f.mu.Lock()
	defer f.unlock()
	switch r := f.unlanded; {
	case r == nil || r.isWrite || r.answered && r.size >= f.size(known):
	case r.thread == thread && thread != 0:
		f.land()
	case !r.answered:
		err = f.awaitLanding(ctx, r, landingPatience)
	case time.Since(r.answeredAt) < landingPatience:
		err = f.awaitLanding(ctx, r, landingPatience-time.Since(r.answeredAt))
	}
	if err != nil {
		return 0, err
	}
	return f.show(ctx, known, false)
}
