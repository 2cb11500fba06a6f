// Package memdisk is a block server's disk in memory, with the faults of a real
// one: it loses unsynced writes, stalls, fills, rots and can be put back in time.
package memdisk

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"time"
)

const pageBytes = 4096

// A page is never changed once it is in a map, so disks can share it.
type page = [pageBytes]byte

var zeros page

// A Disk implements block.Disk as a sparse file would.
type Disk struct {
	mu       sync.Mutex
	capacity int64
	pages    map[int64]*page
	// synced has the durable contents of each page that has changed since, nil for a hole.
	synced map[int64]*page
	// unwritten is the same for pages whose sync failed. As in Linux, they go on reading as
	// they were written, and no later sync writes them unless they are changed again.
	unwritten map[int64]*page
	syncTime  time.Duration
	readTime  time.Duration
	failSyncs bool
	scratch   []byte
	resumed   chan struct{} // non-nil while the disk is stalled
	gone      bool
	readBytes int64
}

// New returns a blank disk with room for capacity bytes.
func New(capacity int64) *Disk {
	return &Disk{capacity: capacity, pages: map[int64]*page{}, synced: map[int64]*page{}, unwritten: map[int64]*page{}}
}

// Clone returns a copy of d as it reads now, as cp would make.
func (d *Disk) Clone() *Disk {
	d.mu.Lock()
	defer d.mu.Unlock()
	return &Disk{capacity: d.capacity, pages: maps.Clone(d.pages), synced: map[int64]*page{}, unwritten: map[int64]*page{}}
}

// Kill takes the disk from its server, whose calls fail from now on, and returns it
// for the next. Unsynced writes are still there and still unsynced, as after SIGKILL.
func (d *Disk) Kill() *Disk {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.gone = true
	d.resume()
	return &Disk{capacity: d.capacity, pages: maps.Clone(d.pages), synced: maps.Clone(d.synced), unwritten: maps.Clone(d.unwritten), syncTime: d.syncTime}
}

// LosePower is Kill, except that each unsynced page is lost unless random spares it. Nil spares none.
func (d *Disk) LosePower(random *rand.Rand) *Disk {
	next := d.Kill()
	maps.Copy(next.synced, next.unwritten)
	clear(next.unwritten)
	for _, n := range slices.Sorted(maps.Keys(next.synced)) {
		if random == nil || random.IntN(2) == 0 {
			next.set(n, next.synced[n])
		}
	}
	clear(next.synced)
	return next
}

// Stall makes reads, writes and syncs wait for Resume or Kill.
func (d *Disk) Stall() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.resumed == nil && !d.gone {
		d.resumed = make(chan struct{})
	}
}

// Resume ends a stall.
func (d *Disk) Resume() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.resume()
}

func (d *Disk) resume() {
	if d.resumed != nil {
		close(d.resumed)
		d.resumed = nil
	}
}

// SetReadTime sets how long a read takes.
func (d *Disk) SetReadTime(t time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.readTime = t
}

// SetSyncTime sets how long a sync takes, which is how long writes are at risk.
func (d *Disk) SetSyncTime(t time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.syncTime = t
}

// SetCapacity makes the disk fuller or emptier, as a neighbour on its filesystem would.
func (d *Disk) SetCapacity(capacity int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.capacity = capacity
}

// FailSyncs makes every later sync fail.
func (d *Disk) FailSyncs() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.failSyncs = true
}

// Rot flips a bit wherever pattern lies within a page, and returns how many it flipped.
func (d *Disk) Rot(pattern []byte) (flipped int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for n, p := range d.pages {
		if i := bytes.Index(p[:], pattern); i >= 0 {
			rotten := *p
			rotten[i] ^= 1
			d.pages[n] = &rotten
			flipped++
		}
	}
	return flipped
}

// Scratch makes every read fail that would return pattern, as a bad sector under it would.
func (d *Disk) Scratch(pattern []byte) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.scratch = pattern
}

// Allocated returns the room that is taken.
func (d *Disk) Allocated() int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return int64(len(d.pages)) * pageBytes
}

// ReadBytes returns how much has been read since the last crash.
func (d *Disk) ReadBytes() int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.readBytes
}

// do runs an operation under the lock, once the disk is not stalled.
func (d *Disk) do(operation func() error) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	for d.resumed != nil {
		resumed := d.resumed
		d.mu.Unlock()
		<-resumed
		d.mu.Lock()
	}
	if d.gone {
		return syscall.ENODEV
	}
	return operation()
}

func (d *Disk) set(n int64, p *page) {
	if durable, failed := d.unwritten[n]; failed {
		d.synced[n] = durable
		delete(d.unwritten, n)
	} else if _, changed := d.synced[n]; !changed {
		d.synced[n] = d.pages[n]
	}
	if p == nil {
		delete(d.pages, n)
	} else {
		d.pages[n] = p
	}
}

func (d *Disk) get(n int64) *page {
	if p := d.pages[n]; p != nil {
		return p
	}
	return &zeros
}

// ReadAt implements block.Disk.
func (d *Disk) ReadAt(into []byte, offset int64) (done int, err error) {
	d.mu.Lock()
	readTime := d.readTime
	d.mu.Unlock()
	time.Sleep(readTime)
	err = d.do(func() error {
		for done < len(into) {
			at := offset + int64(done)
			done += copy(into[done:], d.get(at / pageBytes)[at%pageBytes:])
		}
		if d.readBytes += int64(done); d.scratch != nil && bytes.Contains(into, d.scratch) {
			done = 0
			return syscall.EIO
		}
		return nil
	})
	return done, err
}

// WriteAt implements block.Disk.
func (d *Disk) WriteAt(data []byte, offset int64) (done int, err error) {
	err = d.do(func() error {
		for done < len(data) {
			at := offset + int64(done)
			n := at / pageBytes
			if d.pages[n] == nil && int64(len(d.pages)+1)*pageBytes > d.capacity {
				return syscall.ENOSPC
			}
			if at%pageBytes == 0 && bytes.HasPrefix(data[done:], zeros[:]) {
				d.set(n, &zeros)
				done += pageBytes
				continue
			}
			changed := *d.get(n)
			done += copy(changed[at%pageBytes:], data[done:])
			d.set(n, &changed)
		}
		return nil
	})
	return done, err
}

// Sync implements block.Disk.
func (d *Disk) Sync() error {
	d.mu.Lock()
	syncTime := d.syncTime
	d.mu.Unlock()
	time.Sleep(syncTime)
	return d.do(func() error {
		if d.failSyncs {
			maps.Copy(d.unwritten, d.synced)
			clear(d.synced)
			return syscall.EIO
		}
		clear(d.synced)
		return nil
	})
}

// DropCache implements block.Disk.
func (d *Disk) DropCache() error {
	return d.do(func() error {
		for n, durable := range d.unwritten {
			if d.pages[n] = durable; durable == nil {
				delete(d.pages, n)
			}
		}
		clear(d.unwritten)
		return nil
	})
}

// Size implements block.Disk.
func (d *Disk) Size() int64 { return 1 << 40 }

// Sparse implements block.Disk.
func (d *Disk) Sparse() bool { return true }

// Free implements block.Disk.
func (d *Disk) Free() (int64, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return max(0, d.capacity-int64(len(d.pages))*pageBytes), nil
}

// Trim implements block.Disk.
func (d *Disk) Trim(offset, length int64) error {
	return d.do(func() error {
		for n := range d.pages {
			if offset <= n*pageBytes && n*pageBytes < offset+length {
				d.set(n, nil)
			}
		}
		return nil
	})
}
