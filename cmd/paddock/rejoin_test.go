package main

import (
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/paddockfs/paddock/internal/lab/clustertest"
)

func wantMetric(t *testing.T, addr, line string) {
	t.Helper()
	clustertest.Eventually(t, "the metrics have "+line, func() bool {
		response, err := http.Get("http://" + addr + "/metrics")
		must(t, err)
		defer response.Body.Close()
		text, _ := io.ReadAll(response.Body)
		return strings.Contains(string(text), "\n"+line+"\n")
	})
}

func TestAFencedMountIsShownAsHeldUntilItRejoinsOrIsReleased(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--meta", "1", "--block", "1", "--copies", "1", "--mounts", "4", "--lease", "1m", "--pprof")
	awaitHeld := func(names ...string) {
		t.Helper()
		clustertest.Eventually(t, "status shows what is held", func() bool { return slices.Equal(slices.Sorted(slices.Values(c.Status().Held())), names) })
	}
	epoch := c.Status().Live("mount1")
	c.Rejoin(1)
	if now := c.Status().Live("mount1"); now != epoch {
		t.Fatalf("a mount that was not fenced went from epoch %d to %d", epoch, now)
	}
	c.Must("fence", "mount1")
	c.Rejoin(1) // before it has heard of the fence
	must(t, os.Mkdir(c.Mount(1, "first"), 0o755))

	for n, name := range []string{"mount1", "mount2", "mount3", "mount4"} {
		c.Must("fence", name)
		if os.Mkdir(c.Mount(n+1, name), 0o755) == nil {
			t.Fatalf("%s made a directory after its fence", name)
		}
	}
	awaitHeld("mount1", "mount2", "mount3", "mount4")
	clustertest.Eventually(t, "status says so in words", func() bool { return strings.Contains(c.Must("status"), "fenced and held") })
	wantMetric(t, c.Node("meta1").Metrics, `paddock_cluster_mounts{state="held"} 4`)
	wantMetric(t, c.Node("mount2").Metrics, "paddock_mount_held 1")
	if log := c.Log("mount2"); !strings.Contains(log, "this mount is held") {
		t.Errorf("its log has only:\n%s", log)
	}

	c.Must("release", "mount2")
	must(t, os.Mkdir(c.Mount(2, "second"), 0o755))
	awaitHeld("mount1", "mount3", "mount4")
	if err := syscall.Mkdir(c.Mount(3, "third"), 0o755); err != syscall.EROFS {
		t.Errorf("a mount that was not released gave %v", err)
	}
	c.Must("release", "--all")
	awaitHeld()
	must(t, os.Mkdir(c.Mount(3, "third"), 0o755))
	wantMetric(t, c.Node("mount3").Metrics, "paddock_mount_held 0")
	wantOneLine(t, c.Run("release", "mount9"), "no mount called")
	wantOneLine(t, clustertest.Run(t, "rejoin", t.TempDir()), "not the mount point")
}

func TestAFenceOverrulesAReleaseThatIsStillRunning(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--meta", "1", "--block", "1", "--copies", "1", "--partitions", "1", "--lease", "1m")
	console, err := (&target{config: c.Path}).connect(t.Context())
	must(t, err)
	defer console.close()
	c.Must("fence", "mount1")
	atFirst, err := console.mounts(t.Context())
	must(t, err)
	for n, name := range []string{"mount1", "mount2"} { // one for the second time, and one that was live
		c.Must("fence", name)
		os.Mkdir(c.Mount(n+1, name), 0o755) // tells it
	}
	clustertest.Eventually(t, "both are held", func() bool { return len(c.Status().Held()) == 2 })
	if released, err := console.release(t.Context(), nil, time.Now(), atFirst); err == nil && len(released) > 0 {
		t.Errorf("it released %v", released)
	}
	time.Sleep(3 * time.Second) // in which a held mount would have heard of a release, whatever the command said
	for n := 1; n <= 2; n++ {
		if err := syscall.Mkdir(c.Mount(n, "late"), 0o755); err != syscall.EROFS {
			t.Errorf("mount%d gave %v", n, err)
		}
	}
}

func TestAFenceOverrulesAReleaseThatHasYetToReachTheLeader(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--meta", "1", "--block", "1", "--copies", "1", "--partitions", "1", "--lease", "1m")
	console, err := (&target{config: c.Path}).connect(t.Context())
	must(t, err)
	defer console.close()
	for n, name := range []string{"mount1", "mount2"} {
		c.Must("fence", name)
		os.Mkdir(c.Mount(n+1, name), 0o755) // tells it
	}
	began := time.Now().Add(time.Second)
	clustertest.Eventually(t, "both are held", func() bool { return len(c.Status().Held()) == 2 })
	time.Sleep(time.Until(began) + 2*time.Second) // far longer than a round trip
	c.Must("fence", "mount1")
	atFirst, err := console.mounts(t.Context())
	must(t, err)
	if _, err := console.release(t.Context(), nil, began, atFirst); err == nil || !strings.Contains(err.Error(), "keeps mount1 held") {
		t.Errorf("the release gave %v", err)
	}
	if err := syscall.Mkdir(c.Mount(1, "late"), 0o755); err != syscall.EROFS {
		t.Errorf("the mount that was fenced again gave %v", err)
	}
	must(t, os.Mkdir(c.Mount(2, "released"), 0o755))
}
