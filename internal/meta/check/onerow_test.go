package check_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/meta/check"
)

// withMoreFiles adds what makes a wrong row hard to see: files of one size in two partitions,
// a hole at the end, and a lone extent with only part of its piece.
func withMoreFiles(t *testing.T, seed uint64, test func(*farm)) {
	withFarm(t, seed, func(f *farm) {
		f.write("d/twin", 0, 3000)
		f.write("d/hollow", 0, 500)
		f.write("d/cut", 0, 800)
		f.walk("", paddock.Root, func(name string, attr api.Attr) { f.inodes[name] = attr.Inode })
		for name, size := range map[string]int{"d/hollow": 6000, "d/cut": 300} {
			_, err := f.mount.Client().SetAttr(f.Context(), root, api.SetAttrRequest{Inode: f.inodes[name], Set: api.SetSize, Size: uint64(size)})
			f.Must(err)
			f.files[name] = append(f.files[name], make([]byte, size)...)[:size]
		}
		test(f)
	})
}

// endure plants damage, lets everything that runs by itself have its way, and repairs.
// Each file must then be right or listed, and each piece must still be somewhere.
func (f *farm) endure(scrub bool, plant func()) *check.Report {
	f.Helper()
	remount := f.unmount()
	pieces := f.storedPieces()
	plant()
	f.Metas[0].Kill()()
	for _, server := range f.Blocks {
		server.Kill()()
	}
	for _, piece := range pieces {
		f.add(schema.SweepKey(piece.Arena), 1)
	}
	time.Sleep(5 * time.Second)
	if scrub {
		f.scrubOnce()
	}
	report := f.fsck(check.Options{VerifyData: true, Repair: true})
	if report.Remaining > 0 {
		f.Fatalf("%d problems remain of:%s", report.Remaining, findingsOf(report))
	}
	f.expectClean()
	remount()
	f.expectRightOrListed(report, pieces)
	return report
}

type storedPiece struct {
	schema.Piece
	data []byte
}

func (f *farm) storedPieces() (pieces []storedPiece) {
	for _, row := range f.rows(schema.Extents) {
		piece := schema.Decoded[schema.Extent](row.Value).Piece
		pieces = append(pieces, storedPiece{piece, f.stored(piece)})
	}
	return pieces
}

// stored returns nil if no block server has the piece.
func (f *farm) stored(piece schema.Piece) []byte {
	for _, server := range f.Blocks {
		reply, err := block.Read.Call(f.Context(), f.pool.To(server.Name), &block.ReadRequest{Arena: piece.Arena, Offset: piece.Offset, Length: piece.Length})
		if err == nil {
			return reply.Data
		}
	}
	return nil
}

func (f *farm) expectRightOrListed(report *check.Report, pieces []storedPiece) {
	f.Helper()
	paths := f.pathsNow()
	for name, want := range f.files {
		inode := f.inodes[name]
		listed := slices.ContainsFunc(report.DamagedPaths, func(path string) bool {
			return f.inodes[path[1:]] == inode || path[1:] == paths[inode]
		})
		if got, err := f.mount.ReadFile(paths[inode]); !listed && (err != nil || !bytes.Equal(got, want)) {
			f.Errorf("%s, now at %q, has changed (%d bytes, error %v), and only %q are listed after:%s",
				name, paths[inode], len(got), err, report.DamagedPaths, findingsOf(report))
		}
	}
	now := f.storedPieces()
	for _, piece := range pieces {
		moved := slices.ContainsFunc(now, func(other storedPiece) bool { return bytes.Equal(other.data, piece.data) })
		if !moved && !bytes.Equal(f.stored(piece.Piece), piece.data) {
			f.Errorf("the %d bytes at %d in arena %d are gone, after:%s", piece.Length, piece.Offset, piece.Arena, findingsOf(report))
		}
	}
}

func TestRepairRestoresAFileFromWhatItsOtherRowsSay(t *testing.T) {
	overwrite := func(name, with string) func(*farm) {
		return func(f *farm) { f.put(f.extent(name).Key, f.extent(with).Record) }
	}
	change := func(name string, how func(*schema.Extent)) func(*farm) {
		return func(f *farm) { edit(f, f.extent(name).Key, how) }
	}
	for name, c := range map[string]struct {
		plant  func(*farm)
		listed []string
	}{
		"a sibling's extent":          {overwrite("a/small", "a/sibling"), []string{"/a/small"}},
		"another partition's extent":  {overwrite("a/small", "d/twin"), []string{"/a/small"}},
		"a bit of an offset":          {change("a/small", func(e *schema.Extent) { e.Piece.Offset ^= 1 << 14 }), nil},
		"an offset beyond the arena":  {change("a/small", func(e *schema.Extent) { e.Piece.Offset ^= 1 << 40 }), nil},
		"a bit of an arena":           {change("d/patched", func(e *schema.Extent) { e.Piece.Arena ^= 64 }), nil},
		"a bit of the piece's length": {change("d/cut", func(e *schema.Extent) { e.Piece.Length ^= 1024 }), nil},
		"a bit of a checksum":         {change("d/patched", func(e *schema.Extent) { e.Piece.Sums[0] ^= 1 }), nil},
		"a bit of a size": {func(f *farm) {
			edit(f, f.inodeKey("top"), func(i *schema.Inode) { i.Size ^= 64 })
		}, []string{"/top"}},
		"an extent on a symbolic link": {func(f *farm) {
			f.put(schema.ExtentKey(f.inodes["symlink"], 10), f.extent("top").Record)
		}, nil},
	} {
		for _, scrub := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " scrub=", scrub), func(t *testing.T) {
				withMoreFiles(t, 1, func(f *farm) {
					if report := f.endure(scrub, func() { c.plant(f) }); !slices.Equal(report.DamagedPaths, c.listed) {
						t.Errorf("%q are listed, not %q", report.DamagedPaths, c.listed)
					}
					f.expectUnchanged()
					if link, err := f.mount.Client().Lookup(f.Context(), root, paddock.Root, "symlink"); err != nil || link.Mode&syscall.S_IFMT != syscall.S_IFLNK {
						t.Errorf("the link has mode %#o, and error %v", link.Mode, err)
					}
				})
			})
		}
	}
}

func TestAFileWhoseSizeIsForgottenIsListedByItsPath(t *testing.T) {
	withMoreFiles(t, 1, func(f *farm) {
		report := f.endure(false, func() { f.putBytes(f.inodeKey("d/hollow"), garbage) })
		if !slices.Equal(report.DamagedPaths, []string{"/d/hollow"}) {
			t.Errorf("%q are listed", report.DamagedPaths)
		}
	})
}

func TestBytesThatOnlyTheReverseMapKnowsAreSetAside(t *testing.T) {
	withMoreFiles(t, 1, func(f *farm) {
		f.endure(true, func() { f.remove(f.extent("a/small").Key, f.inodeKey("a/small")) })
		f.expectSetAside("a/small")
	})
}

func TestOneRowOfAnyKindLeavesEachFileRightOrListed(t *testing.T) {
	// The tables that say where a file's bytes are come up twice as often.
	tables := slices.Concat(fileTables, ledgerTables, []schema.Table{schema.Inodes, schema.Extents, schema.Owners, schema.Arenas})
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			withMoreFiles(t, seed, func(f *farm) {
				random := rand.New(rand.NewPCG(seed, 1))
				f.endure(random.IntN(2) == 0, func() { f.strikeOne(random, tables[seed%uint64(len(tables))]) })
			})
		})
	}
}

// strikeOne removes or garbles a row of the table, flips a bit of it, overwrites it with another, or copies it to a stray key.
func (f *farm) strikeOne(random *rand.Rand, table schema.Table) {
	rows := f.rows(table)
	if table == schema.DeadPieces {
		owners := f.rows(schema.Owners)
		k := owners[random.IntN(len(owners))].Key
		k = schema.DeadKey(paddock.Partition(random.IntN(f.Shape.Partitions)), schema.Number[paddock.ArenaID](k, 0), schema.Number[uint64](k, 1)+random.Uint64N(2))
		f.put(k, &schema.Dead{Length: 1 + random.Uint32N(20_000)})
		return
	}
	if len(rows) == 0 {
		rows = f.rows(schema.Extents)
	}
	row := rows[random.IntN(len(rows))]
	flipped := func(b []byte, from int) []byte {
		b = bytes.Clone(b)
		b[from+random.IntN(len(b)-from)] ^= 1 << random.IntN(8)
		return b
	}
	k, value := row.Key, flipped(row.Value, 0)
	switch random.IntN(8) {
	case 0:
		value = nil
	case 1:
		value = garbage
	case 2, 3:
		value = rows[random.IntN(len(rows))].Value
	case 4:
		if table == schema.BlockServers {
			break // fsck would rightly wait for a server of that name
		}
		k, value = kv.Key(flipped([]byte(k), max(3, len(k)-10))), row.Value
	}
	f.Logf("%q was %q; %q is now %q", row.Key, row.Value, k, value)
	if value == nil {
		f.remove(k)
	} else {
		f.putBytes(k, value)
	}
}
