package torture

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/paddockfs/paddock/internal/lab/clustertest"
)

// A run sets new traps until one is sprung, so it would not notice that only some of the steps are known.
func TestEveryStepOfACommitIsFoundInTheLogs(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--meta", "1", "--block", "1", "--mounts", "1")
	for i := range 16 {
		if err := os.Mkdir(c.Mount(1, fmt.Sprint(i)), 0o755); err != nil {
			t.Fatal(err)
		}
	}
	for _, step := range commitSteps() {
		clustertest.Eventually(t, "a log has the step "+step.name, func() bool {
			return slices.ContainsFunc(contents(c.Node("meta1").Data), func(written []byte) bool { return step.in(written, 0) })
		})
	}
}

// contents passes over the files that go meanwhile.
func contents(dir string) (all [][]byte) {
	filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		if content, err := os.ReadFile(path); err == nil {
			all = append(all, content)
		}
		return nil
	})
	return all
}
