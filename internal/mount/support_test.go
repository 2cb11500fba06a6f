package mount_test

import (
	"bytes"
	"context"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/paddockfs/paddock/internal/lab/clustertest"
)

// A scenario gets an empty directory, as two mounts see it.
type scenario func(t *testing.T, here, there string)

// runScenarios runs them side by side on one cluster.
func runScenarios(t *testing.T, scenarios map[string]scenario) {
	t.Parallel()
	c := clustertest.Start(t, "--lease", "30s")
	for name, run := range scenarios {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			must(t, os.Mkdir(c.Mount(1, name), 0o755))
			run(t, c.Mount(1, name), c.Mount(2, name))
		})
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// open returns a file that is closed when the test ends, if not before.
func open(t *testing.T, dir, name string, flags int) *os.File {
	t.Helper()
	f, err := os.OpenFile(filepath.Join(dir, name), flags, 0o644)
	must(t, err)
	t.Cleanup(func() { f.Close() })
	return f
}

func put(t *testing.T, dir, name string, content []byte) {
	t.Helper()
	must(t, os.WriteFile(filepath.Join(dir, name), content, 0o644))
}

func write(t *testing.T, f *os.File, content []byte) {
	t.Helper()
	_, err := f.Write(content)
	must(t, err)
}

func expectContent(t *testing.T, dir, name string, want []byte) {
	t.Helper()
	got, err := os.ReadFile(filepath.Join(dir, name))
	must(t, err)
	if !bytes.Equal(got, want) {
		t.Fatalf("%s has %d bytes, %.40q; want %d bytes, %.40q", name, len(got), got, len(want), want)
	}
}

func stat(t *testing.T, dir, name string) os.FileInfo {
	t.Helper()
	info, err := os.Stat(filepath.Join(dir, name))
	must(t, err)
	return info
}

func randomBytes(n int) []byte {
	content := make([]byte, n)
	rand.NewChaCha8([32]byte{byte(n), byte(n >> 8), byte(n >> 16)}).Read(content)
	return content
}

// command prepares a shell script, which stops at its first failure. Its arguments are $1 and so on.
func command(t *testing.T, script string, args ...string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	t.Cleanup(cancel)
	return exec.CommandContext(ctx, "bash", append([]string{"-euo", "pipefail", "-c", script, "bash"}, args...)...)
}

func shell(t *testing.T, script string, args ...string) string {
	t.Helper()
	output, err := command(t, script, args...).CombinedOutput()
	if err != nil {
		t.Fatalf("%v:\n%s", err, output)
	}
	return string(bytes.TrimSpace(output))
}
