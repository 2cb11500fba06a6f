package torture

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"time"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/cluster"
	"github.com/paddockfs/paddock/internal/wait"
)

func lacksRedundancy(t *torture) string {
	if t.Cluster.Replicas < 3 || t.Cluster.Copies < 2 {
		return "three replicas and two copies"
	}
	return ""
}

func (n *node) olderDisk() string { return n.Data + ".older" }

// onDisk does something to the disk of a server that it kills for the purpose.
func (f *fault) onDisk(n *node, change func() error) {
	n.kill()
	if err := change(); err != nil {
		f.broke(ruleAlive, "%s: cannot change the disk of %s: %v", f.kind, n.Name, err)
	}
}

// emptyDisk may take a metadata server's disk again and again, while its replicas are being replaced.
func (f *fault) emptyDisk() {
	n := pick(f.random, f.servers())
	defer f.seize(n)()
	defer f.announce(nil, "%s", n.Name)()
	f.wipe(n)
	n.start()
	for n.Role == cluster.RoleMeta && f.random.IntN(3) > 0 && wait.For(f.ctx, between(f.random, 100*time.Millisecond, 700*time.Millisecond)) {
		f.say("%s %s again", f.kind, n.Name)
		f.wipe(n)
		n.start()
	}
}

func (f *fault) wipe(n *node) {
	f.onDisk(n, func() error { return errors.Join(os.RemoveAll(n.Data), os.Mkdir(n.Data, 0o700)) })
}

// olderDisk brings a server back on a copy of its disk that is seconds or many minutes old.
func (f *fault) olderDisk() {
	n := pick(f.random, f.servers())
	defer f.seize(n)()
	defer f.announce(nil, "%s", n.Name)()
	f.ensureOlderDisk(n)
	f.goBack(n)
	n.start()
}

func (f *fault) ensureOlderDisk(n *node) {
	age := between(f.random, 500*time.Millisecond, 4*time.Second)
	if _, err := os.Stat(n.olderDisk()); f.random.IntN(2) == 0 && err == nil {
		return
	}
	f.onDisk(n, func() error {
		os.RemoveAll(n.olderDisk())
		if output, err := exec.Command("cp", "-a", n.Data, n.olderDisk()).CombinedOutput(); err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	})
	n.start()
	wait.For(f.ctx, age)
}

// goBack swaps the disk with its older copy. What was the disk is then an older copy for another day.
func (f *fault) goBack(n *node) {
	f.onDisk(n, func() error {
		return unix.Renameat2(unix.AT_FDCWD, n.Data, unix.AT_FDCWD, n.olderDisk(), unix.RENAME_EXCHANGE)
	})
}

// amnesia is the hard case. While C is down, A and B commit. Then A is lost, and B
// returns on an older disk together with C. If those two went on, commits would vanish.
func (f *fault) amnesia() {
	metas := f.withRole(cluster.RoleMeta)
	order := f.random.Perm(len(metas))
	a, b, c := metas[order[0]], metas[order[1]], metas[order[2]]
	defer f.seize(a, b, c)()
	defer f.announce(nil, "%s returns on an older disk with %s, without %s", b.Name, c.Name, a.Name)()
	f.ensureOlderDisk(b)
	c.kill()
	wait.For(f.ctx, 3*time.Second)
	a.kill()
	f.goBack(b)
	b.start()
	c.start()
	wait.For(f.ctx, 4*time.Second)
	a.start()
}
