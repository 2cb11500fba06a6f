package paddock

import (
	"context"
	"errors"
	"fmt"
	"syscall"
)

// A Code is a failure that callers act on. Codes and syscall.Errno values keep
// their identity across the network, however they were wrapped, so errors.Is
// works on either side. The numbers are part of the protocol: only append.
type Code uint8

const (
	// ErrUnavailable means that no answer came. The call may or may not have taken effect.
	ErrUnavailable Code = iota + 1
	// ErrNotLeader means that the server does not lead the partition, and did nothing.
	ErrNotLeader
	// ErrBusy means that the server is overloaded, and did nothing.
	ErrBusy
	// ErrFenced means that the caller's epoch has ended for good.
	ErrFenced
	// ErrBadToken means that the token does not, or no longer does, open the arena.
	ErrBadToken
	// ErrGone means that a block server does not hold the bytes that were asked for.
	ErrGone
	// ErrCorrupt means that bytes failed their checksum or did not decode.
	ErrCorrupt
	// ErrDenied means that the caller's credential does not allow the call.
	ErrDenied
	// ErrVersion means that a peer or a disk speaks a version that this program does not.
	ErrVersion
	// ErrNeedGroups means that a permission depends on supplementary groups that were not sent.
	ErrNeedGroups
	// ErrOffline means that the checker has closed the filesystem to mounts.
	ErrOffline
	// ErrNotServed means that the server has no such method, or not yet. It is a kind of ErrBusy.
	ErrNotServed
)

var codeText = map[Code]string{
	ErrUnavailable: "no answer",
	ErrNotLeader:   "not the leader",
	ErrBusy:        "server is busy",
	ErrFenced:      "epoch is fenced",
	ErrBadToken:    "token refused",
	ErrGone:        "bytes are not here",
	ErrCorrupt:     "damaged data",
	ErrDenied:      "credential does not allow this",
	ErrVersion:     "incompatible version",
	ErrNeedGroups:  "supplementary groups needed",
	ErrOffline:     "filesystem is being checked",
	ErrNotServed:   "not served here yet",
}

func (c Code) Error() string {
	if text, ok := codeText[c]; ok {
		return text
	}
	return "unknown failure"
}

// Is lets ErrNotServed count as ErrBusy.
func (c Code) Is(target error) bool { return c == ErrNotServed && target == ErrBusy }

// Transient reports whether the same call is worth retrying unasked, soon or on another server.
func Transient(err error) bool {
	return errors.Is(err, ErrUnavailable) || errors.Is(err, ErrNotLeader) || errors.Is(err, ErrBusy)
}

// Interrupted is the error of a call or a wait that ctx ended. Its outcome is unknown.
func Interrupted(ctx context.Context) error { return fmt.Errorf("%w: %v", ErrUnavailable, ctx.Err()) }

// Errno returns what an application should be told: the POSIX error inside err, or else EIO.
func Errno(err error) syscall.Errno {
	if err == nil {
		return 0
	}
	if errno, ok := errors.AsType[syscall.Errno](err); ok {
		return errno
	}
	return syscall.EIO
}
