package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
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
