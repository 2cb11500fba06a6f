package sim

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"os"
	"path"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/client/trash"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/meta/check"
)

func (c *Cluster) mkdirs(dirs ...string) {
	c.Helper()
	for _, dir := range dirs {
		c.Must(c.Mounts[0].Mkdir(dir))
	}
}

func (c *Cluster) numberOf(name string) paddock.Inode {
	c.Helper()
	attr, err := trashOn{c.Mounts[0]}.attr(name)
	c.Must(err)
	return attr.Inode
}

func (c *Cluster) expectTotal(dir string, want schema.Usage) {
	c.Helper()
	if got := c.settledUsage(dir).Total; got != want {
		c.Errorf("the total of %q is %+v, and not %+v", dir, got, want)
	}
}

func (c *Cluster) expectOverQuota(what string, err error) {
	c.Helper()
	if !errors.Is(err, syscall.EDQUOT) {
		c.Errorf("%s gave %v, and not EDQUOT", what, err)
	}
}

// awaitRenewals lets every mount hear of the quotas.
func (c *Cluster) awaitRenewals() { time.Sleep(c.Shape.Lease / 2) }

func (m *Mount) writeAt(name string, length int, offset int64) error {
	f, err := m.Open(name, os.O_WRONLY|os.O_CREATE)
	if err != nil {
		return err
	}
	return errors.Join(f.Write(make([]byte, length), offset), f.Close())
}

func (m *Mount) resize(name string, size int64) error {
	f, err := m.Open(name, os.O_WRONLY)
	if err != nil {
		return err
	}
	return errors.Join(f.Truncate(size), f.Close())
}

func TestTotalsFollowLinksRenamesHolesAndTheTrash(t *testing.T) {
	Run(t, Usual(), func(c *Cluster) {
		m := c.Mounts[0]
		c.mkdirs("a", "a/deep", "a/deep/er", "b")
		c.setTrash(m, "a", time.Hour)
		c.Must(m.writeAt("a/deep/er/plate", 1000, 1<<20))
		c.Must(c.tryAllocate(m, "a/cache", 0, 0, 5000))
		c.Must(m.Link("a/deep/er/plate", "b/link"))
		c.expectTotal("a", schema.Usage{Bytes: 6000, Files: 2, Others: 2})
		c.expectTotal("b", schema.Usage{})

		c.Must(m.Rename("a/deep", "b/deep", 0))
		c.expectTotal("a", schema.Usage{Bytes: 5000, Files: 1})
		c.expectTotal("b/deep", schema.Usage{Bytes: 1000, Files: 1, Others: 1})
		c.Must(m.Rename("b/deep", "a/cache", unix.RENAME_EXCHANGE))
		c.Must(m.RemoveAll("a"))
		c.expectTotal("a", schema.Usage{})
		c.expectTotal("b", schema.Usage{Bytes: 6000, Files: 2})

		_, err := trash.Restore(c.ctx, trashOn{m}, "/a/cache", trash.Options{})
		c.Must(err)
		c.expectTotal(".", schema.Usage{Bytes: 6000, Files: 2, Others: 4})
		if largest := c.settledUsage(".").Largest; len(largest) != 2 || largest[0].Name != "b" || largest[1].Name != "a" {
			c.Errorf("the largest directories are %+v", largest)
		}
		c.CheckOffline()
	})
}

func TestTotalsAreExactAfterMovesUnderElections(t *testing.T) {
	Run(t, Usual(), func(c *Cluster) {
		c.mkdirs(showDir)
		w := &show{schedule: &schedule{Cluster: c}, saves: map[string]*save{}}
		var working sync.WaitGroup
		var stopped atomic.Bool
		for range 4 {
			x := &strike{w.schedule, c.fork()}
			working.Go(func() {
				for ; !stopped.Load(); time.Sleep(150 * time.Millisecond) {
					w.shuffle(x, 0)
				}
			})
		}
		for p := range paddock.Partition(c.Shape.Partitions) {
			time.Sleep(time.Second)
			c.Leader(p).CutPower()()
			c.AwaitHealth()
		}
		stopped.Store(true)
		working.Wait()
		if seen := c.CheckTotals("."); len(seen) < 20 {
			c.Errorf("only %d inodes were made", len(seen))
		}
		c.CheckOffline()
	})
}

func TestAFullQuotaRefusesWritesAndDropsNoneThatItAccepted(t *testing.T) {
	const writers, callBytes, pause, limit = 50, 4096, 200 * time.Millisecond, 2 << 20
	Run(t, Usual(), func(c *Cluster) {
		c.mkdirs("show", "show/a", "show/a/b", "show/a/b/c")
		c.Must(c.Mounts[0].setQuota("show", schema.Quota{Bytes: limit}))
		accepted := make([][]byte, writers)
		var working sync.WaitGroup
		for i := range writers {
			working.Go(func() {
				f, err := c.Mounts[i%2].Open(fmt.Sprint("show/a/b/c/", i), os.O_WRONLY|os.O_CREATE)
				for n := 0; err == nil && n < 100; n++ {
					data := bytes.Repeat([]byte{byte(i), byte(n)}, callBytes/2)
					if err = f.Write(data, int64(len(accepted[i]))); err == nil {
						accepted[i] = append(accepted[i], data...)
					}
					time.Sleep(pause)
				}
				if c.expectOverQuota("a write", err); f != nil {
					if err := f.Close(); err != nil {
						c.Errorf("a close gave %v", err)
					}
				}
			})
		}
		working.Wait()
		total := 0
		for i, want := range accepted {
			c.expectBytes(c.Mounts[0], fmt.Sprint("show/a/b/c/", i), want)
			total += len(want)
		}
		// docs/quotas.md allows 5 s, and 0.25 s for each level.
		if overshoot := time.Duration(total-limit) * pause / (writers * callBytes); overshoot < 0 || overshoot > 6*time.Second {
			c.Errorf("the quota was overshot by %v of writing", overshoot)
		}
		c.CheckTotals(".")
	})
}

func TestAFullQuotaRefusesOnlyWhatWouldAddToIt(t *testing.T) {
	Run(t, Usual(), func(c *Cluster) {
		m, other := c.Mounts[0], c.Mounts[1]
		c.mkdirs("show", "show/a", "show/b", "out", "out/tree")
		c.setTrash(m, "show", time.Hour)
		for _, name := range []string{"show/a/1", "show/a/2", "show/a/3", "show/a/4", "out/file"} {
			c.Must(m.writeAt(name, 1000, 0))
		}
		c.Must(c.tryAllocate(m, "show/reserved", 0, 0, 1000))
		c.Must(m.setQuota("show/a", schema.Quota{Bytes: 1 << 30, Files: 1000})) // which lifts nothing
		c.Must(m.setQuota("show", schema.Quota{Bytes: 2000, Files: 3}))
		c.awaitRenewals()

		c.expectOverQuota("a create", other.writeAt("show/a/new", 1, 0))
		c.expectOverQuota("a mkdir", other.Mkdir("show/b/new"))
		c.expectOverQuota("a write at the end", other.writeAt("show/a/1", 1, 1000))
		c.expectOverQuota("a longer size", other.resize("show/a/1", 1001))
		c.expectOverQuota("a reservation", c.tryAllocate(other, "show/a/1", 0, 1000, 1))
		c.expectOverQuota("a rename into it", other.Rename("out/tree", "show/b/tree", 0))
		c.expectOverQuota("an exchange with it", other.Rename("show/a/1", "out/file", unix.RENAME_EXCHANGE))
		c.expectOverQuota("a link into it", other.Link("out/file", "show/link"))
		if err := other.Mkdir("show/a"); !errors.Is(err, syscall.EEXIST) {
			c.Errorf("a mkdir of a name that is taken gave %v", err)
		}

		c.Must(other.writeAt("out/new", 5000, 0))
		c.Must(other.writeAt("show/a/1", 500, 500))
		c.Must(other.writeAt("show/reserved", 1000, 0))
		c.Must(other.Rename("show/a/1", "show/b/1", 0))
		c.Must(other.Link("show/b/1", "show/link"))
		c.Must(other.resize("show/a/2", 10))
		c.Must(other.Rename("show/a/3", "out/3", 0))
		c.Must(other.Unlink("show/a/4"))
		_, err := trash.Restore(c.ctx, trashOn{other}, "/show/a/4", trash.Options{})
		c.Must(err)

		c.Must(other.RemoveAll("show"))
		c.Must(m.writeAt("show/again", 100, 0))
		c.expectOverQuota("a reservation of more than is left", c.tryAllocate(m, "show/again", 0, 100, 2001))
		c.CheckOffline()
	})
}

func TestRoomThatIsFreedInAFullQuotaCanBeUsedAtOnce(t *testing.T) {
	Run(t, Usual(), func(c *Cluster) {
		m := c.Mounts[0]
		c.mkdirs("show", "show/a", "show/a/b", "show/a/b/c")
		c.Must(m.setQuota("show", schema.Quota{Bytes: 1000, Files: 4}))
		c.Must(m.writeAt("show/a/b/c/scene", 1000, 0))
		c.awaitRenewals()
		c.expectOverQuota("a write at the end", m.writeAt("show/a/b/c/scene", 1, 1000))
		c.Must(m.WriteFile("show/a/b/c/scene", make([]byte, 900)))

		c.awaitRenewals()
		c.expectOverQuota("a mkdir", m.Mkdir("show/new"))
		c.Must(m.Unlink("show/a/b/c/scene"))
		c.Must(m.Mkdir("show/new"))
	})
}

func TestAQuotaHoldsBesideAPartitionThatIsDownAndStallsNobody(t *testing.T) {
	shape := Usual()
	shape.Meta, shape.Replicas, shape.Partitions = 3, 1, 3
	Run(t, shape, func(c *Cluster) {
		c.AwaitHealth()
		m, control := c.Mounts[0], c.Leader(paddock.Control)
		mkdirOn := func(parent string, isWanted func(*MetaServer) bool) string {
			for i := 0; ; i++ {
				dir := path.Join(parent, fmt.Sprint(i))
				if m.Mkdir(dir) == nil && isWanted(c.Leader(c.numberOf(dir).Partition())) {
					return dir
				}
			}
		}
		isControl := func(server *MetaServer) bool { return server == control }
		full := mkdirOn(".", isControl)
		above := mkdirOn(".", func(server *MetaServer) bool { return !isControl(server) })
		below, victim := c.numberOf(mkdirOn(above, isControl)), c.Leader(c.numberOf(above).Partition())
		c.Must(m.setQuota(full, schema.Quota{Files: 1}))
		c.Must(m.writeAt(full+"/last", 1, 0))
		c.awaitRenewals()

		restart := victim.Kill()
		c.expectOverQuota("a create", m.writeAt(full+"/more", 1, 0))
		began := time.Now()
		for i := range 100 {
			_, err := m.Client().Make(c.ctx, root, api.MakeRequest{Dir: below, Name: fmt.Sprint(i), Mode: syscall.S_IFREG | 0o644})
			c.Must(err)
		}
		if took := time.Since(began); took > 3*time.Second {
			c.Errorf("beneath a directory that cannot be read, 100 creates took %v", took)
		}
		restart()
		c.AwaitHealth()
		c.CheckTotals(".")
	})
}

func TestAQuotaOutlastsElectionsMovesAndTheTrashAndLeavesNothingBehind(t *testing.T) {
	Run(t, Usual(), func(c *Cluster) {
		m := c.Mounts[0]
		c.mkdirs("shows", "shows/a", "shows/a/sub", "archive")
		c.setTrash(m, "shows", time.Hour)
		c.Must(m.setQuota("shows/a", schema.Quota{Files: 1}))
		for _, server := range c.Metas {
			server.Kill()()
			c.AwaitHealth()
		}
		time.Sleep(2 * time.Second)
		c.expectOverQuota("after the elections, a mkdir", m.Mkdir("shows/a/sub/new"))
		c.Must(m.RemoveAll("shows"))
		_, err := trash.Restore(c.ctx, trashOn{m}, "/shows/a", trash.Options{})
		c.Must(err)
		c.Must(m.Rename("shows/a", "archive/a", 0))
		time.Sleep(3 * time.Second)
		c.expectOverQuota("after a restore and a move, a mkdir", m.Mkdir("archive/a/sub/new"))
		c.Must(m.Rename("archive/a/sub", "sub", 0))
		c.Must(m.Mkdir("sub/new"))

		c.setTrash(m, ".", 0)
		c.Must(m.Rename("archive/a", "a", 0))
		c.Must(m.Mkdir("plain"))
		c.Must(m.setQuota("plain", schema.Quota{Bytes: 1}))
		c.Must(m.setQuota("a", schema.Quota{}))
		c.Must(m.Rmdir("plain"))
		c.Await("no partition knows of a quota", time.Minute, func() bool { return c.rowsIn(schema.QuotaStates) == 0 })
	})
}

func (c *Cluster) rowsIn(table schema.Table) (rows int) {
	for p := range paddock.Partition(c.Shape.Partitions) {
		var found int
		c.Tamper(p, func(tx kv.Tx) { found = len(tx.Scan(table.In(p), math.MaxInt32)) })
		rows += found
	}
	return rows
}

func TestAMoveWithinAQuotaNeverFillsIt(t *testing.T) {
	Run(t, Usual(), func(c *Cluster) {
		m, deep := c.Mounts[0], "show"
		for range 8 {
			c.mkdirs(deep)
			deep = path.Join(deep, "d")
		}
		c.mkdirs(deep)
		for i := range 30 {
			c.mkdirs(fmt.Sprint(deep, "/", i))
		}
		c.Must(m.setQuota("show", schema.Quota{Files: 50}))
		c.Must(m.Rename(deep, "show/moved", 0))
		for range 200 {
			c.Must(m.Mkdir("show/probe"))
			c.Must(m.Rmdir("show/probe"))
		}
	})
}

func TestOnlyRootSetsAQuotaAndUsersSeeOnlyThoseThatTheyCanReach(t *testing.T) {
	Run(t, Usual(), func(c *Cluster) {
		m, user := c.Mounts[0], client.Caller{UID: crewUID, GID: crewUID}
		c.mkdirs("shows", "shows/open", "shows/secret", "shows/secret/title", "other")
		for _, dir := range []string{".", "shows/open", "shows/secret/title", "other"} {
			c.Must(m.setQuota(dir, schema.Quota{Files: 1000}))
		}
		c.Must(m.Chmod("shows/secret", 0o700))
		_, err := m.Client().SetAttr(c.ctx, root, api.SetAttrRequest{Inode: c.numberOf("shows/open"), Set: api.SetUID, UID: crewUID})
		c.Must(err)
		if err := m.Client().SetQuota(c.ctx, user, api.SetQuotaRequest{Dir: c.numberOf("shows/open")}); !errors.Is(err, syscall.EPERM) {
			c.Errorf("the owner lifted its quota: %v", err)
		}
		if _, err := m.Client().Usage(c.ctx, user, api.UsageRequest{Dir: c.numberOf("shows/secret")}); !errors.Is(err, syscall.EACCES) {
			c.Errorf("a user learnt what a private directory holds: %v", err)
		}
		listed, err := m.Client().ListQuotas(c.ctx, user, api.ListQuotasRequest{Dir: c.numberOf("shows")})
		if c.Must(err); len(listed.Quotas) != 2 || listed.Quotas[0].Path != ".." || listed.Quotas[1].Path != "open" {
			c.Errorf("a user sees %+v", listed.Quotas)
		}
	})
}

func (c *Cluster) makeSizedTree() (total schema.Usage) {
	c.mkdirs("a", "a/b", "a/b/c", "d")
	for i, dir := range []string{".", "a", "a/b", "a/b/c", "d"} {
		c.Must(c.Mounts[0].writeAt(path.Join(dir, "file"), 100<<i, 0))
	}
	c.Must(c.Mounts[0].Link("a/b/file", "d/link"))
	total = schema.Usage{Bytes: 3100, Files: 5, Others: 4}
	c.expectTotal(".", total)
	return total
}

func TestInodesOfAnEarlierFormatAreCountedOnceThoughTheyChangeMeanwhile(t *testing.T) {
	Run(t, Usual(), func(c *Cluster) {
		total := c.makeSizedTree()
		for p := range paddock.Partition(c.Shape.Partitions) {
			c.Tamper(p, func(tx kv.Tx) {
				tx.Delete(schema.ChargedBelow.Key(p))
				kv.ScanAll(tx, schema.TotalUsage.In(p), func(k kv.Key, _ []byte) { tx.Delete(k) })
				for _, row := range schema.Scan[schema.Inode](tx, schema.Inodes.In(p), 100) {
					row.Record.Charged = schema.Charge{}
					schema.Put(tx, row.Key, row.Record)
				}
			})
		}
		m := c.Mounts[0]
		c.Must(m.Rename("a/b", "d/b", 0))
		c.Must(m.Unlink("a/file"))
		c.Must(m.writeAt("d/b/c/file", 1000, 0))
		if reply, err := m.usage("."); err != nil || !reply.Counting || reply.Settled {
			c.Errorf("before the count, the answer is %+v, %v", reply, err)
		}
		for _, server := range c.Metas { // the count begins with a term
			server.Kill()()
			c.AwaitHealth()
		}
		c.expectTotal(".", total.Minus(schema.Usage{Files: 1}))
		c.CheckTotals(".")
		c.CheckOffline()
	})
}

func TestFsckRepairsEveryKindOfWrongTotal(t *testing.T) {
	some := schema.Usage{Bytes: 7, Files: 1}
	recharge := func(tx kv.Tx, id paddock.Inode, charge schema.Charge) {
		record := schema.Get[schema.Inode](tx, schema.InodeKey(id))
		record.Charged = charge
		schema.Put(tx, schema.InodeKey(id), record)
	}
	for name, damage := range map[string]func(tx kv.Tx, a, b, d, file paddock.Inode){
		"a wrong total":              func(tx kv.Tx, a, b, _, _ paddock.Inode) { schema.TotalKey(a, b).Add(tx, some) },
		"a wrong total of the root":  func(tx kv.Tx, _, _, _, _ paddock.Inode) { schema.TotalKey(0, paddock.Root).Add(tx, some) },
		"a damaged total":            func(tx kv.Tx, a, b, _, _ paddock.Inode) { tx.Put(kv.Key(schema.TotalKey(a, b))+"b", []byte("?")) },
		"a stray amount":             func(tx kv.Tx, _, b, _, _ paddock.Inode) { schema.PendingKey(paddock.Control, b).Add(tx, some) },
		"an amount for no directory": func(tx kv.Tx, _, b, _, _ paddock.Inode) { schema.PendingKey(paddock.Control, b+1000).Add(tx, some) },
		"a total of no directory":    func(tx kv.Tx, a, b, _, _ paddock.Inode) { schema.TotalKey(a, b+1000).Add(tx, some) },
		"a total of a file":          func(tx kv.Tx, _, b, _, file paddock.Inode) { schema.TotalKey(b, file).Add(tx, some) },
		"a total in the wrong place": func(tx kv.Tx, a, b, d, _ paddock.Inode) {
			total := schema.TotalKey(a, b).Get(tx)
			schema.TotalKey(a, b).Add(tx, total.Negated())
			schema.TotalKey(d, b).Add(tx, total)
		},
		"a lost charge":                 func(tx kv.Tx, _, _, _, file paddock.Inode) { recharge(tx, file, schema.Charge{}) },
		"a directory charged elsewhere": func(tx kv.Tx, _, b, d, _ paddock.Inode) { recharge(tx, b, schema.Charge{Dir: d}) },
		"a charge to no partition":      func(tx kv.Tx, _, b, _, _ paddock.Inode) { recharge(tx, b, schema.Charge{Dir: math.MaxUint64}) },
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, Usual(), func(c *Cluster) {
				total := c.makeSizedTree()
				a, b, d, file := c.numberOf("a"), c.numberOf("a/b"), c.numberOf("d"), c.numberOf("a/b/file")
				c.unmountAll()
				c.Tamper(paddock.Control, func(tx kv.Tx) { damage(tx, a, b, d, file) })
				for _, repair := range []bool{false, true} {
					report, err := check.Fsck(c.ctx, c.router, c.pool, check.Options{Repair: repair})
					if c.Must(err); report.Problems == 0 || repair && report.Remaining > 0 {
						c.Fatalf("fsck found %d problems, and left %d: %v", report.Problems, report.Remaining, report.Findings)
					}
				}
				c.CheckOffline()
				c.remountAll()
				c.expectTotal(".", total)
				c.CheckTotals(".")
			})
		})
	}
}
