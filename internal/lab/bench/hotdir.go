package bench

import (
	"cmp"
	"context"
	"errors"
	"syscall"
	"time"
)

// HotDir creates small files under new names in one directory, from every mount, and deletes nothing
// meanwhile. With several directories it does the same work spread evenly, to compare with.
func HotDir(ctx context.Context, c Config, directories int, fileBytes int64) (*Result, error) {
	r, err := newRun("hotdir", "files", c)
	if err != nil {
		return nil, err
	}
	if directories < 1 || fileBytes < 0 {
		return nil, errors.New("--directories must be positive, and --bytes not negative")
	}
	t := newTree(r.sharedRandom(), r.root, 0, directories)
	if t.outputs[0] = cmp.Or(r.BusiestDir, t.outputs[0]); directories == 1 && r.BusiestDir != "" {
		clear(t.levels[:]) // nothing else is used
	}
	return r.publish(ctx, t, func(p *publisher) job { return creator{p, fileBytes} })
}

// A creator is the job of HotDir.
type creator struct {
	*publisher
	size int64
}

func (c creator) work(time.Time) (int64, error) {
	return c.size, c.fill(c.newOutput(c.dirs[c.random.IntN(len(c.dirs))]), c.size, syscall.O_EXCL, false)
}

func (c creator) tidy() { c.checkLatest() }
