package proc

import (
	"bytes"
	"context"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/wait"
)

// A process with no more than fewDescriptors has them classified at each look, so that a recall knows to spare its next read.
const fewDescriptors = 64

// A Reader is a process that is watched for reads which pin its memory. That takes no lock which mmap(2) holds.
type Reader struct {
	Process Thread
	// Device is that of a mount which stores the bytes of its own blocking reads through the map. Those do not count, and may be waiting for it.
	Device uint64
	// Spares, if not nil, reports whether another mount does the same.
	Spares func(device uint64) bool
}

// descriptors are those through which a read can pin memory.
type descriptors struct {
	direct  bool // one reads with O_DIRECT
	foreign bool // one is not of Reader.Device, and has O_DIRECT or is of a FUSE filesystem, which can bypass its pages unasked
}

// Sources is what one look has shown of a Reader.
type Sources struct {
	Children []Thread // of any of its threads
	// MayUseAIO says that some process of the machine has set up Linux AIO. UsesAIO is left for the caller to set: see Thread.HasAIO.
	// Such a read outlasts its call, and may outlast its descriptor.
	MayUseAIO, UsesAIO bool
	Sending            bool // a thread sleeps in process_vm_writev(2)

	unknown bool // its threads end faster than they can be asked
	descriptors
	rings      []string
	threads    int
	ringIsBusy bool
	submitting bool     // a thread is in io_submit(2), where a read of a FUSE file waits
	reading    []Thread // that may be in a blocking read with O_DIRECT
}

// Look finds nothing in a process that is in execve(2). That holds a lock which its files in /proc need, while it waits for the write-back of its maps.
func (r *Reader) Look() Sources {
	const pause = 2 * time.Millisecond
	found := make(chan Sources, 1)
	go func() {
		var s Sources
		s.unknown = Unknown == r.Process.askLiving(func(living Thread) Answer {
			s = (&Reader{living, r.Device, r.Spares}).look()
			return No
		})
		found <- s
	}()
	for {
		select {
		case s := <-found:
			return s
		case <-time.After(pause):
			if r.Process.IsExecuting() {
				return Sources{}
			}
		}
	}
}

// look classifies the descriptors only if they can matter, since a process may have thousands.
func (r *Reader) look() Sources {
	s := Sources{MayUseAIO: !strings.HasPrefix(glance("/proc/sys/fs/aio-nr")+"0", "0")}
	names := namesIn(r.Process.path("fd"))
	s.rings = r.Process.ringsAmong(names)
	found := sync.OnceValue(func() descriptors { return r.search(names) })
	if len(s.rings) > 0 || len(names) <= fewDescriptors {
		s.descriptors = found()
	}
	for _, name := range s.rings {
		s.ringIsBusy = s.ringIsBusy || ringMayRead(func() string { return glance(r.Process.path("fdinfo/" + name)) })
	}
	threads := threadsOf(strconv.Itoa(int(r.Process)))
	for _, thread := range threads {
		s.Children = append(s.Children, thread.children()...)
		text := glance(thread.path("syscall"))
		call, _ := parseCall([]byte(text))
		s.Sending = s.Sending || call.sends()
		s.submitting = s.submitting || call.Number == unix.SYS_IO_SUBMIT
		if read, _ := call.asRead(); read.IsRead() && r.pins(thread, read) || strings.HasPrefix(text, "running") && found().foreign {
			s.reading = append(s.reading, thread)
		}
		// A ring's counts can mislead, but its read of a FUSE file keeps a thread waiting.
		if len(s.rings) > 0 && !call.IsRead() && thread.AwaitsAnswer() && Stack(glance(thread.path("stack"))).readsDirectly() {
			s.ringIsBusy = true
		}
	}
	s.threads = len(threads)
	return s
}

// ringsAmong returns those of the process's descriptors that are of an io_uring.
func (t Thread) ringsAmong(names []string) (rings []string) {
	dir, err := unix.Open(t.path("fd"), unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	defer unix.Close(dir)
	const ringLink = "anon_inode:[io_uring]"
	link := make([]byte, len(ringLink)+1)
	for _, name := range names {
		if n, err := unix.Readlinkat(dir, name, link); err == nil && string(link[:n]) == ringLink {
			rings = append(rings, name)
		}
	}
	return rings
}

// pins reports whether a blocking read bypasses the page cache of anything but Reader.Device. Its descriptor need not have O_DIRECT, and may have been closed.
func (r *Reader) pins(thread Thread, read Call) bool {
	name := strconv.Itoa(int(int32(read.Args[0])))
	if r.classify(name, r.fuseDevices()).foreign {
		return true
	}
	device, _, err := Identify(r.Process.path("fd/" + name))
	return (err != nil || !r.spares(device)) && Stack(glance(thread.path("stack"))).readsDirectly()
}

// readsDirectly goes by the names that the kernel's filesystems give to such functions.
func (s Stack) readsDirectly() bool {
	return (s.has("_direct_") || s.has("_dio_")) && (s.has("_read") || s.has(" read"))
}

func (r *Reader) search(names []string) (all descriptors) {
	isFUSE := r.fuseDevices()
	for _, name := range names {
		d := r.classify(name, isFUSE)
		all = descriptors{all.direct || d.direct, all.foreign || d.foreign}
	}
	return all
}

func (r *Reader) classify(name string, isFUSE func(device uint64) bool) descriptors {
	path := r.Process.path("fd/" + name)
	if link, _ := os.Readlink(path); !strings.HasPrefix(link, "/") {
		return descriptors{}
	}
	flags, _ := strconv.ParseUint(field([]byte(glance(r.Process.path("fdinfo/"+name))), "flags"), 8, 32)
	if flags&unix.O_ACCMODE == unix.O_WRONLY {
		return descriptors{}
	}
	device, _, _ := Identify(path)
	if flags&unix.O_DIRECT != 0 {
		return descriptors{direct: true, foreign: device != r.Device}
	}
	return descriptors{foreign: device != r.Device && isFUSE(device) && !r.spares(device)}
}

func (r *Reader) spares(device uint64) bool {
	return device == r.Device || r.Spares != nil && r.Spares(device)
}

// fuseDevices returns a function that reports whether the process has a FUSE filesystem mounted from a device.
func (r *Reader) fuseDevices() func(uint64) bool {
	table := sync.OnceValue(func() []byte { return r.Process.read("mountinfo") })
	return func(device uint64) bool {
		_, rest, _ := bytes.Cut(table(), []byte(" "+deviceName(device)+" /"))
		_, kind, _ := bytes.Cut(rest, []byte(" - "))
		return bytes.HasPrefix(kind, []byte("fuse"))
	}
}

// glance reads a file in /proc with half the system calls of os.ReadFile. It returns nothing if that fails.
func glance(path string) string {
	fd, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return ""
	}
	defer unix.Close(fd)
	var text strings.Builder
	for buffer := make([]byte, 1024); ; {
		n, _ := unix.Read(fd, buffer)
		if text.Write(buffer[:max(n, 0)]); n < len(buffer) {
			return text.String()
		}
	}
}

// Any reports whether the process has the means to make a read that pins memory.
func (s Sources) Any() bool {
	return s.unknown || s.direct || s.foreign || len(s.rings) > 0 || s.UsesAIO || s.submitting || len(s.reading) > 0
}

func (s Sources) mayBeReadUnseen() bool {
	return s.unknown || s.ringIsBusy || s.submitting || s.UsesAIO || s.direct && len(s.rings) > 0
}

// WaitsForItsReads reports whether the process can make no other call while one of its reads is under way.
func (s Sources) WaitsForItsReads() bool {
	return !s.unknown && s.threads == 1 && len(s.rings) == 0 && !s.UsesAIO
}

// MayBeRead reports whether such a read may be under way.
func (s Sources) MayBeRead() bool { return s.mayBeReadUnseen() || len(s.reading) > 0 }

// MayStillBeRead is MayBeRead, but gives the threads that were running that long to show where they are. One that is seen outside of a read has ended any that it was in.
func (s Sources) MayStillBeRead(patience time.Duration) bool {
	if s.mayBeReadUnseen() || len(s.reading) == 0 {
		return s.MayBeRead()
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	left := make(chan bool, 1)
	go func() { left <- leaveReads(ctx, s.reading) }() // a look blocks while its thread is in execve(2)
	select {
	case all := <-left:
		return !all
	case <-ctx.Done():
		return true
	}
}

// leaveReads reports whether each thread is seen in its own code or in another call, before one is seen in a read.
func leaveReads(ctx context.Context, threads []Thread) bool {
	timers := map[Thread]*userTimer{}
	for _, t := range threads {
		timers[t] = t.startUserTimer()
		defer timers[t].stop()
	}
	for len(timers) > 0 {
		if !wait.For(ctx, time.Millisecond) {
			return false
		}
		for t, timer := range timers {
			call, running, _ := t.BlockedIn()
			if read, _ := call.asRead(); read.IsRead() {
				return false
			}
			if !running || timer.hasFired() {
				delete(timers, t)
			}
		}
	}
	return true
}

// MayBeReadInto is MayBeRead for some of the process's maps. It takes their lock.
func (s Sources) MayBeReadInto(ms Maps) bool {
	if s.mayBeReadUnseen() && (s.unknown || len(s.rings) > 0 || ms.process.HasRings() != No) {
		return true
	}
	return slices.ContainsFunc(s.reading, func(t Thread) bool {
		call, running, _ := t.BlockedIn()
		call, word := call.asRead()
		buffers, _ := t.buffersOf(call, word)
		return running || call.IsRead() && buffers == nil || slices.ContainsFunc(buffers, func(b struct{ Address, Length uint64 }) bool {
			return slices.ContainsFunc(ms.ranges, func(m sharedMap) bool { return b.Address < m.to && m.from < b.Address+b.Length })
		})
	})
}

// MayHoldMaps reports whether one of the process's threads waits as it would for a write-back, with the lock of its maps.
func (t Thread) MayHoldMaps() bool {
	return slices.ContainsFunc(threadsOf(strconv.Itoa(int(t))), func(t Thread) bool {
		return t.Uninterruptible() || t.AwaitsPage() || strings.HasPrefix(glance(t.path("wchan")), "request_wait_answer")
	})
}

// HasAIO says whether the thread's process has set up Linux AIO. It waits for the lock of its maps.
func (t Thread) HasAIO() Answer {
	table, err := t.awaitMaps()
	if err != nil {
		return Unknown
	}
	return answer(strings.Contains(table.text, "/[aio]"))
}

// IsRead reports whether the call is read(2), or one like it that blocks.
func (c Call) IsRead() bool {
	return slices.Contains([]int{unix.SYS_READ, unix.SYS_PREAD64, unix.SYS_READV, unix.SYS_PREADV, unix.SYS_PREADV2}, c.Number)
}
