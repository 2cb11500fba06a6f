package credential

import (
	"container/list"
	"fmt"
	"net"
	"sync"
	"syscall"

	"golang.org/x/sync/semaphore"

	"github.com/paddockfs/paddock"
)

const maxStrangers = 4096

// A door bounds a server's accepted connections, so that a flood can neither use up
// the descriptors that its disk needs nor shut others out.
//
// Strangers have yet to finish their handshake. When there are too many, the oldest is
// dropped; refusing the newest would let a few thousand silent sockets lock the door.
// Mounts share half of the descriptors, and those with one credential on one host a quarter.
// Servers and administrators are trusted, and are not counted.
type door struct {
	strangerLimit, mountLimit int
	// detours bounds those that are passed on for mounts, since each takes a second descriptor.
	detours *semaphore.Weighted

	mu        sync.Mutex
	queue     list.List // of strangers, oldest first
	strangers map[*conn]*list.Element
	mounts    map[*conn]origin
	from      map[origin]int
}

type origin struct{ host, name string }

func newDoor() *door {
	descriptors := syscall.Rlimit{Cur: 1024}
	syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptors)
	available := int(min(descriptors.Cur, 1<<17))
	return &door{
		strangerLimit: min(maxStrangers, available/4), mountLimit: available / 2, detours: semaphore.NewWeighted(int64(available / 8)),
		strangers: map[*conn]*list.Element{}, mounts: map[*conn]origin{}, from: map[origin]int{},
	}
}

// knock notes a stranger.
func (d *door) knock(c *conn) {
	d.mu.Lock()
	d.strangers[c] = d.queue.PushBack(c)
	oldest, crowded := d.queue.Front().Value.(*conn), d.queue.Len() > d.strangerLimit
	d.mu.Unlock()
	if crowded {
		oldest.Close()
	}
}

// admit lets in a stranger that has proved who it is, if there is room.
func (d *door) admit(c *conn) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !d.dequeue(c) {
		return net.ErrClosed
	}
	if c.peer.Role != paddock.RoleMount {
		return nil
	}
	host, _, _ := net.SplitHostPort(c.RemoteAddr().String())
	o := origin{host, c.peer.Name}
	if len(d.mounts) >= d.mountLimit || d.from[o] >= d.mountLimit/2 {
		return fmt.Errorf("%w: %d connections from mounts, %d of them from %q on this host; raise LimitNOFILE if they are all wanted", paddock.ErrBusy, len(d.mounts), d.from[o], o.name)
	}
	d.mounts[c] = o
	d.from[o]++
	return nil
}

// leave forgets a connection, if the door knows it.
func (d *door) leave(c *conn) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.dequeue(c)
	if o, ok := d.mounts[c]; ok {
		delete(d.mounts, c)
		if d.from[o]--; d.from[o] == 0 {
			delete(d.from, o)
		}
	}
}

func (d *door) dequeue(c *conn) bool {
	place, ok := d.strangers[c]
	if ok {
		d.queue.Remove(place)
		delete(d.strangers, c)
	}
	return ok
}
