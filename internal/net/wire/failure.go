package wire

import (
	"context"
	"errors"
	"syscall"

	"github.com/paddockfs/paddock"
)

// A failure is an error on the wire: code (1) | errno (1) | text.
type failure struct {
	code  paddock.Code
	errno syscall.Errno
	text  string
}

func failureOf(err error) *failure {
	f := &failure{text: err.Error()}
	f.code, _ = errors.AsType[paddock.Code](err)
	f.errno, _ = errors.AsType[syscall.Errno](err)
	if f.code == 0 && (errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded)) {
		// The handler gave up part of the way through, so its outcome is unknown.
		f.code = paddock.ErrUnavailable
	}
	return f
}

func (f *failure) Error() string { return f.text }

func (f *failure) Unwrap() (causes []error) {
	if f.code != 0 {
		causes = append(causes, f.code)
	}
	if f.errno != 0 {
		causes = append(causes, f.errno)
	}
	return causes
}

func (f *failure) MarshalMsg(b []byte) ([]byte, error) {
	return append(append(b, byte(f.code), byte(f.errno)), f.text...), nil
}

func (f *failure) UnmarshalMsg(b []byte) ([]byte, error) {
	if len(b) < 2 {
		return nil, paddock.ErrCorrupt
	}
	*f = failure{paddock.Code(b[0]), syscall.Errno(b[1]), string(b[2:])}
	return nil, nil
}
