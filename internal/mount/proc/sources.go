package proc

import (
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A search of more than manyDescriptors stands for searchLasts times as long as it took, or until one is opened or closed under a new number.
const manyDescriptors, searchLasts = 64, 20

// A Reader is a process that is watched for reads which pin its memory. That takes no lock which mmap(2) holds.
type Reader struct {
	Process Thread
	// Device is that of a mount which stores the bytes of its own blocking reads through the map. Those do not count, and may be waiting for it.
	Device uint64

	mu        sync.Mutex
	names     []string // of its descriptors at the last search
	found     descriptors
	goodUntil time.Time
}

// descriptors are those through which a read can pin memory.
type descriptors struct {
	direct  bool // one reads with O_DIRECT
	foreign bool // and is not of Reader.Device
	rings   []string
}

// Sources is what one look has shown of a Reader.
type Sources struct {
	Children []Thread // of any of its threads

	descriptors
	ringIsBusy bool
	hasAIO     bool     // some process of the machine has set up Linux AIO
	submitting bool     // a thread is in io_submit(2), where a read of a FUSE file waits
	reading    []Thread // that may be in a blocking read with O_DIRECT
}

// Look finds nothing in a process that is in execve(2). That holds a lock which its files in /proc need, while it waits for the write-back of its maps.
func (r *Reader) Look() Sources {
	const pause = 2 * time.Millisecond
	found := make(chan Sources, 1)
	go func() { found <- r.look() }()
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

func (r *Reader) look() Sources {
	s := Sources{descriptors: r.search(), hasAIO: !strings.HasPrefix(glance("/proc/sys/fs/aio-nr")+"0", "0")}
	for _, name := range s.rings {
		s.ringIsBusy = s.ringIsBusy || ringMayRead(func() string { return glance(r.Process.path("fdinfo/" + name)) })
	}
	for _, thread := range threadsOf(strconv.Itoa(int(r.Process))) {
		for word := range strings.FieldsSeq(glance(thread.path("children"))) {
			child, _ := strconv.ParseUint(word, 10, 32)
			s.Children = append(s.Children, Thread(child))
		}
		text := glance(thread.path("syscall"))
		call, _ := parseCall([]byte(text))
		s.submitting = s.submitting || call.Number == unix.SYS_IO_SUBMIT
		if s.foreign && strings.HasPrefix(text, "running") || call.IsRead() && r.classify(strconv.Itoa(int(int32(call.Args[0])))).foreign {
			s.reading = append(s.reading, thread)
		}
	}
	return s
}

func (r *Reader) search() descriptors {
	r.mu.Lock()
	defer r.mu.Unlock()
	began, names := time.Now(), namesIn(r.Process.path("fd"))
	if len(names) > manyDescriptors && began.Before(r.goodUntil) && slices.Equal(names, r.names) {
		return r.found
	}
	var all descriptors
	for _, name := range names {
		d := r.classify(name)
		all = descriptors{all.direct || d.direct, all.foreign || d.foreign, append(all.rings, d.rings...)}
	}
	r.names, r.found, r.goodUntil = names, all, time.Now().Add(searchLasts*time.Since(began))
	return all
}

func (r *Reader) classify(name string) descriptors {
	path := r.Process.path("fd/" + name)
	switch link, _ := os.Readlink(path); {
	case link == "anon_inode:[io_uring]":
		return descriptors{rings: []string{name}}
	case !strings.HasPrefix(link, "/"):
		return descriptors{}
	}
	flags, _ := strconv.ParseUint(field([]byte(glance(r.Process.path("fdinfo/"+name))), "flags"), 8, 32)
	if flags&unix.O_DIRECT == 0 || flags&unix.O_ACCMODE == unix.O_WRONLY {
		return descriptors{}
	}
	device, _, _ := Identify(path)
	return descriptors{direct: true, foreign: device != r.Device}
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
	return s.direct || len(s.rings) > 0 || s.submitting || len(s.reading) > 0
}

func (s Sources) mayBeReadUnseen() bool {
	return s.ringIsBusy || s.submitting || s.direct && (len(s.rings) > 0 || s.hasAIO)
}

// MayBeRead reports whether such a read may be under way.
func (s Sources) MayBeRead() bool { return s.mayBeReadUnseen() || len(s.reading) > 0 }

// MayBeReadInto is MayBeRead for some of the process's maps. It takes their lock.
func (s Sources) MayBeReadInto(ms Maps) bool {
	if s.mayBeReadUnseen() && (len(s.rings) > 0 || ms.process.HasRings()) {
		return true
	}
	return slices.ContainsFunc(s.reading, func(t Thread) bool {
		call, running, _ := t.BlockedIn()
		buffers := t.readBuffers(call)
		return running || call.IsRead() && buffers == nil || slices.ContainsFunc(buffers, func(b struct{ Address, Length uint64 }) bool {
			return slices.ContainsFunc(ms.ranges, func(m sharedMap) bool { return b.Address < m.to && m.from < b.Address+b.Length })
		})
	})
}

// IsRead reports whether the call is read(2), or one like it that blocks.
func (c Call) IsRead() bool {
	return slices.Contains([]int{unix.SYS_READ, unix.SYS_PREAD64, unix.SYS_READV, unix.SYS_PREADV, unix.SYS_PREADV2}, c.Number)
}
