package main

import (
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

func TestARestoreOnNewMachinesNeedsTheAuthoritysNotes(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--mounts", "0", "--meta", "1", "--block", "2")
	c.Must("backup", "begin")
	c.Must("down")
	must(t, os.RemoveAll(filepath.Join(c.Dir(), "joined")))
	must(t, os.Remove(c.CredentialPath(cluster.AuthorityName)))
	if refused := c.Run("restore", "--to", "backup"); refused.Code == 0 || !strings.Contains(refused.Stderr, "where the authority") {
		t.Fatalf("the restore gave %+v", refused)
	}
	c.Must("restore", "--to", "backup", "--forget-revocations")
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
