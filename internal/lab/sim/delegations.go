package sim

import (
	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client/delegation"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// acquire takes a delegation, and fails the test if another mount has one that rules it out. It needs the inode's lock.
func (k *kernel) acquire(inode paddock.Inode, mode delegation.Mode) error {
	// The client's word will not do: it reports none for a delegation that has lapsed, which must still be returned.
	if last, found := k.acquired.Load(inode); found && last.(delegation.Mode) < mode {
		k.giveBack(inode) // its recall would wait for the lock that the caller has
	}
	if err := k.client.Acquire(k.ctx, inode, mode); err != nil {
		return err
	}
	epoch, own := k.holds(inode)
	k.acquired.Store(inode, max(mode, own))
	for _, m := range k.cluster.Mounts {
		other := m.kernel.Load()
		if other == nil || other == k {
			continue
		}
		if rival, theirs := other.holds(inode); min(own, theirs) != delegation.None && max(own, theirs) == delegation.Exclusive {
			k.cluster.running.Go(func() { k.cluster.expectEitherFenced(inode, epoch, rival) })
		}
	}
	return nil
}

// holds reads the epoch first. If the delegation is of a later one, the earlier is fenced, and excuses it.
func (k *kernel) holds(inode paddock.Inode) (paddock.Epoch, delegation.Mode) {
	epoch, mode := k.client.Epoch(), k.client.Delegation(inode)
	if mode == delegation.Shared && k.client.Held() {
		// No server granted this one. It rests on the cache, and the servers may not know yet that its epoch was given up.
		mode = delegation.None
	}
	return epoch, mode
}

func (c *Cluster) expectEitherFenced(inode paddock.Inode, a, b paddock.Epoch) {
	reply, err := control(c, api.Epochs, &wire.Empty{})
	if err != nil {
		return
	}
	live := 0
	for _, e := range reply.Epochs {
		if (e.Epoch == a || e.Epoch == b) && e.State == schema.Live.String() {
			live++
		}
	}
	if live == 2 {
		c.Errorf("delegated twice: epochs %d and %d both held inode %d", a, b, inode)
	}
}

// recall waits for the call that is under way on the file, as a mount does.
func (k *kernel) recall(inode paddock.Inode, lost bool) {
	if !lost {
		defer k.lock(inode)()
		k.giveBack(inode)
	}
}

func (k *kernel) giveBack(inode paddock.Inode) {
	k.acquired.Delete(inode)
	k.client.Return(inode)
}

// mapNowAndThen stands for another program, which maps a file that has just been read. Its delegation stays until it is recalled.
func (k *kernel) mapNowAndThen(inode paddock.Inode) {
	if k.drawsMap() {
		k.cluster.running.Go(func() {
			defer k.lock(inode)()
			_ = k.acquire(inode, delegation.Shared) // the program would get SIGBUS
		})
	}
}

func (k *kernel) drawsMap() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.cluster.Shape.Mapped > 0 && k.random.Float64() < k.cluster.Shape.Mapped
}
