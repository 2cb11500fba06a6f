package main

import (
	"encoding/json"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/paddockfs/paddock/internal/lab/clustertest"
	"github.com/paddockfs/paddock/internal/mount/fusedev"
)

func TestSlowNamesACallThatWaitsForAServer(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--meta", "1", "--block", "1", "--copies", "1", "--mounts", "1", "--lease", "1m", "--pprof")
	const name = "frame\n1"
	must(t, os.Mkdir(c.Mount(1, "shot"), 0o755))
	// A file that this process had open would hold up each program that it starts, which closes its copy.
	writer := exec.Command("dd", "if=/dev/zero", "count=1", "conv=fsync", "of="+c.Mount(1, "shot", name))
	var report fusedev.SlowReport
	ask := func() {
		report = fusedev.SlowReport{}
		must(t, json.Unmarshal([]byte(clustertest.Run(t, "slow", c.Mount(1), "--json").Stdout), &report))
	}
	isSync := func(call fusedev.SlowCall) bool {
		return call.Operation == "fsync" && call.Path == "/shot/"+name && call.PID == uint32(writer.Process.Pid) && call.Program == "dd"
	}

	must(t, os.WriteFile(c.Mount(1, "first"), []byte("takes an arena"), 0o644))
	c.Pause("block1")
	defer c.Resume("block1")
	must(t, writer.Start())
	clustertest.Eventually(t, "the sync is listed as waiting", func() bool {
		ask()
		return slices.ContainsFunc(report.Waiting, isSync)
	})
	c.Resume("block1")
	must(t, writer.Wait())

	ask()
	at := slices.IndexFunc(report.Slowest, isSync)
	if at < 0 || !slices.ContainsFunc(report.Slowest[at].Waits, func(w fusedev.Wait) bool { return w.For == "publication" && w.Took > 0 }) {
		t.Errorf("the slowest calls are %+v", report.Slowest)
	}
	if text := clustertest.Run(t, "slow", c.Mount(1)).Stdout; !strings.Contains(text, `/shot/frame\n1`) {
		t.Errorf("the table is:\n%s", text)
	}
	wantMetric(t, c.Node("mount1").Metrics, `paddock_mount_request_duration_seconds_count{operation="fsync"} 1`)
	wantOneLine(t, clustertest.Run(t, "slow", t.TempDir()), "not the mount point")
}
