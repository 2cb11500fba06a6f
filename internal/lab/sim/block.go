package sim

import (
	"math/rand/v2"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/lab/memdisk"
)

const blockDiskBytes = 10 << 30

// A BlockServer is a block server and its disk.
type BlockServer struct {
	// MergeBytesPerSecond is as in block.Config, from the next start.
	MergeBytesPerSecond int

	*Node
	disk *memdisk.Disk
	// unmounted says that the next start finds only its disk's mount point.
	unmounted bool
	// contained says that it sees its directory through a bind mount.
	contained bool
}

func (c *Cluster) newBlockServer(name string) *BlockServer {
	b := &BlockServer{disk: memdisk.New(blockDiskBytes)}
	b.Node = &Node{Name: name, cluster: c, role: paddock.RoleServer, program: b}
	return b
}

func (b *BlockServer) prepare(l *life) func() error {
	c := b.cluster
	b.disk.SetSyncTime(c.Shape.SyncTime)
	config := block.Config{Name: b.Name, Addr: b.Name, Filesystem: filesystem, Meta: Names(c.Metas),
		Network: l.network, Disk: file{b.disk, b.unmounted, b.contained}, Log: l.log, Prepare: c.tap(b.Name), MergeBytesPerSecond: b.MergeBytesPerSecond}
	if c.Shape.DeviceBytes > 0 {
		config.Disk = device{b.disk, c.Shape.DeviceBytes}
	}
	return func() error { return block.Run(l.ctx, config) }
}

// A file is a disk in a filesystem.
type file struct {
	*memdisk.Disk
	unmounted, contained bool
}

func (f file) Place() (path, mountPoint, mountRoot string) {
	switch {
	case f.unmounted && f.contained:
		return "/srv/arenas", "/srv", "/srv"
	case f.unmounted:
		return "/srv/arenas", "/", "/"
	}
	return "/srv/arenas", "/srv", "/"
}

func (f file) Identity() uint64 {
	if f.unmounted {
		return 2
	}
	return 1
}

// A device is a disk that lends room only in whole chunks.
type device struct {
	*memdisk.Disk
	size int64
}

func (d device) Size() int64 { return d.size }
func (device) Sparse() bool  { return false }

func (b *BlockServer) detach(spare *rand.Rand) {
	switch {
	case spare == nil:
		b.disk = b.disk.Kill()
	case spare.IntN(2) == 0:
		b.disk = b.disk.LosePower(nil)
	default:
		b.disk = b.disk.LosePower(spare)
	}
}

// Disk returns the disk. A crash replaces it.
func (b *BlockServer) Disk() *memdisk.Disk {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.disk
}

// BackUp copies the disk. Restore puts the copy in its place, while the server is down.
func (b *BlockServer) BackUp() (restore func()) {
	backup := b.Disk().Clone()
	return func() { b.replaceDisk(backup) }
}

// Wipe empties the disk of a server that is down.
func (b *BlockServer) Wipe() { b.replaceDisk(memdisk.New(blockDiskBytes)) }

func (b *BlockServer) replaceDisk(disk *memdisk.Disk) {
	b.mu.Lock()
	defer b.mu.Unlock()
	disk.SetCapacity(blockDiskBytes)
	b.disk = disk
}

// Fill leaves no room on the disk.
func (b *BlockServer) Fill() (makeRoom func()) {
	disk := b.Disk()
	disk.SetCapacity(disk.Allocated())
	return func() { b.Disk().SetCapacity(blockDiskBytes) }
}

// Slow adds to the time of each sync.
func (b *BlockServer) Slow(by time.Duration) (hurry func()) {
	usual := b.cluster.Shape.SyncTime
	b.Disk().SetSyncTime(usual + by)
	return func() { b.Disk().SetSyncTime(usual) }
}

// Stall holds up all that the running server does with its disk.
func (b *BlockServer) Stall() (resume func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.life == nil {
		return func() {}
	}
	b.disk.Stall()
	return b.disk.Resume
}

// FailSyncs makes the running server's syncs fail, and returns a channel that is closed once it has stopped.
func (b *BlockServer) FailSyncs() (stopped <-chan struct{}) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.life != nil {
		b.disk.FailSyncs()
	}
	return b.doom()
}
