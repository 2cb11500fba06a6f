package main

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/paddockfs/paddock/internal/lab/clustertest"
)

type checked struct {
	Files           int
	Remaining       int
	UnreadablePaths []string `json:"unreadable_paths"`
	DamagedFiles    int      `json:"damaged_files"`
	DamagedPaths    []string `json:"damaged_paths"`
	RepairedExtents int      `json:"repaired_extents"`
}

func expectCheck(t *testing.T, c *clustertest.Cluster, status int, args ...string) (report checked) {
	t.Helper()
	result := c.Run(append(args, "--json")...)
	if result.Code != status || json.Unmarshal([]byte(result.Stdout), &report) != nil {
		t.Fatalf("%v should exit with %d, but gave %+v", args, status, result)
	}
	return report
}

// rot changes the first byte of pattern, wherever the servers' disks have it. A write that was tried again has left it more than once.
func rot(t *testing.T, c *clustertest.Cluster, pattern []byte, servers ...string) {
	t.Helper()
	for _, server := range servers {
		path := filepath.Join(c.Node(server).Data, "arenas")
		all, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		disk, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			t.Fatal(err)
		}
		defer disk.Close()
		if !bytes.Contains(all, pattern) {
			t.Fatalf("%s does not have %q", server, pattern)
		}
		for at := bytes.Index(all, pattern); at >= 0; at = bytes.Index(all, pattern) {
			all[at] = ^pattern[0]
			if _, err := disk.WriteAt(all[at:at+1], int64(at)); err != nil {
				t.Fatal(err)
			}
		}
	}
}

func TestFsckAndScrubReportRotAndExitAsFsckDoes(t *testing.T) {
	c := clustertest.Start(t, "--meta", "1", "--block", "2", "--mounts", "1")
	mended, lost := []byte("one copy of this will rot"), []byte("and both of this")
	for name, data := range map[string][]byte{"mended": mended, "lost": lost} {
		if err := os.WriteFile(c.Mount(1, name), data, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	rot(t, c, mended, "block1")
	if report := expectCheck(t, c, 0, "scrub", "--once"); report.Files != 2 || report.RepairedExtents != 1 {
		t.Errorf("the scrub gave %+v", report)
	}
	c.Stop("mount1")
	expectCheck(t, c, 0, "fsck", "--verify-data")

	rot(t, c, lost, "block1", "block2")
	expectCheck(t, c, 4, "fsck", "--verify-data")
	if report := expectCheck(t, c, 1, "fsck", "--verify-data", "--repair"); report.DamagedFiles != 1 || !slices.Equal(report.DamagedPaths, []string{"/lost"}) {
		t.Errorf("the repair gave %+v", report)
	}
	expectCheck(t, c, 0, "fsck", "--verify-data")

	if result := c.Run("fsck", "--no-such-flag"); result.Code != 16 {
		t.Errorf("bad usage gave %+v", result)
	}
	c.Stop("meta1")
	if result := c.Run("fsck"); result.Code != 8 {
		t.Errorf("with no server it gave %+v", result)
	}
}

func TestStatusTellsOfALossThatAScrubHasFound(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--meta", "1", "--block", "1", "--mounts", "1")
	const frame, warning = "the only copy of this will rot", "files that have lost data"
	writeFile(t, c.Mount(1, "frame"), frame)
	rot(t, c, []byte(frame), "block1")
	c.Must("scrub", "--once")
	clustertest.Eventually(t, "status tells of the loss", func() bool { return strings.Contains(c.Run("status").Stdout, warning) })
	must(t, os.Remove(c.Mount(1, "frame")))
	clustertest.Eventually(t, "status no longer does", func() bool {
		c.Run("scrub", "--once")
		return !strings.Contains(c.Run("status").Stdout, warning)
	})
}

func TestAScrubNamesFilesWhoseOnlyCopyWithinReachIsRotten(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--meta", "1", "--block", "2", "--mounts", "1")
	frames := map[string]string{"first": "one copy of this will rot", "second": "and of this too", "sound": "but not of this"}
	for name, frame := range frames {
		writeFile(t, c.Mount(1, name), frame)
	}
	c.Stop("block2")
	if said := c.Run("scrub", "--once").Stdout; strings.Contains(said, "No problems") || !strings.Contains(said, "incomplete") {
		t.Errorf("without a server it said %q", said)
	}
	rot(t, c, []byte(frames["first"]), "block1")
	rot(t, c, []byte(frames["second"]), "block1")
	for range 2 { // the first pass has the copy counted as unproved
		report := expectCheck(t, c, 0, "scrub", "--once")
		if slices.Sort(report.UnreadablePaths); report.Remaining != 2 || report.DamagedFiles != 0 || !slices.Equal(report.UnreadablePaths, []string{"/first", "/second"}) {
			t.Errorf("the scrub gave %+v", report)
		}
	}
	if said := c.Run("scrub", "--once").Stdout; strings.Contains(said, "No problems") || !strings.Contains(said, "/first") {
		t.Errorf("it said %q", said)
	}
}
