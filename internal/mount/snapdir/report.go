package snapdir

import (
	"context"
	"fmt"

	"github.com/paddockfs/paddock"
)

// pathsAhead is how far a report may run ahead of its reader.
const pathsAhead = 1024

// A report is a list of paths that is made as it is read, since it may have millions.
type report struct {
	paths  chan string
	err    error // set before paths is closed
	unread []byte
	cancel context.CancelFunc
}

func startReport(list func(_ context.Context, note func(path string) error) error) *report {
	ctx, cancel := context.WithCancel(context.Background())
	r := &report{paths: make(chan string, pathsAhead), cancel: cancel}
	go func() {
		defer close(r.paths)
		r.err = list(ctx, func(path string) error {
			select {
			case r.paths <- path:
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		})
	}()
	return r
}

// read ends each path with a zero byte. It returns no bytes and no error only once the whole list has been read.
func (r *report) read(ctx context.Context, into []byte) (int, error) {
	for len(r.unread) == 0 || len(r.unread) < len(into) && len(r.paths) > 0 {
		select {
		case path, more := <-r.paths:
			if !more {
				return 0, r.err
			}
			r.unread = append(append(r.unread, path...), 0)
		case <-ctx.Done():
			return 0, fmt.Errorf("%v: %w", ctx.Err(), paddock.ErrUnavailable)
		}
	}
	n := copy(into, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}

// stop may be called on nil.
func (r *report) stop() {
	if r != nil {
		r.cancel()
	}
}
