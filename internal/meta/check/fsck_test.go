package check_test

import (
	"flag"
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/lab/bubble"
	"github.com/paddockfs/paddock/internal/lab/sim"
	"github.com/paddockfs/paddock/internal/meta/check"
	"github.com/paddockfs/paddock/internal/meta/populate"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
)

var (
	seeds     = flag.Uint64("seeds", 40, "how many times to plant random damage")
	firstSeed = flag.Uint64("first-seed", 0, "the seed of the first")
	nothing   = &wire.Empty{}
)

// The clusters run on virtual time, one at a time, and more threads only contend.
func TestMain(m *testing.M) {
	runtime.GOMAXPROCS(2)
	bubble.Main(m)
}

func (f *farm) connect(network wire.Network) (*route.Router, *wire.Pool) {
	pool := wire.NewPool(network)
	return route.New(pool, sim.Names(f.Metas)), pool
}

func TestPendingWorkIsNoProblem(t *testing.T) {
	withFarm(t, 1, func(f *farm) {
		stranded, err := f.mount.Open("stranded", os.O_WRONLY|os.O_CREATE)
		f.Must(err)
		f.Must(stranded.Write(make([]byte, 3*schema.MaxPieceBytes), 0))
		f.Must(f.mount.RemoveAll("a"))
		time.Sleep(100 * time.Millisecond)
		f.mount.Kill()
		var pending bool
		for range 20 {
			report := f.fsck(check.Options{VerifyData: true})
			if report.Problems > 0 || report.Files != 5 {
				t.Fatalf("%d files, and:%s", report.Files, findingsOf(report))
			}
			pending = pending || report.PendingBytes > 0
			time.Sleep(100 * time.Millisecond)
		}
		if !pending {
			t.Fatal("no check ran while there was work pending")
		}
	})
}

func TestFsckRefusesToRunBesideALiveMount(t *testing.T) {
	withFarm(t, 1, func(f *farm) {
		if _, err := check.Fsck(f.Context(), f.router, f.pool, check.Options{}); err == nil || !strings.Contains(err.Error(), f.mount.Name) {
			t.Fatalf("got %v", err)
		}
		f.expectUnchanged()
	})
}

func TestMountsWaitForTheCheckerAndReturnIfItDies(t *testing.T) {
	withFarm(t, 1, func(f *farm) {
		f.Must(f.mount.Client().Close(f.Context()))
		restart, node := f.mount.Kill(), f.Net.Node("doomed", paddock.RoleAdmin)
		router, pool := f.connect(node)
		defer pool.Close()
		var died atomic.Bool
		check.Fsck(f.Context(), router, pool, check.Options{Progress: func(check.Progress) {
			if !died.Swap(true) {
				restart()
				if time.Sleep(3 * f.Shape.Lease); f.mount.Client() != nil {
					t.Error("a mount joined beside the checker")
				}
				node.Kill()
			}
		}})
		f.AwaitMounts()
		f.expectUnchanged()
	})
}

func TestSilenceIsNotLoss(t *testing.T) {
	withFarm(t, 1, func(f *farm) {
		remount, copies := f.unmount(), f.copies("top")
		f.rot("a/small", f.copies("a/small")[0])
		var restart func()
		report, err := check.Fsck(f.Context(), f.router, f.pool, check.Options{Repair: true, VerifyData: true, Progress: func(p check.Progress) {
			if p.Step == "arenas" && restart == nil {
				restart = sim.Together(copies, (*sim.Node).Kill)
			}
		}})
		if err == nil || report.DamagedFiles > 0 {
			t.Fatalf("error %v, and:%s", err, findingsOf(report))
		}
		if scrubbed := f.scrubOnce(); scrubbed.DamagedFiles > 0 || len(scrubbed.Unexamined) != len(copies) {
			t.Fatalf("%v went unexamined, and:%s", scrubbed.Unexamined, findingsOf(scrubbed))
		}
		restart()
		remount()
		f.expectUnchanged()
	})
}

func TestALossIsListedUntilTheFileIsReplaced(t *testing.T) {
	withFarm(t, 1, func(f *farm) {
		remount := f.unmount()
		f.discard("a/small", f.copies("a/small")...)
		f.fsck(check.Options{Repair: true})
		if again := f.fsck(check.Options{}); again.Problems > 0 || !slices.Equal(again.LostPaths, []string{"/a/small"}) {
			t.Fatalf("lost are %q, and:%s", again.LostPaths, findingsOf(again))
		}
		remount()
		f.Must(f.mount.WriteFile("a/small", []byte("rendered again")))
		f.unmount()
		if again := f.fsck(check.Options{}); again.Problems > 0 || len(again.LostPaths) > 0 {
			t.Fatalf("lost are %q, and:%s", again.LostPaths, findingsOf(again))
		}
	})
}

func (f *farm) populate(files int64) {
	f.Helper()
	f.Must(populate.Run(f.Context(), f.router, f.pool, files, populate.Tiny, new(atomic.Int64), nil))
}

func TestAPopulatedFilesystemIsSoundEvenIfItIsLoadedTwice(t *testing.T) {
	withFarm(t, 1, func(f *farm) {
		f.populate(3600)
		f.populate(4000)
		if got, err := f.mount.ReadFile("archive/show00/seq00/shot0010/anim/v001/depth/depth.1002.exr"); err != nil || string(got) != "frame 3701\n" {
			t.Fatalf("read %q, with error %v", got, err)
		}
		f.unmount()
		if report := f.fsck(check.Options{VerifyData: true}); report.Problems > 0 || report.Files != 4000+9 {
			t.Fatalf("%d files, and:%s", report.Files, findingsOf(report))
		}
	})
}

func TestFsckVerifiesEveryPieceOnASlowDisk(t *testing.T) {
	const pieces = 100
	withFarm(t, 1, func(f *farm) {
		file, err := f.mount.Open("table", os.O_WRONLY|os.O_CREATE)
		f.Must(err)
		for i := range int64(pieces) {
			f.Must(file.Write(fmt.Appendf(nil, "<piece %02d>", i), 100*i))
		}
		f.Must(file.Close())
		f.unmount()
		for _, server := range f.Blocks {
			server.Disk().SetReadTime(time.Second)
		}
		for _, server := range f.Blocks {
			if server.Disk().Rot([]byte("<piece 99>")) > 0 {
				break
			}
		}
		if report := f.fsck(check.Options{VerifyData: true}); len(report.Findings) != 1 {
			t.Errorf("the last piece is rotten, and fsck found:%s", findingsOf(report))
		}
	})
}

func TestARealisticLoadIsSoundAndReadsAsZeros(t *testing.T) {
	withFarm(t, 1, func(f *farm) {
		f.Must(populate.Run(f.Context(), f.router, f.pool, 30, populate.Realistic, new(atomic.Int64), nil))
		got, err := f.mount.ReadFile("archive/show00/seq00/shot0000/anim/v001/beauty/beauty.1030.exr")
		if err != nil || len(got) < 5_000_000 || slices.Max(got) != 0 {
			t.Fatalf("read %d bytes, with error %v", len(got), err)
		}
		f.unmount()
		if report := f.fsck(check.Options{VerifyData: true}); report.Problems > 0 || report.Files != 30+9 {
			t.Fatalf("%d files, and:%s", report.Files, findingsOf(report))
		}
	})
}
