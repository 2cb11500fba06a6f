package proc

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"
)

func TestAFileMayBeWrittenUntilItsLastInheritedDescriptorIsClosed(t *testing.T) {
	path := filepath.Join(t.TempDir(), "f")
	writer, err := os.Create(path)
	if err != nil {
		t.Fatal(err)
	}
	reader, _ := os.Open(path)
	defer reader.Close()
	var file File
	file.Device, file.Inode, _ = Identify(path)
	self, opened := Thread(os.Getpid()), Now()
	if !file.MayBeWrittenBy(self, opened, false) {
		t.Error("the opener's own descriptor was missed")
	}
	child := exec.CommandContext(t.Context(), "sleep", "600")
	child.Stdout = writer
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	writer.Close()
	for _, age := range []time.Duration{0, 2 * probeTime} {
		if !file.MayBeWrittenBy(self, Moment{opened.lastPID, opened.uptime - age}, false) {
			t.Errorf("the child's descriptor was missed, in a file that was opened %v ago", age)
		}
	}
	child.Process.Kill()
	child.Wait()
	await(t, "only a reader is left", func() bool { return !file.MayBeWrittenBy(self, Now(), true) })
}
