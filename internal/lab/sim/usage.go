package sim

import (
	"fmt"
	"math/rand/v2"
	"path"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

func (m *Mount) setQuota(dir string, limits schema.Quota) error {
	return m.at(dir, func(k *kernel, inode paddock.Inode) error {
		return k.client.SetQuota(k.ctx, root, api.SetQuotaRequest{Dir: inode, Limits: limits})
	})
}

func (m *Mount) usage(dir string) (reply *api.UsageReply, err error) {
	err = m.at(dir, func(k *kernel, inode paddock.Inode) error {
		reply, err = k.client.Usage(k.ctx, root, api.UsageRequest{Dir: inode})
		return err
	})
	return reply, err
}

func (c *Cluster) settledUsage(dir string) *api.UsageReply {
	c.Helper()
	var reply *api.UsageReply
	c.Await("the totals have settled", time.Minute, func() bool {
		var err error
		reply, err = c.Mounts[0].usage(dir)
		c.Must(err)
		return reply.Settled
	})
	return reply
}

// A sighting is an inode that a walk has met, by so many of its names.
type sighting struct {
	api.Attr
	names uint32
}

// CheckTotals walks a tree that lies still, and compares each directory's total with what stat(2) says of all that is beneath it.
// A file that also has names outside a directory may count in it or not.
func (c *Cluster) CheckTotals(dir string) map[paddock.Inode]sighting {
	c.Helper()
	m, beneath := c.Mounts[0], map[paddock.Inode]sighting{}
	see := func(s sighting) { beneath[s.Inode] = sighting{s.Attr, beneath[s.Inode].names + s.names} }
	names, err := m.List(dir)
	c.Must(err)
	for _, name := range names {
		attr, err := trashOn{m}.attr(path.Join(dir, name))
		c.Must(err)
		if see(sighting{attr, 1}); attr.IsDir() {
			for _, s := range c.CheckTotals(path.Join(dir, name)) {
				see(s)
			}
		}
	}
	var least, most schema.Usage
	for _, s := range beneath {
		own := schema.Usage{Others: 1}
		if s.Mode&syscall.S_IFMT == syscall.S_IFREG {
			own = schema.Usage{Bytes: int64(s.Allocated + s.Reserved), Files: 1}
		}
		if most = most.Plus(own); s.IsDir() || s.names == s.Links {
			least = least.Plus(own)
		}
	}
	reply := c.settledUsage(dir)
	isNegative := func(u schema.Usage) bool { return min(u.Bytes, u.Files, u.Others) < 0 }
	if !reply.Salvaged && (isNegative(reply.Total.Minus(least)) || isNegative(most.Minus(reply.Total))) {
		c.Errorf("the total of %q is %+v, but a walk finds from %+v to %+v", dir, reply.Total, least, most)
	}
	return beneath
}

// hasQuotas is drawn apart, so that a seed keeps its other choices.
func (w *show) hasQuotas() bool { return rand.New(rand.NewPCG(w.Shape.Seed, 1)).IntN(3) > 0 }

// limit sets and lifts nested quotas, which are often tight enough to refuse the artists.
func (w *show) limit(x *strike, turn int) {
	dir := pick(x.random, showDir, fmt.Sprintf("%s/shot%d-%d", showDir, x.random.IntN(artists), turn/8))
	limits := schema.Quota{Bytes: pick[uint64](x.random, 0, 0, 20_000, 1<<30), Files: pick[uint64](x.random, 0, 0, 4, 1000)}
	err := x.anyMount().setQuota(dir, limits)
	w.log.Info("QUOTA", "dir", dir, "limits", limits, "err", err)
}

// shuffle moves trees into and out of each other while they are written to.
func (w *show) shuffle(x *strike, _ int) {
	anyDir := func() string {
		dir := showDir
		for range 1 + x.random.IntN(3) {
			dir = path.Join(dir, pick(x.random, "reel1", "reel2"))
		}
		return dir
	}
	m, dir := x.anyMount(), anyDir()
	for range 3 {
		m.Mkdir(anyDir())
	}
	if name := path.Join(dir, fmt.Sprint("take", x.random.Uint64())); x.random.IntN(2) == 0 {
		w.save(m, name, name, x.random.IntN(10_000))
	}
	m.Rename(dir, anyDir(), pick[uint32](x.random, 0, unix.RENAME_EXCHANGE))
}
