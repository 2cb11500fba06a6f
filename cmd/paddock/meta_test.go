package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/paddockfs/paddock/internal/cluster"
	"github.com/paddockfs/paddock/internal/lab/clustertest"
)

// These tests follow the metadata servers' runbooks.

func startWithFile(t *testing.T) *clustertest.Cluster {
	c := clustertest.Start(t, "--mounts", "1", "--block", "2")
	must(t, os.Mkdir(c.Mount(1, "shot"), 0o755))
	writeFile(t, c.Mount(1, "shot", "frame"), "pixels")
	return c
}

// wantFileAfresh reads the file through a mount that has nothing cached.
func wantFileAfresh(t *testing.T, c *clustertest.Cluster) {
	t.Helper()
	c.Kill("mount1")
	c.Restart("mount1")
	wantFile(t, c.Mount(1, "shot", "frame"), "pixels")
}

func empty(t *testing.T, dir string) {
	t.Helper()
	must(t, os.RemoveAll(dir))
	must(t, os.Mkdir(dir, 0o700))
}

func TestEveryMetadataDiskCanBeReplacedInTurn(t *testing.T) {
	t.Parallel()
	c := startWithFile(t)
	for _, name := range []string{"meta1", "meta2", "meta3"} {
		c.Kill(name)
		empty(t, c.Node(name).Data)
		c.Restart(name)
		c.AwaitHealth()
		if !strings.Contains(c.Log(name), "this disk is empty or out of date") {
			t.Errorf("%s did not say that its disk was empty", name)
		}
	}
	wantFileAfresh(t, c)
}

func TestAMetadataServerIsAddedAndAnotherDrainedAndRemoved(t *testing.T) {
	t.Parallel()
	c := startWithFile(t)
	if refusal := c.Run("meta", "drain", "meta2"); !strings.Contains(refusal.Stderr, "add or start one first") {
		t.Errorf("draining one of three: %+v", refusal)
	}
	c.Must("credential", "issue", "--role", "server", "meta4")
	addrs, err := cluster.FreeAddrs(1)
	must(t, err)
	dir := t.TempDir()
	added := cluster.Node{Name: "meta4", Pidfile: filepath.Join(dir, "pid"), Log: filepath.Join(dir, "log")}
	added.Argv = []string{clustertest.Program(t), "meta", "--dir", c.Dir(), "--name", "meta4", "--addr", addrs[0],
		"--data", filepath.Join(dir, "data"), "--metrics", "off", "--pidfile", added.Pidfile}
	_, err = added.Start()
	must(t, err)
	defer added.Kill()
	c.Must("meta", "add", "meta4", addrs[0])
	c.Must("meta", "drain", "meta2")
	c.Must("meta", "remove", "meta2")
	for _, p := range c.Status().Partitions {
		if !slices.Equal(p.Replicas, []string{"meta1", "meta3", "meta4"}) {
			t.Errorf("partition %d is on %v", p.ID, p.Replicas)
		}
	}
	c.Kill("meta2", "meta1")
	wantFileAfresh(t, c)
}

func TestADrainedMetadataServerThatIsDownIsNotCatchingUp(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--mounts", "0", "--meta", "2", "--replicas", "1", "--partitions", "2", "--block", "1")
	c.Must("meta", "drain", "meta2")
	c.Kill("meta2")
	clustertest.Eventually(t, "it is not listed", func() bool { return !slices.Contains(c.Status().CatchingUp, "meta2") })
}

func TestAnOperatorVouchesForDisksWhenWitnessesAreGone(t *testing.T) {
	t.Parallel()
	c := startWithFile(t)
	c.Kill("meta1", "meta2", "meta3", "block1")
	c.Restart("meta2", "meta3")
	for _, name := range []string{"meta2", "meta3"} {
		clustertest.Eventually(t, name+" says what to do", func() bool { return strings.Contains(c.Log(name), "paddock meta vouch "+name) })
		c.Must("meta", "vouch", name)
	}
	wantFileAfresh(t, c)
}

func TestAFilesystemIsSalvagedFromItsLastMetadataDisk(t *testing.T) {
	t.Parallel()
	c := startWithFile(t)
	c.Stop("mount1")
	c.Kill("meta1", "meta2")
	empty(t, c.Node("meta1").Data)
	empty(t, c.Node("meta2").Data)
	c.Restart("meta1", "meta2")
	if refusal := c.Run("meta", "salvage", "meta3"); !strings.Contains(refusal.Stderr, "--accept-loss") {
		t.Errorf("salvage without consent: %+v", refusal)
	}
	clustertest.Eventually(t, "no partition has a leader", func() bool {
		return strings.Count(c.Run("status", "--json").Stdout, `"leader":""`) == 1+4
	})
	c.Must("meta", "salvage", "--accept-loss", "meta3")
	c.AwaitHealth()
	c.Must("fsck", "--repair", "--verify-data")
	c.Restart("mount1")
	wantFile(t, c.Mount(1, "shot", "frame"), "pixels")
}
