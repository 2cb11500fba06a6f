package mount

import (
	"encoding/json"
	"errors"
	"fmt"
	"path"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/mount/dentry"
	"github.com/paddockfs/paddock/internal/mount/fusedev"
	"github.com/paddockfs/paddock/internal/mount/mountpoint"
	"github.com/paddockfs/paddock/internal/mount/proc"
	"github.com/paddockfs/paddock/internal/mount/snapdir"
)

const (
	// The value of slowAttribute is a fusedev.SlowReport, in JSON. Like rejoinAttribute, it needs no server.
	slowAttribute = "system.paddock.slow"
	// maxAttributeBytes is the kernel's limit.
	maxAttributeBytes = 64 << 10
)

// Slow returns the slowest recent calls of the mount at the mount point. Only root is shown those of other users.
func Slow(point string) (report fusedev.SlowReport, _ error) {
	if !mountpoint.IsMounted(point) {
		return report, fmt.Errorf("%s is %w", point, ErrNotMounted)
	}
	text := make([]byte, maxAttributeBytes)
	n, err := unix.Getxattr(point, slowAttribute, text)
	if errors.Is(err, unix.EOPNOTSUPP) {
		return report, fmt.Errorf("the mount at %s runs an older release, which keeps no list of slow calls", point)
	} else if err != nil {
		return report, fmt.Errorf("asking the mount at %s: %w", point, err)
	}
	return report, json.Unmarshal(text[:n], &report)
}

func (fs *filesystem) reportSlow(r *request) ([]byte, error) {
	now, waiting := time.Now(), []fusedev.SlowCall(nil)
	for _, p := range fs.device.Unanswered() {
		if took := now.Sub(p.Read); took >= fusedev.SlowFloor && p.Header.Unique != r.header.Unique {
			waiting = append(waiting, fs.describe(p, proc.Thread(p.Header.Pid).Record(), took))
		}
	}
	report := fusedev.SlowReport{Waiting: shownTo(r.caller.UID, waiting), Slowest: shownTo(r.caller.UID, fs.device.Slow.Recent(now))}
	for {
		text, err := json.Marshal(report)
		if len(text) <= maxAttributeBytes {
			return text, err
		}
		report.Waiting, report.Slowest = report.Waiting[:len(report.Waiting)/2], report.Slowest[:len(report.Slowest)/2] // their paths are very long
	}
}

// shownTo leaves others than root their own calls, and the paths that they have used. Another name of a file may be in a directory that is closed to them.
func shownTo(uid uint32, calls []fusedev.SlowCall) (shown []fusedev.SlowCall) {
	for _, c := range calls {
		if uid != 0 && !c.PathIsCallers {
			c.Path = ""
		}
		if uid == 0 || c.UID == uid {
			shown = append(shown, c)
		}
	}
	return fusedev.Longest(shown)
}

// noteIfSlow is for the end of a request, while its caller can still be seen. A wait for a lock is left out, since it lasts as long as the holder likes.
func (r *request) noteIfSlow(errno syscall.Errno) {
	took := time.Since(r.ctx.began)
	if !r.fs.device.Slow.Wants(r.ctx.began, took) || fusedev.Operation(r.header.Opcode) == "setlkw" {
		return
	}
	call := r.fs.describe(fusedev.Unanswered{Header: *r.header, Name: r.fs.device.NameIn(r.header), Read: r.ctx.began}, r.asker(), took)
	if call.Waits = fusedev.Divide(took, r.ctx.ledger.Entries()); errno != 0 {
		call.Error = unix.ErrnoName(errno)
	}
	r.fs.device.Slow.Add(time.Now(), call)
}

func (fs *filesystem) describe(p fusedev.Unanswered, by *proc.Caller, took time.Duration) fusedev.SlowCall {
	inode := fs.nodes.Inode(p.Header.NodeId)
	call := fusedev.SlowCall{Began: p.Read, Took: fusedev.Milliseconds(took), Operation: fusedev.Operation(p.Header.Opcode),
		Inode: uint64(inode), PID: uint32(by.Process()), UID: p.Header.Uid, Program: by.Program()}
	if number, isPast := snapdir.NumberOf(p.Header.NodeId); isPast {
		call.Inode = number
		if call.Path, call.PathIsCallers = fs.pathInSnapshots(p.Header.NodeId); call.Path != "" {
			call.Path = path.Join(call.Path, p.Name)
		}
		return call
	}
	at := dentry.Place{Parent: p.Header.NodeId, Name: p.Name}
	call.PathIsCallers = true
	if links := fs.nodes.OtherPlaces(inode, dentry.Place{}); len(links) > 0 {
		file, isKnown := fs.acls.recent.Peek(inode)
		at, call.PathIsCallers = links[0], len(links) == 1 && isKnown && file.Links <= 1 && !file.hadOtherNames
	}
	if dir, known := fs.nodes.Path(at.Parent); known {
		call.Path = path.Join("/", strings.TrimPrefix(dir, dentry.TopPath), at.Name)
	}
	return call
}
