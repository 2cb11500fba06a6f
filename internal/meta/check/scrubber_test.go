package check_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/fs/namespace"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/lab/sim"
	"github.com/paddockfs/paddock/internal/meta/check"
	"github.com/paddockfs/paddock/internal/net/route"
)

func (f *farm) scrubber(request check.ScrubRequest) *schema.Scrub {
	f.Helper()
	state, err := route.Call(f.Context(), f.router, paddock.Control, check.Scrub, &request)
	f.Must(err)
	return state
}

func (f *farm) awaitPasses(passes uint64, limit time.Duration) (last schema.ScrubPass) {
	f.Helper()
	f.Await("the scrubber has finished a pass", limit, func() bool {
		state := f.scrubber(check.ScrubRequest{})
		last = state.Last
		return state.Passes >= passes
	})
	return last
}

func TestTheScrubberMendsByItself(t *testing.T) {
	withFarm(t, 1, func(f *farm) {
		f.unmount()
		f.rot("top", f.copies("top")[0])
		f.vanish("a/small")
		time.Sleep(4 * time.Minute)
		if pass := f.awaitPasses(1, 2*time.Minute); pass.RepairedExtents != 1 || pass.ReclaimedBytes != 3000 || pass.Unmended != 0 {
			t.Fatalf("the pass was %+v", pass)
		}
		f.expectClean()
	})
}

func TestAHalfDoneCutIsNoDamageAndIsFinishedByScrubbing(t *testing.T) {
	for name, scrub := range map[string]func(*farm){
		"once":      func(f *farm) { f.scrubOnce() },
		"by itself": func(f *farm) { time.Sleep(4 * time.Minute); f.awaitPasses(1, 2*time.Minute) },
	} {
		t.Run(name, func(t *testing.T) {
			withFarm(t, 1, func(f *farm) {
				remount := f.unmount()
				cuts := map[string]*schema.Cut{"a/b/large": {From: 100, To: 1 << 40, Shortens: true}, "d/patched": {From: 3000, To: 5000}}
				for name, cut := range cuts {
					f.Tamper(f.inodes[name].Partition(), func(tx kv.Tx) {
						record := schema.Get[schema.Inode](tx, f.inodeKey(name))
						record.Cut = cut
						namespace.Recharge(tx, f.inodes[name], record)
						schema.Put(tx, f.inodeKey(name), record)
					})
				}
				f.files["a/b/large"] = f.files["a/b/large"][:100]
				clear(f.files["d/patched"][3000:5000])
				f.rot("a/b/large", f.copies("a/b/large")[0])
				if report := f.fsck(check.Options{Repair: true, VerifyData: true}); report.Problems != 1 || report.DamagedFiles > 0 {
					t.Fatalf("only one copy is bad:%s", findingsOf(report))
				}
				remount()
				f.expectUnchanged()
				scrub(f)
				for name, want := range map[string]uint64{"a/b/large": 100, "d/patched": 7000} {
					if record := get[schema.Inode](f, f.inodeKey(name)); record.Cut != nil || record.Allocated != want {
						t.Errorf("%s still takes %d bytes, not %d", name, record.Allocated, want)
					}
				}
				f.expectUnchanged()
				f.unmount()
				f.expectClean()
			})
		})
	}
}

func TestTheScrubberRemembersALossUntilAPassFindsNone(t *testing.T) {
	withFarm(t, 1, func(f *farm) {
		f.unmount()
		for _, server := range f.copies("top") {
			f.rot("top", server)
		}
		f.scrubber(check.ScrubRequest{Rate: new(int64(1000))})
		if f.awaitPasses(1, 2*time.Minute); !f.scrubber(check.ScrubRequest{}).FoundLoss {
			t.Fatal("the loss is not noted")
		}
		f.vanish("top")
		f.Await("the loss is forgotten", 2*time.Minute, func() bool { return !f.scrubber(check.ScrubRequest{}).FoundLoss })
	})
}

func TestAPassBesideADownServerForgetsNoLoss(t *testing.T) {
	withFarm(t, 1, func(f *farm) {
		f.unmount()
		copies := f.copies("top")
		for _, server := range copies {
			f.rot("top", server)
		}
		f.scrubber(check.ScrubRequest{Rate: new(int64(1000))})
		f.awaitPasses(1, 2*time.Minute)
		defer copies[0].Kill()()
		passes := f.scrubber(check.ScrubRequest{}).Passes
		f.Await("a whole pass has followed", 5*time.Minute, func() bool { return f.scrubber(check.ScrubRequest{}).Passes >= passes+2 })
		if !f.scrubber(check.ScrubRequest{}).FoundLoss {
			t.Fatal("the loss is forgotten")
		}
	})
}

// A slice has two minutes, which is too little for a file of many gigabytes.
func TestTheScrubberKeepsItsPlaceWithinALargeFile(t *testing.T) {
	const pieces = 16
	withFarm(t, 1, func(f *farm) {
		var archive []byte
		for i := range pieces {
			archive = append(fmt.Appendf(archive, "<piece %02d>", i), bytes.Repeat([]byte{1}, schema.MaxPieceBytes-10)...)
		}
		f.Must(f.Mounts[0].WriteFile("archive", archive))
		f.unmount()
		for i := range pieces {
			for _, server := range f.Blocks {
				if server.Disk().Rot(fmt.Appendf(nil, "<piece %02d>", i)) > 0 {
					break
				}
			}
		}
		f.scrubber(check.ScrubRequest{Rate: new(int64(1))})
		f.Await("a slice ends within the file", 10*time.Minute, func() bool {
			return slices.ContainsFunc(f.scrubber(check.ScrubRequest{}).Cursors, func(c schema.ScrubCursor) bool { return c.Offset > 0 })
		})
		if pass := f.awaitPasses(1, 5*time.Minute); pass.RepairedExtents != pieces {
			t.Fatalf("the pass was %+v", pass)
		}
	})
}

func TestTheScrubberKeepsItsPlaceWithinALargeDirectory(t *testing.T) {
	withFarm(t, 1, func(f *farm) {
		f.Must(f.Mounts[0].Mkdir("frames"))
		for i := range 600 {
			file, err := f.Mounts[0].Open(fmt.Sprintf("frames/%03d", i), os.O_CREATE|os.O_WRONLY)
			f.Must(err)
			f.Must(file.Close())
		}
		// These entries will dangle. They are at the edges of slices.
		var lost []kv.Key
		for _, i := range []int{255, 256, 512, 599} {
			attr, err := f.Mounts[0].Client().Lookup(f.Context(), client.Caller{}, paddock.Root, "frames")
			f.Must(err)
			attr, err = f.Mounts[0].Client().Lookup(f.Context(), client.Caller{}, attr.Inode, fmt.Sprint(i))
			f.Must(err)
			lost = append(lost, schema.InodeKey(attr.Inode))
		}
		f.unmount()
		for _, k := range lost {
			f.Tamper(k.Partition(), func(tx kv.Tx) {
				tx.Delete(k)
				tx.Add(schema.InodeCount.Key(k.Partition()), -1)
			})
		}
		f.scrubber(check.ScrubRequest{Rate: new(int64(20))})
		var slicesWithin atomic.Int64
		defer f.Watch(func(a sim.Answer) {
			if a.Method == "check.Examine" && strings.HasSuffix(fmt.Sprint(a.Request), "511}") {
				slicesWithin.Add(1)
			}
		})()
		if pass := f.awaitPasses(1, 10*time.Minute); int(pass.Unmended) != len(lost) || slicesWithin.Load() == 0 {
			t.Fatalf("%d slices began after the 512th entry, and the pass was %+v", slicesWithin.Load(), pass)
		}
	})
}

func TestTheScrubberFreesNothingThatFsckCouldRestore(t *testing.T) {
	withFarm(t, 1, func(f *farm) {
		remount := f.unmount()
		f.vanish("a/small")
		f.remove(f.extent("top").Key)
		if report := f.scrubOnce(); report.ReclaimedBytes > 0 || report.LeakedBytes == 0 {
			t.Fatalf("%d bytes were freed, after:%s", report.ReclaimedBytes, findingsOf(report))
		}
		f.fsck(check.Options{Repair: true})
		remount()
		f.expectUnchanged("a/small")
	})
}

func TestTheScrubberKeepsItsPlaceAndItsSettingsThroughACrash(t *testing.T) {
	const files = 3600
	withFarm(t, 1, func(f *farm) {
		f.populate(files)
		f.scrubber(check.ScrubRequest{Rate: new(int64(100))})
		f.Await("the scrubber is part of the way", time.Minute, func() bool { return f.scrubber(check.ScrubRequest{}).Current.Files > files/3 })
		f.scrubber(check.ScrubRequest{Paused: new(true)})
		time.Sleep(5 * time.Second)
		paused := f.scrubber(check.ScrubRequest{}).Current
		f.Metas[0].CutPower()()
		time.Sleep(time.Minute)
		if state := f.scrubber(check.ScrubRequest{}); !state.Paused || state.Current != paused || paused.Files >= files {
			t.Fatalf("it was paused at %+v, and is now %+v", paused, state)
		}
		f.scrubber(check.ScrubRequest{Paused: new(false)})
		if pass := f.awaitPasses(1, 2*time.Minute); pass.Began != paused.Began || pass.Files != files+9 {
			t.Fatalf("the pass was %+v", pass)
		}
	})
}

func TestForegroundChangesCauseNoFinding(t *testing.T) {
	shape := sim.Usual()
	shape.Mounts, shape.LogLevel = 3, slog.LevelError
	withFarmOf(t, shape, func(f *farm) {
		var churning sync.WaitGroup
		until := time.Now().Add(12 * time.Second)
		for i, mount := range f.Mounts {
			churning.Go(func() { churn(mount, rand.New(rand.NewPCG(uint64(i), 0)), until) })
		}
		defer churning.Wait()
		time.AfterFunc(time.Second, func() { f.Mounts[2].Kill() })
		for time.Now().Before(until) {
			if report := f.scrubOnce(); report.Problems > 0 {
				t.Fatalf("found:%s", findingsOf(report))
			}
		}
		f.expectUnchanged()
	})
}

// churn makes every kind of change among a few names, and so fails as often as not.
func churn(mount *sim.Mount, random *rand.Rand, until time.Time) {
	dir := func() string {
		return []string{"empty", "empty/x", "empty/y", "empty/x/y", "empty/y/x"}[random.IntN(5)]
	}
	file := func() string { return fmt.Sprint(dir(), "/", random.IntN(3)) }
	for ; time.Now().Before(until); time.Sleep(10 * time.Millisecond) {
		switch random.IntN(8) {
		case 0:
			mount.Mkdir(dir())
		case 1:
			mount.Rename(dir()+"/x", dir()+"/x", 0)
		case 2:
			mount.Rename(file(), file(), 0)
		case 3:
			mount.Link(file(), file())
		case 4:
			mount.Unlink(file())
		case 5:
			mount.WriteFile(file(), make([]byte, 1+random.IntN(9000)))
		default:
			if f, err := mount.Open(file(), os.O_WRONLY|os.O_CREATE); err == nil {
				f.Write(make([]byte, 1+random.IntN(9000)), random.Int64N(9000))
				f.Close()
			}
		}
	}
}

func TestAReportWithFindingsCanBeReadBackFromItsJSON(t *testing.T) {
	written := check.Report{Kinds: map[check.Kind]int64{check.BadCopy: 1}, Findings: []check.Finding{{Kind: check.BadCopy}}}
	text, _ := json.Marshal(written)
	var read check.Report
	if err := json.Unmarshal(text, &read); err != nil || read.Kinds[check.BadCopy] != 1 || read.Findings[0].Kind != check.BadCopy {
		t.Fatalf("%s gave %+v: %v", text, read, err)
	}
}

func TestBytesThatATruncationHidesAreNoLoss(t *testing.T) {
	withFarm(t, 1, func(f *farm) {
		f.unmount()
		for _, server := range f.copies("top") {
			f.rot("top", server)
		}
		for from, damaged := range []int64{0, 1} {
			edit(f, f.inodeKey("top"), func(record *schema.Inode) { record.Cut = &schema.Cut{From: uint64(from), To: 1 << 40, Shortens: true} })
			if report := f.fsck(check.Options{VerifyData: true}); int64(report.DamagedFiles) != damaged {
				t.Errorf("with %d bytes left, %q are named", from, report.DamagedPaths)
			}
		}
	})
}

func TestAPassForgetsNoLossThatWasFoundAfterItBegan(t *testing.T) {
	withFarm(t, 1, func(f *farm) {
		before := f.scrubber(check.ScrubRequest{}).Losses
		after := f.scrubber(check.ScrubRequest{FoundLoss: new(true)}).Losses
		if !f.scrubber(check.ScrubRequest{FoundLoss: new(false), LossesBefore: before}).FoundLoss {
			t.Error("an earlier pass cleared the loss")
		}
		if f.scrubber(check.ScrubRequest{FoundLoss: new(false), LossesBefore: after}).FoundLoss {
			t.Error("a later pass did not clear it")
		}
	})
}

func TestAPassForgetsNoSecondLossThatWasGivenUpAfterItBegan(t *testing.T) {
	withFarm(t, 1, func(f *farm) {
		f.unmount()
		before := f.scrubber(check.ScrubRequest{FoundLoss: new(true)}).Losses
		k := f.ownerKey("a/small")
		owner := get[schema.Owner](f, k)
		f.Tamper(k.Partition(), func(tx kv.Tx) { check.GiveUp(tx, k, owner) })
		if !f.scrubber(check.ScrubRequest{FoundLoss: new(false), LossesBefore: before}).FoundLoss {
			t.Error("an earlier pass cleared the second loss")
		}
	})
}
