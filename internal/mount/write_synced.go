package mount

import (
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// A syncedCall is a direct write that must be published before it returns: one with O_DSYNC or RWF_DSYNC.
//
// No FSYNC follows it, and if one part fails the kernel reports the earlier ones as written. So no part may be answered before it
// is published, and yet the call must be published whole. Its first part therefore fetches the rest from the caller's memory,
// and the later ones have nothing left to do. It waits for memory that is locked. Where that memory cannot be found, as with io_uring, a part that
// may have others behind it is refused, before any of its call has been taken. A splice(2) is not promised whole, so each of its parts is published.
type syncedCall struct {
	mu      sync.Mutex
	next    partID
	write   proc.VectoredWrite
	arrived uint64 // of its bytes; 0 between calls
	taken   uint64 // into the draft
	seeks   bool   // the call goes by the open file's offset
	// uncounted says that the call is seen to be one that does not move its thread's count of writes, so that the next has the same serial.
	uncounted bool

	lag atomic.Pointer[lag] // see write_killed.go
}

// A partID tells a part from those of other calls.
type partID struct {
	thread         proc.Thread
	serial, offset uint64
}

// mayBeginRecord reports whether more may follow a part. The kernel sends no more once its caller is killed, so such a call is fetched whole too.
func mayBeginRecord(call proc.Call, part *client.Part) bool {
	return mayFillPart(len(part.Data), call.Buffers()) || call.Number == unix.SYS_IO_SUBMIT && (part.Append || len(part.Data) == maxPartBytes)
}

// mayFillPart reports whether that many bytes, from that many buffers, can be maxPartPages runs of memory. Each end of a buffer may lie in a page of its own.
func mayFillPart(length, buffers int) bool {
	return buffers > 0 && length/4096+2*buffers >= maxPartPages
}

func (s *syncedCall) isUnderWay() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.arrived > 0
}

// takeWhole puts the part in the draft, with all that is seen to follow it, unless it is there already.
// If it is to be synced, what was taken counts as a whole call.
func (fs *filesystem) takeWhole(r *request, f *openFile, call proc.Call, part client.Part, synced bool) (err error) {
	s := &f.synced
	s.mu.Lock()
	defer s.mu.Unlock()
	if part.Call == nil && s.arrived == 0 || part.Call != nil && part.Call.Stepwise {
		return f.take(r, part, false)
	}
	serial, _ := fs.threads.WritesBefore(r.thread())
	if id := (partID{r.thread(), serial, part.Offset}); s.arrived == 0 || s.next != id {
		s.write = proc.VectoredWrite{}
		if s.next != id || s.uncounted || !call.IsCounted() { // or else it is in the middle of a call whose buffers could not be read
			s.write = r.writeCall(call, &part)
		}
		if synced && s.write.Err == proc.ErrLocked {
			if err := r.awaitMemory(func() error { s.write = r.writeCall(call, &part); return s.write.Err }); err != nil {
				s.arrived = 0
				return err
			}
		}
		s.next, s.arrived, s.taken = id, 0, 0
		s.seeks = !call.NamesOffset() && !part.Append
		s.uncounted = call.Number == unix.SYS_SPLICE || call.Number == unix.SYS_IO_SUBMIT
	}
	from, length := s.arrived, uint64(len(part.Data))
	s.arrived, s.next.offset = from+length, s.next.offset+length
	if s.taken < s.arrived {
		part.Data, part.Offset = part.Data[s.taken-from:], part.Offset+s.taken-from
		if synced && part.Call != nil && s.write.Length() == 0 && call.Number != unix.SYS_SPLICE {
			s.arrived = 0
			return syscall.EOPNOTSUPP
		}
		if synced {
			part.Call = nil
		}
		if s.write.Length() > s.arrived {
			err = fs.takeRest(r, f, part, synced)
		} else {
			err, s.taken = f.take(r, part, false), s.arrived
		}
	}
	if err != nil || s.arrived >= s.write.Length() {
		s.arrived = 0
	}
	return err
}

// takeRest writes the part, and what follows it in the caller's memory, as one call. It needs f.synced.mu.
//
// If the rest cannot be read, a synced call fails. Any other goes on with the kernel's next part, and is torn if its caller dies before the last.
func (fs *filesystem) takeRest(r *request, f *openFile, part client.Part, synced bool) error {
	s, writer := &f.synced, r.thread()
	follows := r.isSource(s.write, s.taken, part.Data)
	if synced && !follows {
		return syscall.EOPNOTSUPP
	}
	var returned, whole, replaceable atomic.Bool
	defer returned.Store(true)
	if part.Call == nil {
		part.Call = &client.Call{Thread: uint32(writer), Serial: s.next.serial, Returned: func() bool { return returned.Load() },
			CutShort: func() bool { return returned.Load() && !whole.Load() && fs.device.Severed() }}
	}
	mayHaveDied := part.Call.Torn
	if mayHaveDied == nil {
		mayHaveDied = func() bool { return replaceable.Load() || writer.MayHaveDiedInCall() }
	}
	part.Call.Torn = func() bool { return !whole.Load() && (synced || mayHaveDied()) }

	buffer := make([]byte, min(s.write.Length()-s.arrived, maxPartBytes))
	fetch := func() (err error) {
		part.Data, err = s.write.Read(buffer, s.taken, part.Offset)
		return err
	}
	for !fs.device.Severed() { // after which the caller moves on, and its memory may change
		if len(part.Data) == 0 {
			whole.Store(true)
			return nil
		}
		take := f.takeFetched
		if s.taken < s.arrived {
			take = func(r *request, part client.Part) error { return f.take(r, part, false) }
		}
		if err := take(r, part); err != nil {
			return err
		}
		s.taken, part.Offset = s.taken+uint64(len(part.Data)), part.Offset+uint64(len(part.Data))
		if synced {
			if err := r.awaitMemory(fetch); err != nil {
				fs.between(r.inode, uint32(writer))
				return err
			}
		} else if !follows || fetch() != nil {
			replaceable.Store(r.asker().IsReplaceable())
			return nil
		}
	}
	return syscall.ENOTCONN
}

// takeFetched is take for a part that follows others of its call. A kill ends only a wait for that very part, and then none of the call is published.
func (f *openFile) takeFetched(r *request, part client.Part) error {
	own := *r
	part.Counted = false
	own.ctx = &signalWatch{caller: r.thread(), record: proc.Caller{Thread: r.thread(), Files: r.fs.threads}, interrupted: r.ctx.interrupted, began: time.Now(), savesWrites: true}
	defer own.ctx.stop()
	err := f.take(&own, part, false)
	if err != nil && own.ctx.Err() != nil {
		return f.Abandon(err)
	}
	return err
}
