package check_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/meta/check"
	"github.com/paddockfs/paddock/internal/meta/reclaim"
)

// takePiece makes both of the thief's rows name the victim's piece, which is as long.
func (f *farm) takePiece(thief, victim string) {
	if f.inodes[thief].Partition() == f.inodes[victim].Partition() {
		f.Fatal("the files are in one partition")
	}
	piece := f.piece(victim)
	f.movePiece(thief, piece.Arena, piece.Offset)
	edit(f, f.extent(thief).Key, func(e *schema.Extent) { e.Piece = piece })
}

// twinElsewhere writes a file as long as a/small, in another partition.
func (f *farm) twinElsewhere() (name string) {
	for n := 0; name == "" || f.inodes[name].Partition() == f.inodes["a/small"].Partition(); n++ {
		f.Must(f.mount.Mkdir(fmt.Sprint("dir", n)))
		name = fmt.Sprint("dir", n, "/twin")
		f.write(name, 0, len(f.files["a/small"]))
		for inode, path := range f.pathsNow() {
			f.inodes[path] = inode
		}
	}
	return name
}

func (f *farm) restartServers() {
	f.Metas[0].Kill()()
	for _, server := range f.Blocks {
		server.Kill()()
	}
}

func (f *farm) expectSetAside(name string) {
	f.Helper()
	for _, path := range f.pathsNow() {
		if got, _ := f.mount.ReadFile(path); strings.HasPrefix(path, "lost+found/") && bytes.Equal(got, f.files[name]) {
			return
		}
	}
	f.Errorf("lost+found does not have the bytes of %s", name)
}

func TestFilesThatShareAPieceAreBothListedAndLoseNoBytes(t *testing.T) {
	for _, scrub := range []bool{false, true} {
		withFarm(t, 1, func(f *farm) {
			twin := f.twinElsewhere()
			report := f.endure(scrub, func() {
				f.takePiece("a/small", twin)
				if scrub {
					_, err := reclaim.Repack(f.Context(), f.router)
					f.Must(err)
				}
			})
			if slices.Sort(report.DamagedPaths); !slices.Equal(report.DamagedPaths, []string{"/a/small", "/" + twin}) {
				t.Errorf("%q are listed", report.DamagedPaths)
			}
			f.expectSetAside("a/small")
		})
	}
}

func TestARepairOfASharedPieceCanBeKilledAfterAnyStep(t *testing.T) {
	for finished, steps := false, 1; !finished && !t.Failed(); steps++ {
		withFarm(t, 1, func(f *farm) {
			twin := f.twinElsewhere()
			remount := f.unmount()
			f.takePiece("a/small", twin)
			var listed []string
			listed, finished = f.repairUntil(steps)
			listed = append(listed, f.fsck(check.Options{Repair: true}).DamagedPaths...)
			if slices.Sort(listed); !slices.Equal(listed, []string{"/a/small", "/" + twin}) {
				t.Errorf("killed after %d steps, %q are listed", steps, listed)
			}
			f.expectClean()
			remount()
			f.expectSetAside("a/small")
		})
	}
}

// The servers start on the damage, so the healer meets it first.
func TestFsckWaitsForNothingThatOnlyItCanMend(t *testing.T) {
	record := func(change func(*farm, *schema.Arena)) func(*farm) {
		return func(f *farm) { edit(f, schema.ArenaKey(f.piece("top").Arena), func(a *schema.Arena) { change(f, a) }) }
	}
	unlisted := func(f *farm, a *schema.Arena) []string {
		return slices.DeleteFunc([]string{"block1", "block2", "block3"}, func(name string) bool { return a.Lists(name) })
	}
	for name, c := range map[string]struct {
		plant func(*farm)
		lost  string
	}{
		"a piece that runs past its arena": {func(f *farm) { f.movePiece("a/small", f.piece("top").Arena, block.ArenaBytes-100) }, "a/small"},
		"a piece beyond its arena":         {func(f *farm) { f.movePiece("a/small", f.piece("top").Arena, 1<<40) }, "a/small"},
		"a piece that was never written":   {func(f *farm) { f.movePiece("a/small", f.piece("top").Arena, 100<<20) }, "a/small"},
		"a record cut in half": {plant: func(f *farm) {
			k := schema.ArenaKey(f.piece("top").Arena)
			value := schema.Encode(get[schema.Arena](f, k))
			f.putBytes(k, value[:len(value)/2])
		}},
		"a record of no arena":  {plant: func(f *farm) { f.putBytes(schema.ArenaKey(500), garbage) }},
		"a record of no copies": {plant: record(func(_ *farm, a *schema.Arena) { a.Copies = nil })},
		"a move with no copies": {plant: record(func(_ *farm, a *schema.Arena) {
			a.Copies = []schema.Copy{{Server: "block1", State: schema.Filling, Replaces: "block1"}}
		})},
		"a record of unknown servers": {plant: record(func(_ *farm, a *schema.Arena) { a.Copies = schema.WholeCopies("x", "y") })},
		"a move off no server":        {plant: record(func(_ *farm, a *schema.Arena) { a.Copies[1].State, a.Copies[1].Replaces = schema.Filling, "x" })},
		"a missed server unknown": {plant: record(func(_ *farm, a *schema.Arena) {
			a.Copies = append(a.Copies, schema.Copy{Server: "x", State: schema.Missed})
		})},
		"an unproved copy never made": {plant: record(func(f *farm, a *schema.Arena) {
			a.Copies = append(a.Copies, schema.Copy{Server: unlisted(f, a)[0], State: schema.Unproved})
		})},
		"a copy in no known state": {plant: record(func(_ *farm, a *schema.Arena) { a.Copies[0].State = 99 })},
		"an owner that never was":  {plant: record(func(_ *farm, a *schema.Arena) { a.Owner = 900 })},
	} {
		t.Run(name, func(t *testing.T) {
			withFarm(t, 1, func(f *farm) {
				remount := f.unmount()
				c.plant(f)
				f.restartServers()
				began := time.Now()
				report := f.fsck(check.Options{Repair: true})
				if took := time.Since(began); took > 30*time.Second || report.Remaining > 0 {
					t.Fatalf("after %v of virtual time, %d problems remain of:%s", took, report.Remaining, findingsOf(report))
				}
				if listed := strings.TrimPrefix(strings.Join(report.DamagedPaths, " "), "/"); listed != c.lost {
					t.Errorf("%q are listed", report.DamagedPaths)
				}
				f.expectClean()
				f.AwaitHealth()
				remount()
				f.expectFates(damage{lost: c.lost})
			})
		})
	}
}

func TestAFileThatLosesAnAttributeIsListed(t *testing.T) {
	for name, plant := range map[string]func(*farm){
		"garbled": func(f *farm) { f.putBytes(schema.XattrKey(f.inodes["top"], "user.take"), garbage) },
		"missing": func(f *farm) { f.remove(schema.XattrKey(f.inodes["top"], "user.take")) },
		"misnamed": func(f *farm) {
			f.remove(schema.XattrKey(f.inodes["top"], "user.take"))
			f.put(schema.XattrKey(f.inodes["top"], "user."+strings.Repeat("n", 1000)), &schema.Xattr{})
		},
	} {
		withFarm(t, 1, func(f *farm) {
			if report := f.endure(true, func() { plant(f) }); !slices.Equal(report.DamagedPaths, []string{"/top"}) {
				t.Errorf("%s: %q are listed", name, report.DamagedPaths)
			}
		})
	}
}

func TestAFileWhoseNameIsTooLongGetsOneThatCanBeUsed(t *testing.T) {
	withFarm(t, 1, func(f *farm) {
		d, long := damage{kind: check.BadRecord, adopted: "a/small"}, strings.Repeat("n", 1000)
		remount := f.unmount()
		f.remove(f.entryKey("a/small"))
		f.put(f.entryKey("a/"+long), &schema.Entry{Inode: f.inodes["a/small"], Type: syscall.S_IFREG})
		edit(f, f.inodeKey("a/small"), func(i *schema.Inode) { i.Links[0].Name = long })
		f.expectFound(d)
		f.expectRepaired(d, false)
		remount()
		f.expectFates(d)
	})
}
