package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/paddockfs/paddock/internal/lab/clustertest"
)

func TestATrashRestoreFollowsLinksToWhatWasDeleted(t *testing.T) {
	t.Parallel()
	c := startWithFile(t)
	trash := func(args ...string) {
		t.Helper()
		if said, err := exec.Command(clustertest.Program(t), append([]string{"trash"}, args...)...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %v: %s", args, err, said)
		}
	}
	shot, frame, link, local := c.Mount(1, "shot"), c.Mount(1, "shot", "frame"), c.Mount(1, "latest"), filepath.Join(t.TempDir(), "shot")
	must(t, os.Symlink("shot", link))
	must(t, os.Symlink(link, local))
	trash("set", c.Mount(1), "--keep", "1h")
	for path, removed := range map[string]string{link: frame, link + "/": shot, link + "/frame": shot, local: shot, local + "/../shot/frame": shot} {
		must(t, os.RemoveAll(removed))
		trash("restore", path)
		wantFile(t, frame, "pixels")
	}
}
