package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/paddockfs/paddock/internal/lab/clustertest"
)

// writeFrames writes files through the first mount, and returns a check that reads them through the second.
func writeFrames(t *testing.T, c *clustertest.Cluster, prefix string) (verify func()) {
	frames := map[string]string{}
	for i := range 4 {
		name := fmt.Sprint(prefix, i)
		frames[name] = randomContent(1 + i*700_000)
		writeFile(t, c.Mount(1, name), frames[name])
	}
	return func() {
		t.Helper()
		for name, content := range frames {
			wantFile(t, c.Mount(2, name), content)
		}
	}
}

func TestABlockServerThatReturnsWithAnOldOrEmptyDiskCanStandAlone(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--meta", "1", "--block", "2")
	early, old := writeFrames(t, c, "early"), filepath.Join(t.TempDir(), "old")
	c.Stop("block1")
	must(t, exec.Command("cp", "-a", c.Node("block1").Data, old).Run())
	c.Restart("block1")
	late := writeFrames(t, c, "late")

	c.Kill("block1")
	must(t, os.RemoveAll(c.Node("block1").Data))
	must(t, exec.Command("cp", "-a", old, c.Node("block1").Data).Run())
	c.Restart("block1")
	c.AwaitHealth()

	c.Kill("block2")
	must(t, os.RemoveAll(c.Node("block2").Data))
	c.Restart("block2")
	c.AwaitHealth()

	c.Kill("block1")
	early()
	late()
}

func TestABlockServerIsDrainedPutBackAndRemovedWhenDead(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--meta", "1", "--block", "3")
	verify := writeFrames(t, c, "frame")
	if said := c.Must("block", "drain", "block1"); !strings.Contains(said, "block1 is drained") {
		t.Fatalf("drain said %q", said)
	}
	if refused := c.Run("block", "remove", "block2"); !strings.Contains(refused.Stderr, "add a block server first") {
		t.Fatalf("removing one of the last two gave %+v", refused)
	}
	c.Must("block", "drain", "--undo", "block1")
	c.Kill("block2")
	if said := c.Must("block", "remove", "block2"); !strings.Contains(said, "block2 is removed") {
		t.Fatalf("remove said %q", said)
	}
	c.Kill("block3")
	verify()
}

func TestStatusSaysWhatHoldsUpHealing(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--meta", "1", "--block", "2")
	writeFrames(t, c, "frame")
	c.Kill("block1")
	c.Kill("block2")
	c.Restart("block1")
	clustertest.Eventually(t, "status says why", func() bool {
		return strings.Contains(c.Must("status"), "block1 cannot catch up while block2 is down")
	})
}

func TestADrainThatIsUndoneFails(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--meta", "1", "--block", "3")
	writeFrames(t, c, "frame")
	c.Kill("block1") // so that its drain cannot end
	drained := make(chan clustertest.Result, 1)
	go func() { drained <- c.Run("block", "drain", "block1") }()
	clustertest.Eventually(t, "it is draining", func() bool {
		return strings.Contains(strings.ReplaceAll(c.Must("status", "--json"), " ", ""), `"draining":true`)
	})
	c.Must("block", "drain", "--undo", "block1")
	if result := <-drained; result.Code == 0 || !strings.Contains(result.Stderr, "still needed") {
		t.Fatalf("the drain gave %+v", result)
	}
}
