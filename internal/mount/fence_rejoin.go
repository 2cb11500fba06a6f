package mount

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/mount/mountpoint"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// Reading rejoinAttribute asks the mount to rejoin. Its value says why that failed, and is empty if it did not.
// A dot and the uptime at which it was asked may follow the name, since a mount that is paused reads the request much later.
//
// No other request will do. This one reaches the mount from any namespace that sees it, even if it
// is read-only, needs no server, and holds no lock that the calls which must end first could be waiting for.
const rejoinAttribute = "system.paddock.rejoin"

// rejoinPatience bounds the wait for the calls from before the fence.
const rejoinPatience = time.Minute

// sightingsPatience is how long a rejoin waits for the threads that are running to show where they are.
const sightingsPatience = time.Second

// ErrNotMounted is what Rejoin says of any other path.
var ErrNotMounted = errors.New("not the mount point of a Paddock filesystem")

// Rejoin lets the mount at the mount point change things again, if it was fenced.
func Rejoin(point string) error {
	dated := fmt.Sprintf("%s.%d", rejoinAttribute, uptime())
	if !mountpoint.IsMounted(point) {
		return fmt.Errorf("%s is %w", point, ErrNotMounted)
	}
	failure := make([]byte, 1024)
	n, err := unix.Getxattr(point, dated, failure)
	if errors.Is(err, unix.EOPNOTSUPP) {
		n, err = unix.Getxattr(point, rejoinAttribute, failure) // its program may know no dates
	}
	switch {
	case errors.Is(err, unix.EOPNOTSUPP):
		return nil // its program is from before mounts were held
	case errors.Is(err, unix.EPERM):
		return fmt.Errorf("only root may let %s rejoin", point)
	case errors.Is(err, unix.EACCES):
		return fmt.Errorf("the mount at %s refuses this program: run it in the mount's PID namespace", point)
	case err != nil:
		return fmt.Errorf("the mount at %s does not answer (%w); mount it again", point, err)
	case n > 0:
		return fmt.Errorf("%s has not rejoined: %s", point, failure[:n])
	}
	return nil
}

// rejoinAskedAt returns the uptime at which a rejoin was asked for, if that is what reading the attribute does.
func rejoinAskedAt(attribute string) (asked time.Duration, ok bool) {
	if attribute == rejoinAttribute {
		return uptime(), true
	}
	date, ok := strings.CutPrefix(attribute, rejoinAttribute+".")
	if !ok {
		return 0, false
	}
	nanoseconds, err := strconv.ParseInt(date, 10, 64)
	return min(time.Duration(nanoseconds), uptime()), err == nil
}

// uptime is a clock that cannot be set, and that reads the same in every time namespace of the machine.
func uptime() time.Duration {
	var now, offset unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // every kernel has it
	offsets, _ := os.ReadFile("/proc/self/timens_offsets")
	if _, line, ok := strings.Cut(string(offsets), "boottime"); ok {
		_, _ = fmt.Sscan(line, &offset.Sec, &offset.Nsec)
	}
	return time.Duration(now.Nano() - offset.Nano())
}

func (fs *filesystem) rejoin(r *request, asked time.Duration, into []byte) (uint32, fuse.Status) {
	if r.caller.UID != 0 {
		return 0, r.endChange(syscall.EPERM)
	}
	ctx, cancel := context.WithTimeout(r.ctx, rejoinPatience)
	defer cancel()
	var n int
	if err := fs.client.RejoinAsOf(ctx, func() time.Duration { return uptime() - asked }); err != nil {
		n = copy(into, err.Error())
	}
	return uint32(n), r.endChange(nil)
}

// drain returns once each call that was under way has ended, or is known to inOldCall.
func (fs *filesystem) drain(ctx context.Context) error {
	census := proc.TakeCensus()
	fs.census.Swap(census).Close()
	if err := fs.device.AwaitAnswers(ctx); err != nil {
		return err
	}
	briefly, cancel := context.WithTimeout(ctx, sightingsPatience)
	defer cancel()
	census.AwaitSightings(briefly)
	fs.takers.noteFence()
	return cmp.Or(ctx.Err(), fs.retireLostFiles(ctx))
}

// inOldCall reports whether a request is part of a system call that began before the last rejoin.
func (fs *filesystem) inOldCall(ctx context.Context) bool {
	caller, _ := ctx.Value(callerKey{}).(proc.Thread)
	return fs.census.Load().InOldCall(caller)
}
