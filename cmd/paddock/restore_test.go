package main

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/paddockfs/paddock/internal/cluster"
	"github.com/paddockfs/paddock/internal/lab/clustertest"
)

func TestDisksThatWerePutBackServeOnlyAfterARestore(t *testing.T) {
	t.Parallel()
	c := startWithFile(t)
	data, backup, frame := filepath.Join(c.Dir(), "data"), filepath.Join(c.Dir(), "backup"), c.Mount(1, "shot", "frame")
	wantOneLine(t, c.Run("format"), "formatted already")
	c.Must("down")
	must(t, exec.Command("cp", "-a", data, backup).Run())
	c.Must("up", "--detach")
	writeFile(t, frame, "undone")
	c.Must("down")
	must(t, os.RemoveAll(data))
	must(t, os.Rename(backup, data))
	wantOneLine(t, c.Run("up", "--detach"), "paddock restore")
	c.Must("restore")
	c.Must("up", "--detach")
	wantFile(t, frame, "pixels")
}

// copyOver adds the files of one of the cluster's directories to another, and deletes none.
func copyOver(t *testing.T, c *clustertest.Cluster, from, to string) {
	t.Helper()
	const filesVanished = 24
	rsync := exec.Command("rsync", "-a", "--sparse", "--ignore-times", filepath.Join(c.Dir(), from)+"/", filepath.Join(c.Dir(), to))
	if said, err := rsync.CombinedOutput(); err != nil && rsync.ProcessState.ExitCode() != filesVanished {
		t.Fatalf("%v: %s", err, said)
	}
}

func TestOfManyNightsCopiesTheLastIsRestoredOnceItIsWhole(t *testing.T) {
	t.Parallel()
	c := startWithFile(t)
	frame := c.Mount(1, "shot", "frame")
	var last backupStatus
	for _, night := range []string{"monday", "tuesday", "wednesday", "thursday"} {
		writeFile(t, frame, night)
		c.AwaitHealth()
		c.JSON(&last, "backup", "begin")
		copyOver(t, c, "data", "backup")
		c.Must("backup", "end")
	}
	c.Must("down")
	must(t, os.RemoveAll(filepath.Join(c.Dir(), "data")))
	copyOver(t, c, "backup", "data")
	part := filepath.Join(last.Servers[0], "store", "backups", strconv.FormatUint(last.ID, 16))
	must(t, os.Truncate(filepath.Join(c.Dir(), "data", part, "partition-0"), 20))
	if refused := c.Run("restore"); refused.Code == 0 || !strings.Contains(refused.Stderr, "cannot be used") || strings.Contains(refused.Stderr, "run it again") {
		t.Fatalf("with a part that is cut short, the restore gave %+v", refused)
	}
	copyOver(t, c, filepath.Join("backup", part), filepath.Join("data", part))
	c.Must("restore")
	c.Must("up", "--detach")
	wantFile(t, frame, "thursday")
}

func TestCopiesOfCrashedServersOnNewMachinesNeitherServeNorGoBackUnasked(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--mounts", "1", "--meta", "1", "--block", "2")
	frame := c.Mount(1, "frame")
	c.Must("backup", "begin")
	writeFile(t, frame, "later")
	c.Kill("mount1", "meta1", "block1", "block2")
	c.Must("down")
	must(t, os.RemoveAll(filepath.Join(c.Dir(), "joined")))
	wantOneLine(t, c.Run("up", "--detach"), "paddock restore")
	if asked := c.Run("restore"); asked.Code == 0 || !strings.Contains(asked.Stderr, "--to latest") {
		t.Fatalf("the restore gave %+v", asked)
	}
	c.Must("restore", "--to", "latest")
	c.Must("up", "--detach")
	wantFile(t, frame, "later")
}

func TestASalvageOfACutOffServerRestoresNoBackupBesideMounts(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--mounts", "1", "--block", "2", "--partitions", "1")
	c.AwaitHealth()
	c.Must("backup", "begin")
	c.Kill("meta1", "meta2", "meta3") // one that has run since the beginning would refuse by itself
	manifests, _ := filepath.Glob(filepath.Join(c.Node("meta3").Data, "store", "state", "MANIFEST-*"))
	for _, path := range manifests {
		must(t, os.Remove(path))
	}
	nowhere, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer nowhere.Close()
	go func() {
		for conn, err := nowhere.Accept(); err == nil; conn, err = nowhere.Accept() {
			conn.Close()
		}
	}()
	// The cut goes both ways, since a server counts any that it hears from as up.
	var started []*cluster.Process
	for name, unreachable := range map[string][]string{"meta1": {"meta3"}, "meta2": {"meta3"}, "meta3": {"meta1", "meta2", "block1", "block2"}} {
		var flags []string
		for _, other := range unreachable {
			flags = append(flags, "--connect-to", c.Node(other).Addr+"="+nowhere.Addr().String())
		}
		process, err := c.Node(name).Start(flags...)
		must(t, err)
		started = append(started, process)
	}
	for _, process := range started {
		must(t, process.Ready(t.Context()))
	}
	writeFile(t, c.Mount(1, "frame"), "later")
	if refused := c.Run("meta", "salvage", "--accept-loss", "meta3"); refused.Code == 0 || !strings.Contains(refused.Stderr, "is serving mount1") {
		t.Errorf("the salvage gave %+v", refused)
	}
	wantFile(t, c.Mount(1, "frame"), "later")
}
