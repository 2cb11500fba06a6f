package check_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/acl"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/lab/sim"
	"github.com/paddockfs/paddock/internal/meta/check"
)

// A damage is something to plant, what it must be found as, and what becomes of the one path that it may cost.
// Every other file must keep its path and its bytes.
type damage struct {
	name  string
	kind  check.Kind
	plant func(*farm)
	// adopted ends up under lost+found with its bytes, lost is reported and fails to read, and gone is gone.
	adopted, lost, gone string
}

var garbage = []byte("garbage")

const nobody = paddock.Inode(1<<48 + 999_999)

var damages = []damage{
	{name: "entry for an inode that never was", kind: check.DanglingEntry, plant: func(f *farm) {
		f.put(schema.EntryKey(f.inodes["a"], "ghost"), &schema.Entry{Inode: nobody, Type: syscall.S_IFREG})
	}},
	{name: "entry for a partition that never was", kind: check.DanglingEntry, plant: func(f *farm) {
		f.put(schema.EntryKey(f.inodes["a"], "ghost"), &schema.Entry{Inode: paddock.MakeInode(900, 5), Type: syscall.S_IFDIR})
	}},
	{name: "entry for the root", kind: check.DanglingEntry, plant: func(f *farm) {
		f.put(schema.EntryKey(f.inodes["a"], "up"), &schema.Entry{Inode: paddock.Root, Type: syscall.S_IFDIR})
	}},
	{name: "entry inside a file", kind: check.DanglingEntry, plant: func(f *farm) {
		f.put(schema.EntryKey(f.inodes["top"], "inside"), &schema.Entry{Inode: f.inodes["a/small"], Type: syscall.S_IFREG})
		edit(f, f.inodeKey("a/small"), func(i *schema.Inode) { i.Links = append(i.Links, schema.Link{Dir: f.inodes["top"], Name: "inside"}) })
	}},
	{name: "file with nothing left but its entry", kind: check.DanglingEntry, gone: "a/small", plant: func(f *farm) {
		f.remove(f.extent("a/small").Key, f.inodeKey("a/small"))
	}},
	{name: "entry that does not decode", kind: check.WrongEntry, plant: func(f *farm) { f.putBytes(f.entryKey("a/b"), garbage) }},
	{name: "entry that names another file", kind: check.WrongEntry, plant: func(f *farm) {
		edit(f, f.entryKey("a/small"), func(e *schema.Entry) { e.Inode = f.inodes["top"] })
	}},
	{name: "entry of the wrong type", kind: check.WrongEntry, plant: func(f *farm) {
		edit(f, f.entryKey("a/b"), func(e *schema.Entry) { e.Type = syscall.S_IFREG })
	}},
	{name: "file without its entry", kind: check.Unreachable, adopted: "a/small", plant: func(f *farm) { f.remove(f.entryKey("a/small")) }},
	{name: "directory without its entry", kind: check.Unreachable, adopted: "a/b", plant: func(f *farm) { f.remove(f.entryKey("a/b")) }},
	{name: "file with no name that was never listed", kind: check.Unreachable, adopted: "top", plant: func(f *farm) {
		f.remove(f.entryKey("top"))
		edit(f, f.inodeKey("top"), func(i *schema.Inode) { i.Links = nil })
	}},
	{name: "half-freed file that fell off the list", kind: check.Unreachable, gone: "top", plant: func(f *farm) {
		edit(f, f.inodeKey("top"), func(i *schema.Inode) { i.Links, i.Freeing = nil, true })
	}},
	{name: "detached cycle whose counts are right", kind: check.DetachedCycle, adopted: "a/b", plant: func(f *farm) {
		f.remove(f.entryKey("a/b"))
		f.add(schema.SubdirectoriesKey(f.inodes["a"]), -1)
		f.put(schema.EntryKey(f.inodes["a/b/c"], "b"), &schema.Entry{Inode: f.inodes["a/b"], Type: syscall.S_IFDIR})
		f.add(schema.SubdirectoriesKey(f.inodes["a/b/c"]), 1)
		edit(f, f.inodeKey("a/b"), func(i *schema.Inode) { i.Links[0].Dir = f.inodes["a/b/c"] })
	}},
	{name: "link count too low", kind: check.MissingLink, plant: func(f *farm) {
		edit(f, f.inodeKey("d/linked"), func(i *schema.Inode) { i.Links = i.Links[:1] })
	}},
	{name: "link count too high", kind: check.StrayLink, plant: func(f *farm) {
		edit(f, f.inodeKey("top"), func(i *schema.Inode) { i.Links = append(i.Links, i.Links[0], f.link("d/phantom")) })
	}},
	{name: "wrong parent", kind: check.MissingLink, plant: func(f *farm) {
		edit(f, f.inodeKey("a/b"), func(i *schema.Inode) { i.Links[0].Dir = f.inodes["d"] })
	}},
	{name: "directory with two names", kind: check.StrayLink, plant: func(f *farm) {
		f.put(f.entryKey("d/again"), &schema.Entry{Inode: f.inodes["a/b"], Type: syscall.S_IFDIR})
		edit(f, f.inodeKey("a/b"), func(i *schema.Inode) { i.Links = append(i.Links, f.link("d/again")) })
	}},
	{name: "wrong count of subdirectories", kind: check.WrongCount, plant: func(f *farm) { f.add(schema.SubdirectoriesKey(f.inodes["d"]), 3) }},
	{name: "wrong count of attributes", kind: check.WrongCount, plant: func(f *farm) {
		edit(f, f.inodeKey("top"), func(i *schema.Inode) { i.Xattrs = 0 })
	}},
	{name: "ACL that makes no sense", kind: check.BadRecord, plant: func(f *farm) {
		edit(f, f.inodeKey("top"), func(i *schema.Inode) { i.ACL = string(garbage) })
	}},
	{name: "default ACL that makes no sense", kind: check.BadRecord, plant: func(f *farm) {
		edit(f, f.inodeKey("d"), func(i *schema.Inode) { i.DefaultACL = string(garbage) })
	}},
	{name: "default ACL of a file", kind: check.BadRecord, plant: func(f *farm) {
		edit(f, f.inodeKey("top"), func(i *schema.Inode) {
			i.DefaultACL = acl.Encode(acl.Entry{Tag: acl.Owner}, acl.Entry{Tag: acl.OwningGroup}, acl.Entry{Tag: acl.Other})
		})
	}},
	{name: "attribute under another name", kind: check.BadRecord, plant: func(f *farm) {
		f.put(schema.XattrKey(f.inodes["top"], "user.take"), schema.NewXattr("user.tape", []byte("3")))
	}},
	{name: "directory's time that fails its checksum", kind: check.BadRecord, plant: func(f *farm) {
		f.putBytes(schema.ChangeTimeKey(f.inodes["d"]), append(kv.CounterValue(1)[:8], kv.CounterValue(2)[8:]...))
	}},
	{name: "file without its inode", kind: check.MissingInode, plant: func(f *farm) { f.remove(f.inodeKey("a/b/large")) }},
	{name: "directory whose inode does not decode", kind: check.MissingInode, plant: func(f *farm) { f.putBytes(f.inodeKey("a"), garbage) }},
	{name: "no root", kind: check.MissingInode, plant: func(f *farm) { f.remove(f.inodeKey("")) }},
	{name: "attribute of no inode", kind: check.MissingInode, plant: func(f *farm) { f.put(schema.XattrKey(nobody, "user.x"), schema.NewXattr("user.x", nil)) }},
	{name: "directory that says it is a file", kind: check.WrongType, plant: func(f *farm) {
		edit(f, f.inodeKey("d"), func(i *schema.Inode) { i.Mode = syscall.S_IFREG | 0o755 })
	}},
	{name: "key that is cut short", kind: check.BadRecord, plant: func(f *farm) { f.putBytes(f.extent("top").Key[:7], garbage) }},
	{name: "attribute that does not decode", kind: check.BadRecord, plant: func(f *farm) {
		f.putBytes(schema.XattrKey(f.inodes["top"], "user.take"), garbage)
	}},
	{name: "extent that does not decode", kind: check.BadRecord, plant: func(f *farm) { f.putBytes(f.extent("a/b/large").Key, garbage) }},
	{name: "extent that is missing", kind: check.MissingExtent, plant: func(f *farm) { f.remove(f.extent("a/small").Key) }},
	{name: "half of a piece that is missing", kind: check.MissingExtent, plant: func(f *farm) { f.remove(f.extent("d/patched").Key) }},
	{name: "extent that is missing, and its data", kind: check.MissingExtent, lost: "a/small", plant: func(f *farm) {
		f.discard("a/small", f.copies("a/small")...)
		f.remove(f.extent("a/small").Key)
	}},
	{name: "extent that is in neither map", kind: check.WrongAllocation, lost: "a/b/large", plant: func(f *farm) {
		f.remove(f.ownerKey("a/b/large"), f.extent("a/b/large").Key)
	}},
	{name: "wrong allocation", kind: check.WrongAllocation, plant: func(f *farm) {
		edit(f, f.inodeKey("a/small"), func(i *schema.Inode) { i.Allocated++ })
	}},
	{name: "extent beyond the size", kind: check.MisplacedExtent, plant: func(f *farm) {
		edit(f, f.inodeKey("a/small"), func(i *schema.Inode) { i.Size = 5 })
	}},
	{name: "extents that overlap", kind: check.MisplacedExtent, plant: func(f *farm) {
		f.put(schema.ExtentKey(f.inodes["a/small"], 100), &schema.Extent{Length: 100, Piece: f.piece("a/small")})
	}},
	{name: "piece missing from the reverse map", kind: check.WrongOwner, plant: func(f *farm) { f.remove(f.ownerKey("a/small")) }},
	{name: "reverse map that does not decode", kind: check.WrongOwner, plant: func(f *farm) { f.putBytes(f.ownerKey("a/small"), garbage) }},
	{name: "reverse map that names another file", kind: check.WrongOwner, plant: func(f *farm) {
		edit(f, f.ownerKey("a/small"), func(o *schema.Owner) { o.Inode = f.inodes["a/sibling"] })
	}},
	{name: "reverse map with the wrong count", kind: check.WrongOwner, plant: func(f *farm) {
		edit(f, f.ownerKey("d/patched"), func(o *schema.Owner) { o.Live = 1 })
	}},
	{name: "reverse map for no extent", kind: check.StrayOwner, plant: func(f *farm) {
		f.put(schema.OwnerKey(1, f.piece("top").Arena, 200<<20), &schema.Owner{Inode: nobody, Length: 5, Live: 5})
	}},
	{name: "one piece in two files of a partition", kind: check.DoubleOwned, plant: func(f *farm) { f.sharePiece("a/sibling", "a/small") }},
	{name: "pieces that overlap across partitions", kind: check.DoubleOwned, plant: func(f *farm) {
		part := f.piece("a/small")
		part.Offset, part.Length, part.Sums = part.Offset+1000, 700, schema.Sums(f.files["a/small"][1000:1700])
		f.remove(f.ownerKey("a/b/c/deep"))
		edit(f, f.extent("a/b/c/deep").Key, func(e *schema.Extent) { e.Piece = part })
		f.put(f.ownerKey("a/b/c/deep"), &schema.Owner{Inode: f.inodes["a/b/c/deep"], Length: 700, Live: 700})
		f.files["a/b/c/deep"] = f.files["a/small"][1000:1700]
	}},
	{name: "piece laid over another's bytes", kind: check.DoubleOwned, lost: "top", plant: func(f *farm) {
		f.movePiece("top", f.piece("a/small").Arena, f.piece("a/small").Offset+10)
	}},
	{name: "extent outside its arena", kind: check.LostData, lost: "top", plant: func(f *farm) {
		f.movePiece("top", f.piece("top").Arena, 2*block.ArenaBytes)
	}},
	{name: "extent in a freed arena", kind: check.LostData, lost: "top", plant: func(f *farm) { f.movePiece("top", 777, 0) }},
	{name: "piece that is both owned and dead", kind: check.WronglyCondemned, plant: func(f *farm) {
		piece := f.piece("top")
		f.put(schema.DeadKey(f.inodes["top"].Partition(), piece.Arena, piece.Offset), &schema.Dead{Length: piece.Length})
	}},
	{name: "arena without its record", kind: check.UnrecordedArena, plant: func(f *farm) { f.remove(schema.ArenaKey(f.piece("top").Arena)) }},
	{name: "arena whose record does not decode", kind: check.BadRecord, plant: func(f *farm) { f.putBytes(schema.ArenaKey(f.piece("top").Arena), garbage) }},
	{name: "copy that its server's index lacks", kind: check.WrongIndex, plant: func(f *farm) {
		f.remove(schema.PlacementKey(f.copies("top")[0].Name, f.piece("top").Arena))
	}},
	{name: "index row of no copy", kind: check.WrongIndex, plant: func(f *farm) { f.putBytes(schema.PlacementKey("block1", 500), kv.CounterValue(1)) }},
	{name: "arena that only a block server knows", kind: check.StrayArena, plant: func(f *farm) {
		boot := call(f, f.Blocks[0], block.Describe, nothing).Boot
		call(f, f.Blocks[0], block.Open, &block.OpenRequest{Boot: boot, Arena: 777, Token: 777, Holder: "admin"})
		call(f, f.Blocks[0], block.Write, &block.WriteRequest{Arena: 777, Token: 777, Data: garbage, Sums: schema.Sums(garbage)})
	}},
	{name: "leaked space", kind: check.LeakedSpace, gone: "a/small", plant: func(f *farm) { f.vanish("a/small") }},
	{name: "missing copy of an arena", kind: check.BadCopy, plant: func(f *farm) {
		call(f, f.copies("top")[0], block.Drop, &block.DropRequest{Arena: f.piece("top").Arena})
	}},
	{name: "copy on which a live piece is dead", kind: check.BadCopy, plant: func(f *farm) { f.discard("a/small", f.copies("a/small")[0]) }},
	{name: "rotten copy", kind: check.BadCopy, plant: func(f *farm) { f.rot("a/small", f.copies("a/small")[1]) }},
	{name: "all copies rotten", kind: check.LostData, lost: "a/small", plant: func(f *farm) { f.rot("a/small", f.copies("a/small")...) }},
	{name: "all copies missing", kind: check.LostData, lost: "a/b/large", plant: func(f *farm) { f.discard("a/b/large", f.copies("a/b/large")...) }},
	{name: "fence missing from a partition", kind: check.UnfinishedFence, plant: func(f *farm) { f.remove(schema.StandingKey(2, 1)) }},
	{name: "intent that outlasts its fence", kind: check.UnfinishedFence, plant: func(f *farm) { f.add(schema.IntentKey(1, f.inodes["a/small"]), 1) }},
	{name: "arena that is never taken back", kind: check.UnfinishedFence, plant: func(f *farm) {
		edit(f, schema.ArenaKey(f.piece("top").Arena), func(a *schema.Arena) { a.Owner = 1 })
	}},
	{name: "seal below published bytes", kind: check.UnfinishedFence, plant: func(f *farm) {
		edit(f, schema.ArenaKey(f.piece("top").Arena), func(a *schema.Arena) { a.Sealed = 0 })
	}},
	{name: "prepared transaction that does not decode", kind: check.UnfinishedTransaction, plant: func(f *farm) {
		f.leaveTransaction(prepared, 1, 2, garbage)
	}},
	{name: "prepared transaction that no partition can decide", kind: check.UnfinishedTransaction, plant: func(f *farm) {
		f.leaveTransaction(prepared, f.inodes["a"].Partition(), 900, removalOf(f.entryKey("a/small")))
	}},
	{name: "decision that does not decode", kind: check.UnfinishedTransaction, plant: func(f *farm) {
		f.leaveTransaction(decided, paddock.Control, paddock.Control, garbage)
	}},
	{name: "decision that no partition can hear", kind: check.UnfinishedTransaction, plant: func(f *farm) {
		f.leaveTransaction(decided, 1, 1, decisionFor(900))
	}},
	{name: "wrong count of inodes", kind: check.WrongAccount, plant: func(f *farm) { f.add(schema.InodeCount.Key(1), 7) }},
	{name: "wrong count of bytes", kind: check.WrongAccount, plant: func(f *farm) { f.add(schema.OwnedBytes.Key(0), -7) }},
	{name: "inode numbers about to be used again", kind: check.WrongAccount, plant: func(f *farm) {
		f.remove(schema.LastSerial.Key(f.inodes["a"].Partition()))
	}},
	{name: "tokens about to be used again", kind: check.WrongAccount, plant: func(f *farm) { f.remove(schema.LastToken.Key(paddock.Control)) }},
	{name: "epochs about to be used again", kind: check.WrongAccount, plant: func(f *farm) {
		f.put(schema.StandingKey(1, 50), &schema.Standing{Fenced: true})
	}},
}

// movePiece says, in both maps, that the file's bytes are somewhere else.
func (f *farm) movePiece(name string, arena paddock.ArenaID, offset uint64) {
	owner := get[schema.Owner](f, f.ownerKey(name))
	f.remove(f.ownerKey(name))
	edit(f, f.extent(name).Key, func(e *schema.Extent) { e.Piece.Arena, e.Piece.Offset = arena, offset })
	f.put(f.ownerKey(name), owner)
}

// Each damage is shown to the scrubber first, which must find it too and make nothing worse.
// If the scrubber mends any of it, it is planted again for fsck alone.
func TestEachKindOfDamageIsFoundAndRepaired(t *testing.T) {
	for _, d := range damages {
		t.Run(d.name, func(t *testing.T) {
			for _, scrubFirst := range []bool{true, false} {
				mended := false
				withFarm(t, 1, func(f *farm) {
					remount := f.unmount()
					d.plant(f)
					f.expectFound(d)
					mended = scrubFirst && f.expectScrubbed(d)
					f.expectRepaired(d, mended)
					remount()
					f.expectFates(d)
				})
				if !mended {
					break
				}
			}
		})
	}
}

func (f *farm) expectFound(d damage) {
	f.Helper()
	before := f.rows(fileTables...)
	if found := f.fsck(check.Options{VerifyData: true}); found.Kinds[d.kind] == 0 || found.Remaining == 0 {
		f.Fatalf("fsck found no %s, but:%s", d.kind, findingsOf(found))
	}
	if !reflect.DeepEqual(before, f.rows(fileTables...)) {
		f.Fatal("a check without repair changed something")
	}
}

func (f *farm) expectScrubbed(d damage) (mended bool) {
	f.Helper()
	found := f.scrubOnce()
	if found.Kinds[d.kind] == 0 {
		f.Fatalf("the scrubber found no %s, but:%s", d.kind, findingsOf(found))
	}
	if found.Remaining == 0 {
		f.expectClean()
	}
	return found.Remaining < found.Problems
}

func (f *farm) expectRepaired(d damage, mendedAlready bool) {
	f.Helper()
	repaired := f.fsck(check.Options{VerifyData: true, Repair: true})
	if repaired.Remaining > 0 || repaired.Kinds[d.kind] == 0 && !mendedAlready {
		f.Fatalf("%d problems remain of:%s", repaired.Remaining, findingsOf(repaired))
	}
	if d.lost != "" && !slices.Equal(repaired.DamagedPaths, []string{"/" + d.lost}) {
		f.Errorf("the damaged files are %q, not %s", repaired.DamagedPaths, d.lost)
	}
	f.expectClean()
}

func (f *farm) expectFates(d damage) {
	f.Helper()
	f.expectUnchanged(d.adopted, d.lost, d.gone)
	paths := f.pathsNow()
	for name, want := range f.files {
		switch now, reachable := paths[f.inodes[name]]; {
		case name == d.gone && reachable:
			f.Errorf("%s is still at %s", name, now)
		case name == d.lost:
			if got, err := f.mount.ReadFile(name); paddock.Errno(err) != syscall.EIO {
				f.Errorf("%s is lost, but reading it gives %d bytes and error %v", name, len(got), err)
			}
		case name == d.adopted || strings.HasPrefix(name, d.adopted+"/"):
			if got, err := f.mount.ReadFile(now); !strings.HasPrefix(now, "lost+found/") || err != nil || !bytes.Equal(got, want) {
				f.Errorf("%s is at %q, with %d bytes and error %v", name, now, len(got), err)
			}
		}
	}
	// Whatever a repair leaves behind must be as easy to be rid of as any other file.
	f.Must(f.mount.RemoveAll("."))
	f.AwaitEmptyDisks()
}

// Some damage cannot be told from the truth, such as a mode that is other than it was. But none may
// be left that fsck can see, and a file may fail or move only if a row of it, or of its path, was hit.
func TestRandomDamageIsRepairedAndSparesOtherFiles(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			withFarm(t, seed, func(f *farm) {
				remount := f.unmount()
				victims := f.strikeAtRandom(rand.New(rand.NewPCG(seed, 0)))
				if repaired := f.fsck(check.Options{VerifyData: true, Repair: true}); repaired.Remaining > 0 {
					t.Fatalf("%d problems remain of:%s", repaired.Remaining, findingsOf(repaired))
				}
				f.expectClean()
				remount()
				f.expectSpared(victims)
			})
		})
	}
}

// strikeAtRandom deletes, garbles, or changes one byte of, a few rows. It returns the inodes that they were about.
func (f *farm) strikeAtRandom(random *rand.Rand) (victims map[paddock.Inode]bool) {
	victims = map[paddock.Inode]bool{}
	rows := f.rows(fileTables...)
	for range 1 + random.IntN(5) {
		row := rows[random.IntN(len(rows))]
		var entry schema.Entry
		var owner schema.Owner
		switch table := schema.TableOf(row.Key); {
		case table == schema.Entries && schema.Decode(row.Value, &entry) == nil:
			victims[entry.Inode] = true
		case table == schema.Owners && schema.Decode(row.Value, &owner) == nil:
			victims[owner.Inode] = true
		default:
			victims[schema.Number[paddock.Inode](row.Key, 0)] = true
		}
		value := bytes.Clone(row.Value)
		switch value[random.IntN(len(value))] ^= 1 << random.IntN(8); random.IntN(4) {
		case 0:
			f.remove(row.Key)
		case 1:
			f.putBytes(row.Key, garbage)
		default:
			f.putBytes(row.Key, value)
		}
		f.Logf("struck %q", row.Key)
	}
	return victims
}

func (f *farm) expectSpared(victims map[paddock.Inode]bool) {
	f.Helper()
	var hit []string
	for name, inode := range f.inodes {
		if victims[inode] {
			hit = append(hit, name)
		}
	}
	f.expectUnchanged(hit...)
	paths := f.pathsNow()
	for name, want := range f.files {
		if inode := f.inodes[name]; !victims[inode] {
			if got, err := f.mount.ReadFile(paths[inode]); err != nil || !bytes.Equal(got, want) {
				f.Errorf("%s, now at %q, has changed: %d bytes and error %v", name, paths[inode], len(got), err)
			}
		}
	}
}

func TestRepairCanBeKilledAfterAnyStep(t *testing.T) {
	for finished, steps := false, 1; !finished && !t.Failed(); steps++ {
		withFarm(t, 1, func(f *farm) {
			remount := f.unmount()
			f.sharePiece("a/sibling", "a/small")
			f.putBytes(f.extent("a/b/large").Key, garbage)
			f.remove(f.inodeKey("d"), f.entryKey("a/b/c"), f.ownerKey("top"))
			var listed []string
			listed, finished = f.repairUntil(steps)
			again := f.fsck(check.Options{Repair: true})
			if listed = append(listed, again.DamagedPaths...); again.Remaining > 0 || !slices.Equal(listed, []string{"/a/sibling"}) {
				t.Fatalf("killed after %d steps, %q are listed, and the next repair leaves %d of:%s", steps, listed, again.Remaining, findingsOf(again))
			}
			f.expectClean()
			remount()
			f.expectFates(damage{adopted: "a/b/c"})
		})
	}
}

// repairUntil kills a checker when a server has made the given number of its repairs and writes, and before it hears of the last.
func (f *farm) repairUntil(steps int) (listed []string, finished bool) {
	node := f.Net.Node("doomed", paddock.RoleAdmin)
	router, pool := f.connect(node)
	defer pool.Close()
	ctx, cancel := context.WithCancel(f.Context())
	defer cancel()
	taken := make(chan struct{}, 1000)
	defer f.Watch(func(a sim.Answer) {
		if a.Caller == "doomed" && (a.Method == "check.Mend" || a.Method == "block.Write") {
			if taken <- (struct{}{}); len(taken) == steps {
				node.Kill()
				cancel()
			}
		}
	})()
	report, err := check.Fsck(ctx, router, pool, check.Options{Repair: true})
	if err != nil {
		return nil, false
	}
	return report.DamagedPaths, true
}

func TestLossesInSeveralPartitionsAreNotTakenForOneAnother(t *testing.T) {
	withFarm(t, 1, func(f *farm) {
		f.unmount()
		for _, name := range []string{"a/b/large", "d/linked", "a/b/c/deep"} {
			f.remove(f.ownerKey(name), f.extent(name).Key)
		}
		if report := f.fsck(check.Options{Repair: true}); report.DamagedFiles != 3 || report.DoubleOwnedExtents > 0 || report.Remaining > 0 {
			t.Fatalf("%d files are damaged, after:%s", report.DamagedFiles, findingsOf(report))
		}
	})
}

func TestAStaleFindingRepairsNothing(t *testing.T) {
	withFarm(t, 1, func(f *farm) {
		remount := f.unmount()
		key := f.entryKey("a/small")
		entry := get[schema.Entry](f, key)
		f.remove(key)
		report := f.fsck(check.Options{Repair: true, Found: func(*check.Finding) {
			f.Tamper(key.Partition(), func(tx kv.Tx) { schema.Put(tx, key, entry) })
		}})
		if report.Kinds[check.Unreachable] != 1 {
			t.Fatalf("found:%s", findingsOf(report))
		}
		remount()
		f.expectUnchanged()
		if _, err := f.mount.Stat("lost+found"); err == nil {
			t.Fatal("the file was adopted although it had its name back")
		}
	})
}
