package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/paddockfs/paddock/internal/lab/clustertest"
	"github.com/paddockfs/paddock/internal/store"
)

func TestServersThatAllStartBeforeTheirDisksAreMountedLoseNothing(t *testing.T) {
	t.Parallel()
	c := startWithFile(t)
	servers := []string{"meta1", "meta2", "meta3", "block1", "block2"}
	c.Kill(append(servers, "mount1")...)
	must(t, os.RemoveAll(filepath.Join(c.Dir(), "joined")))
	for _, name := range servers {
		must(t, os.Rename(c.Node(name).Data, c.Node(name).Data+".unmounted"))
	}
	c.Restart(servers...)
	for _, name := range servers[:3] {
		clustertest.Eventually(t, name+" says that its disk is empty", func() bool { return strings.Contains(c.Log(name), "this disk is empty") })
	}
	c.Kill(servers...)
	for _, name := range servers {
		must(t, os.RemoveAll(c.Node(name).Data))
		must(t, os.Rename(c.Node(name).Data+".unmounted", c.Node(name).Data))
	}
	c.Restart(servers...)
	c.AwaitHealth()
	c.Restart("mount1")
	wantFile(t, c.Mount(1, "shot", "frame"), "pixels")
}

func TestAServerMakesNoDirectoryInPlaceOfAMissingDevice(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--mounts", "0", "--meta", "1", "--block", "1")
	c.Kill("meta1", "block1")
	link := filepath.Join(t.TempDir(), "devices")
	must(t, os.Symlink("/dev", link))
	missing := "paddock-test-" + filepath.Base(filepath.Dir(c.Dir()))
	defer os.RemoveAll("/dev/" + missing)
	for _, role := range []string{"meta", "block"} {
		for _, path := range []string{"/dev/" + missing, "/dev/" + missing + "/volume", filepath.Join(link, missing)} {
			// Should the path be accepted, the address ends the server.
			result := c.Run(role, "--name", role+"1", "--data", path, "--listen", "256.0.0.1:1")
			if !strings.Contains(result.Stderr, "there is no device "+path) {
				t.Errorf("%s at %s: %+v", role, path, result)
			}
		}
	}
}

func TestAServerThatCannotSpeakForItselfIsCatchingUp(t *testing.T) {
	view := &store.Status{Members: []store.MemberStatus{{Name: "ready"}, {Name: "starting", Waiting: true}}}
	for name, want := range map[string]bool{"ready": false, "starting": true, "added and emptied": true} {
		if got := ownWord(view, name).CatchingUp; got != want {
			t.Errorf("%s: catching up is %v", name, got)
		}
	}
}

func TestABlockServerTakesNoOrdersFromASecondFounding(t *testing.T) {
	t.Parallel()
	c := startWithFile(t)
	metas, blocks := []string{"meta1", "meta2", "meta3"}, []string{"block1", "block2"}
	c.Kill(slices.Concat(metas, blocks, []string{"mount1"})...)
	must(t, os.RemoveAll(filepath.Join(c.Dir(), "joined")))
	for _, name := range metas {
		must(t, os.Rename(c.Node(name).Data, c.Node(name).Data+".unmounted"))
	}
	c.Restart(metas...)
	c.Must("format")
	clustertest.Eventually(t, "the second filesystem has a leader", func() bool { return c.Run("status").Code == 0 })
	for _, name := range blocks {
		_, err := c.Node(name).Start()
		must(t, err)
		clustertest.Eventually(t, name+" gives up", func() bool {
			return strings.Contains(c.Log(name), "so mount the right disks") && c.Node(name).Pid() == 0
		})
	}
	c.Kill(metas...)
	for _, name := range metas {
		must(t, os.RemoveAll(c.Node(name).Data))
		must(t, os.Rename(c.Node(name).Data+".unmounted", c.Node(name).Data))
	}
	c.Restart(slices.Concat(metas, blocks)...)
	c.AwaitHealth() // which brings the authority to servers whose notes are gone
	c.Restart("mount1")
	wantFile(t, c.Mount(1, "shot", "frame"), "pixels")
}
