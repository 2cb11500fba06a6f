package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/lab/clustertest"
)

// buildLater builds this program as the next release will be: with the same format and protocol, and one level more.
func buildLater(t *testing.T) (program string) {
	dir := t.TempDir()
	original, err := filepath.Abs("../../version.go")
	source, readErr := os.ReadFile(original)
	patched := bytes.Replace(source, fmt.Append(nil, "Level = ", paddock.Level), fmt.Append(nil, "Level = ", paddock.Level+1), 1)
	overlay, _ := json.Marshal(map[string]any{"Replace": map[string]string{original: dir + "/version.go"}})
	if err := errors.Join(err, readErr, os.WriteFile(dir+"/version.go", patched, 0o644), os.WriteFile(dir+"/overlay.json", overlay, 0o644)); err != nil {
		t.Fatal(err)
	}
	if output, err := exec.Command("go", "build", "-race=false", "-buildvcs=false", "-overlay", dir+"/overlay.json", "-o", dir+"/paddock", ".").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return dir + "/paddock"
}

func TestNodesAreReplacedOneAtATimeAndOlderOnesAreRefusedOnceTheUpgradeIsFinished(t *testing.T) {
	later, earlier := buildLater(t), clustertest.Program(t)
	c := clustertest.Start(t, "--mounts", "2", "--partitions", "3")
	replace := func(program string, names ...string) {
		for _, name := range names {
			c.Stop(name)
			c.Node(name).Argv[0] = program
			c.Restart(name)
			c.AwaitHealth()
		}
	}
	// Each gives what it said, and fails the test unless it ends by itself.
	run := func(argv ...string) (string, error) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		said, err := exec.CommandContext(ctx, argv[0], argv[1:]...).CombinedOutput()
		if ctx.Err() != nil {
			t.Fatalf("%v did not end: %s", argv, said)
		}
		return string(said), err
	}
	expectRefusal := func(want string, argv ...string) {
		t.Helper()
		if said, err := run(argv...); err == nil || !strings.Contains(said, want) {
			t.Fatalf("%v gave %v, and not %q: %s", argv, err, want, said)
		}
	}
	finish, done := []string{later, "upgrade", "finish", "--dir", c.Dir()}, filepath.Join(t.TempDir(), "done")

	var complaint bytes.Buffer
	load := exec.CommandContext(t.Context(), "sh", "-ec", `n=0; until [ -e "$3" ]; do n=$((n + 1)); mkdir "$1/$n"
		echo $n >"$1/$n/draft"; mv "$1/$n/draft" "$1/$n/frame"; [ "$(cat "$2/$n/frame")" = $n ]; sleep 0.05; done`, "sh", c.Mount(1), c.Mount(2), done)
	if load.Stderr = &complaint; load.Start() != nil {
		t.Fatal("the load did not start")
	}
	replace(later, "block1", "block2", "block3", "meta1", "meta2")
	expectRefusal("older program on meta3", finish...)
	replace(earlier, "meta1") // until the end, any node can go back
	replace(later, "meta3", "meta1")
	if err := errors.Join(os.WriteFile(done, nil, 0o644), load.Wait()); err != nil {
		t.Fatalf("the load failed: %v: %s", err, &complaint)
	}
	replace(later, "mount1")
	expectRefusal("older program on mount2", finish...)
	replace(later, "mount2")
	c.Stop("block3")
	expectRefusal("block3 does not answer", finish...)
	c.Restart("block3")
	c.AwaitHealth()
	if said, err := run(finish...); err != nil {
		t.Fatalf("%v: %s", err, said)
	}

	for _, name := range []string{"block1", "meta1", "mount2"} {
		c.Stop(name)
		expectRefusal("has been upgraded to level", append([]string{earlier}, c.Node(name).Argv[1:]...)...)
		c.Restart(name)
		c.AwaitHealth()
	}
	if got, err := os.ReadFile(c.Mount(2, "1", "frame")); err != nil || string(got) != "1\n" {
		t.Errorf("the first file has %q; error %v", got, err)
	}
	c.Stop("mount1")
	c.Stop("mount2")
	expectRefusal("has been upgraded to level", earlier, "fsck", "--dir", c.Dir())
	if said, err := run(later, "fsck", "--verify-data", "--dir", c.Dir()); err != nil {
		t.Errorf("%v: %s", err, said)
	}
}
