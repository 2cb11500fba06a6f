package main

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/paddockfs/paddock/internal/cluster"
	"github.com/paddockfs/paddock/internal/lab/clustertest"
	"github.com/paddockfs/paddock/internal/store"
)

// These tests hold commands to the cluster that they were given, and to what they report.

func TestTheTortureOfACopyLeavesTheOriginalAlone(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t)
	c.Must("down")
	copied := filepath.Join(t.TempDir(), "copy")
	must(t, exec.Command("cp", "-a", c.Dir(), copied).Run())
	defer wantUntouched(t, filepath.Join(c.Dir(), "data"))()
	wantOneLine(t, clustertest.Run(t, "torture", "--dir", copied, "--duration", "1s", "--faults", "kill"), "is outside")
}

func TestUpStartsWhatIsMissingBesideAnAddedServer(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--meta", "1", "--block", "2", "--mounts", "0")
	added := startExtraMeta(t, c, "meta2")
	c.Must("meta", "add", added.Name, added.Addr)
	c.Kill("block2")
	c.Must("up", "--detach")
	if c.Node("block2").Pid() == 0 || added.Pid() == 0 {
		t.Error("a server is not running")
	}
}

func TestUpStartsNoDoublesOfServersOnOtherMachines(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	config := &cluster.Config{Path: filepath.Join(dir, cluster.ConfigName), Partitions: 1, Replicas: 1, Copies: 1,
		Meta: []cluster.Server{{Name: "meta1", Addr: "192.0.2.1:7400"}}, Block: []cluster.Server{{Name: "block1", Addr: "192.0.2.2:7410"}}}
	config.Lease.Duration = 10 * time.Second
	must(t, cluster.Init(config))
	defer wantUntouched(t, dir)()
	wantOneLine(t, clustertest.Run(t, "up", "--dir", dir, "--mounts", "0", "--detach"), "not on this machine")
}

func TestAddingAServerThatNeverAnswersFails(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--meta", "1", "--block", "2", "--mounts", "0")
	c.Stop("meta1")
	process, err := c.Node("meta1").Start("--rebuild-after", "1s")
	must(t, err)
	must(t, process.Ready(t.Context()))
	if result := c.Run("meta", "add", "meta2", "127.0.0.1:1"); result.Code == 0 || !strings.Contains(result.Stderr, "does not answer") {
		t.Errorf("it gave %+v", result)
	}
}

func TestAMetadataDrainThatIsCalledOffFails(t *testing.T) {
	inService := &store.Status{Members: []store.MemberStatus{{Name: "meta1", Up: true}}}
	if done, err := outcomeOf(&store.ServerChange{Action: store.DrainServer, Name: "meta1"}, inService); done || err == nil {
		t.Errorf("it gave %v and %v", done, err)
	}
}

func TestPopulateDoesNotCountFilesThatAnEarlierLoadLeftOut(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--meta", "1", "--block", "2", "--mounts", "0")
	c.Must("bench", "populate", "--files", "1234")
	c.Must("bench", "populate", "--files", "1234")
	wantOneLine(t, c.Run("bench", "populate", "--files", "1235"), "fewer files")
}
