package namespace

import (
	"math"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// A file is one file of a tree. Its pieces have no bytes: what a file offset
// holds is known by the arena offset that it maps to, and a hole holds 0.
type file struct {
	*tree
	id     paddock.Inode
	tail   uint64 // of the arena
	pieces int
}

func newFile(t *testing.T) *file {
	tr := newTree(t, "d/", "d/f")
	f := &file{tree: tr, id: tr.resolve("d/f"), tail: 1}
	f.keepRoom(schema.MaxNumber)
	return f
}

func (f *file) store(start uint64, length int) api.Write {
	piece := schema.Piece{Arena: 1, Offset: f.tail, Length: uint32(length), Sums: make([]uint32, schema.SumCount(length))}
	f.tail, f.pieces = piece.End(), f.pieces+1
	return api.Write{Start: start, Token: 1, Piece: piece}
}

func (f *file) publish(writes ...api.Write) error {
	return try(f.tree, (*Call).Publish, api.PublishRequest{Inode: f.id, Writes: writes})
}

func (f *file) extents() (all []schema.Extent, attr api.Attr) {
	for from := uint64(0); ; {
		reply := do(f.tree, (*Call).Extents, api.ExtentsRequest{Inode: f.id, From: from})
		if all, from = append(all, reply.Extents...), reply.Through; from >= reply.Attr.Size {
			return all, reply.Attr
		}
	}
}

// read returns what the file holds, and checks that the reverse map and the counts agree with it.
func (f *file) read() []uint64 {
	f.Helper()
	extents, attr := f.extents()
	held, live, allocated := make([]uint64, attr.Size), map[uint64]uint32{}, uint64(0)
	for _, e := range extents {
		for i := range uint64(e.Length) {
			held[e.Start+i] += e.Piece.Offset + uint64(e.Skip) + i
		}
	}
	var record *schema.Inode
	f.update(func(tx kv.Tx) { record = schema.Get[schema.Inode](tx, schema.InodeKey(f.id)) })
	if record.Cut != nil { // the counts include what it hides
		if want := min(record.Allocated, attr.Size); attr.Allocated != want {
			f.Fatalf("%d bytes are reported as allocated, want %d", attr.Allocated, want)
		}
		extents, attr.Allocated = nil, record.Allocated
		for _, pair := range f.table(schema.Extents) {
			extents = append(extents, *schema.Decoded[schema.Extent](pair.Value))
		}
	}
	for _, e := range extents {
		live[e.Piece.Offset] += e.Length
		allocated += uint64(e.Length)
	}
	owners, owned := f.table(schema.Owners), int64(0)
	for _, pair := range owners {
		var owner schema.Owner
		f.must(schema.Decode(pair.Value, &owner))
		if want := live[schema.Number[uint64](pair.Key, 1)]; owner.Live != want {
			f.Fatalf("%+v, but its extents add up to %d", owner, want)
		}
		owned += int64(owner.Length)
	}
	var counted int64
	f.update(func(tx kv.Tx) { counted = schema.OwnedBytes.Read(tx, f.id.Partition()) })
	if dead := len(f.table(schema.DeadPieces)); len(owners) != len(live) || len(owners)+dead != f.pieces {
		f.Fatalf("%d pieces, %d in use, but %d owned and %d dead", f.pieces, len(live), len(owners), dead)
	}
	if attr.Allocated != allocated || counted != owned {
		f.Fatalf("counted %d allocated and %d owned, want %d and %d", attr.Allocated, counted, allocated, owned)
	}
	return held
}

func resized(model []uint64, size int) []uint64 {
	return append(model, make([]uint64, max(size-len(model), 0))...)[:size]
}

func TestAFileHoldsWhatWasLastPutAtEachOffset(t *testing.T) {
	f, random := newFile(t), rand.New(rand.NewPCG(1, 2))
	var model []uint64
	for step := range 400 {
		start, length := random.IntN(300), 1+random.IntN(60)
		switch random.IntN(8) {
		case 0:
			do(f.tree, (*Call).SetAttr, api.SetAttrRequest{Inode: f.id, Set: api.SetSize, Size: uint64(start)})
			model = resized(model, start)
		case 1:
			mode := uint32(unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_KEEP_SIZE)
			if random.IntN(2) == 0 {
				mode, model = unix.FALLOC_FL_ZERO_RANGE, resized(model, max(len(model), start+length))
			}
			do(f.tree, (*Call).Allocate, api.AllocateRequest{Inode: f.id, Mode: mode, Offset: uint64(start), Length: uint64(length)})
			clear(model[min(start, len(model)):min(start+length, len(model))])
		default:
			var writes []api.Write
			for range 1 + random.IntN(4) {
				start, length = random.IntN(300), 1+random.IntN(1+random.IntN(100))
				w := f.store(uint64(start), length)
				if w.Append = random.IntN(6) == 0; w.Append {
					start = len(model)
				}
				writes, model = append(writes, w), resized(model, max(len(model), start+length))
				for i := range length {
					model[start+i] = w.Piece.Offset + uint64(i)
				}
			}
			f.must(f.publish(writes...))
		}
		if got := f.read(); !slices.Equal(got, model) {
			t.Fatalf("after step %d the file holds\n%v, want\n%v", step, got, model)
		}
	}
}

func TestAFileOfManyExtentsShrinksFromItsEndInBoundedSteps(t *testing.T) {
	f := newFile(t)
	var writes []api.Write
	for i := range uint64(5 * extentsPerStep) {
		writes = append(writes, f.store(3*i, 2))
	}
	f.must(f.publish(writes...))
	whole := f.read()
	steps := 0
	_, err := runSteps(f.tree, (*Call).SetAttr, api.SetAttrRequest{Inode: f.id, Set: api.SetSize, Size: 4}, func(step *spy) {
		steps++
		if left := f.read(); len(step.written) > 4*extentsPerStep+2 || !slices.Equal(left, whole[:4]) {
			t.Fatalf("a step wrote %d keys and left %d bytes, which must be the first 4", len(step.written), len(left))
		}
	})
	if left := f.read(); err != nil || len(left) != 4 || steps < 4 {
		t.Errorf("%d bytes are left after %d steps, want 4: %v", len(left), steps, err)
	}
}

func TestALongCutTakesEffectOnceAndAtOnce(t *testing.T) {
	const size, from, to = 9 * extentsPerStep, 4, 9*extentsPerStep - 5 // both within an extent
	for name, cut := range map[string]struct {
		step  func(*Call, paddock.Inode) (*api.Attr, error)
		model func([]uint64) []uint64
	}{
		"truncation": {
			func(c *Call, id paddock.Inode) (*api.Attr, error) {
				return c.SetAttr(&api.SetAttrRequest{Inode: id, Set: api.SetSize, Size: from})
			},
			func(whole []uint64) []uint64 { return whole[:from] },
		},
		"punch": {
			func(c *Call, id paddock.Inode) (*api.Attr, error) {
				return c.Allocate(&api.AllocateRequest{Inode: id, Mode: unix.FALLOC_FL_ZERO_RANGE, Offset: from, Length: to - from})
			},
			func(whole []uint64) []uint64 { clear(whole[from:to]); return whole },
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFile(t)
			var writes []api.Write
			for start := uint64(0); start < size; start += 3 {
				writes = append(writes, f.store(start, 3))
			}
			f.must(f.publish(writes...))
			want := cut.model(f.read())
			_, err := runSteps(f.tree, func(c *Call, id *paddock.Inode) (*api.Attr, error) { return cut.step(c, *id) }, f.id, func(*spy) {
				if got := f.read(); !slices.Equal(got, want) {
					t.Fatalf("after the first step the file has %d bytes, and not the %d that were asked for", len(got), len(want))
				}
				w := f.store(size/2, 1)
				f.must(f.publish(w))
				want = resized(want, max(len(want), size/2+1))
				want[size/2] = w.Piece.Offset
			})
			if err != nil || !slices.Equal(f.read(), want) {
				t.Fatalf("a write between the steps was undone, or brought old bytes back: %v", err)
			}
		})
	}
}

func TestWritesOverTooManyExtentsAreRefusedWhole(t *testing.T) {
	const size = extentsPerPublication + api.MaxWrites
	f := newFile(t)
	var crumbs []api.Write
	for i := range uint64(size) {
		crumbs = append(crumbs, f.store(i, 1))
	}
	for writes := range slices.Chunk(crumbs, api.MaxWrites) {
		f.must(f.publish(writes...))
	}
	before := f.read()
	err := f.publish(f.store(0, 10), f.store(10, size-10))
	if f.pieces -= 2; err != api.ErrFragmented || !slices.Equal(f.read(), before) {
		t.Fatalf("the publication gave %v, and must have changed nothing", err)
	}
	f.must(f.publish(f.store(0, extentsPerPublication)))
}

func TestAConditionalPublicationDoesNotUndoAnother(t *testing.T) {
	f := newFile(t)
	f.must(f.publish(f.store(0, 10)))
	_, read := f.extents()
	f.must(f.publish(f.store(5, 1)))
	request := api.PublishRequest{Inode: f.id, Writes: []api.Write{f.store(0, 10)}, IfVersion: read.Version}
	if err := try(f.tree, (*Call).Publish, request); err != api.ErrChanged {
		t.Fatalf("the publication gave %v", err)
	}
	request.IfVersion++
	do(f.tree, (*Call).Publish, request)
}

func TestAJoinGoesAheadOnlyOverTheExtentsThatWereRead(t *testing.T) {
	truncate := func(f *file, size uint64) {
		do(f.tree, (*Call).SetAttr, api.SetAttrRequest{Inode: f.id, Set: api.SetSize, Size: size})
	}
	for name, test := range map[string]struct {
		meanwhile func(*file)
		want      error
	}{
		"a write beyond it":        {func(f *file) { f.must(f.publish(f.store(40, 5))) }, nil},
		"a write to a whole one":   {func(f *file) { f.must(f.publish(f.store(20, 10))) }, api.ErrChanged},
		"a write between them":     {func(f *file) { f.must(f.publish(f.store(15, 1))) }, api.ErrChanged},
		"a write to its last byte": {func(f *file) { f.must(f.publish(f.store(39, 5))) }, api.ErrChanged},
		"a cut of its last hole":   {func(f *file) { truncate(f, 39) }, api.ErrChanged},
		"a cut that grows back":    {func(f *file) { truncate(f, 29); truncate(f, 50) }, api.ErrChanged},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFile(t)
			f.must(f.publish(f.store(0, 10), f.store(20, 10)))
			truncate(f, 50)
			extents, read := f.extents()
			test.meanwhile(f)
			request := api.PublishRequest{Inode: f.id, Writes: []api.Write{f.store(0, 40)}, IfVersion: read.Version, OrIfExtents: extents}
			if err := try(f.tree, (*Call).Publish, request); err != test.want {
				t.Errorf("the join gave %v", err)
			}
		})
	}
}

func TestAJoinKeepsTheMtime(t *testing.T) {
	f := newFile(t)
	f.must(f.publish(f.store(0, 10), f.store(20, 10)))
	extents, read := f.extents()
	f.must(f.publish(f.store(30, 5)))
	_, before := f.extents()
	request := api.PublishRequest{Inode: f.id, Writes: []api.Write{f.store(0, 30)}, IfVersion: read.Version, OrIfExtents: extents}
	if after := do(f.tree, (*Call).Publish, request); after.Mtime != before.Mtime {
		t.Errorf("the mtime went from %d to %d", before.Mtime, after.Mtime)
	}
}

func TestAWriteThatExpectsAHoleGoesAheadOnlyOverOne(t *testing.T) {
	f := newFile(t)
	f.must(f.publish(f.store(40, 10)))
	_, read := f.extents()
	f.must(f.publish(f.store(20, 1)))
	for start, want := range map[uint64]error{0: nil, 15: api.ErrChanged} {
		request := api.PublishRequest{Inode: f.id, Writes: []api.Write{f.store(start, 10)}, IfVersion: read.Version, OrIfExtents: []schema.Extent{api.NoExtents}}
		if err := try(f.tree, (*Call).Publish, request); err != want {
			t.Errorf("the write at %d gave %v", start, err)
		}
	}
}

func TestAHugeSparseFileIsPunchedAndFreed(t *testing.T) {
	f := newFile(t)
	writes := []api.Write{f.store(math.MaxInt64-1, 1)}
	for i := range uint64(4 * extentsPerStep) {
		writes = append(writes, f.store(i, 1))
	}
	f.must(f.publish(writes...))
	hole := api.AllocateRequest{Inode: f.id, Mode: unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_KEEP_SIZE, Length: 2*extentsPerStep + 1}
	if attr := do(f.tree, (*Call).Allocate, hole); attr.Allocated != 2*extentsPerStep || attr.Size != math.MaxInt64 {
		t.Errorf("after the punch: %+v", attr)
	}
	f.must(f.remove("d/f"))
	f.free(f.id)
	if extents, owners, dead := f.table(schema.Extents), f.table(schema.Owners), f.table(schema.DeadPieces); len(extents)+len(owners) > 0 || len(dead) != f.pieces {
		t.Errorf("%d extents, %d owners and %d dead pieces, of %d", len(extents), len(owners), len(dead), f.pieces)
	}
}

// A mount that was fenced may still have the file open, and would take the shorter size for its end.
func TestAFileThatIsPartlyFreedIsGoneAndNotShorter(t *testing.T) {
	f := newFile(t)
	var writes []api.Write
	for i := range uint64(2 * extentsPerStep) {
		writes = append(writes, f.store(i, 1))
	}
	f.must(f.publish(writes...))
	f.must(f.remove("d/f"))
	f.update(func(tx kv.Tx) { Free(tx, f.id) })
	if len(f.table(schema.Extents)) == 0 {
		t.Fatal("one step freed it all")
	}
	f.expect("stat", try(f.tree, (*Call).GetAttr, api.InodeRequest{Inode: f.id}), syscall.ESTALE)
	f.expect("read", try(f.tree, (*Call).Extents, api.ExtentsRequest{Inode: f.id}), syscall.ESTALE)
	f.expect("reopen", try(f.tree, (*Call).Open, api.OpenRequest{Inode: f.id, Held: true}), syscall.ESTALE)
}

func TestPublishingAtTheEndOfAFileScansNothing(t *testing.T) {
	f := newFile(t)
	for start := range uint64(2) {
		request := api.PublishRequest{Inode: f.id, Writes: []api.Write{f.store(10*start, 10)}}
		if step := f.watch(func(c *Call) error { _, err := c.Publish(&request); return err }); step.scans > 0 {
			t.Errorf("write %d scans", start)
		}
	}
}

func TestAFileOfOnePieceIsOpenedAndFreedWithoutAScan(t *testing.T) {
	f := newFile(t)
	f.must(f.publish(f.store(0, 10)))
	var opened *api.ExtentsReply
	open := f.watch(func(c *Call) (err error) { opened, err = c.Open(&api.OpenRequest{Inode: f.id}); return err })
	f.must(f.remove("d/f"))
	free := f.watch(func(c *Call) error { Free(c.Tx, f.id); return nil })
	if scans, dead := open.scans+free.scans, f.table(schema.DeadPieces); scans > 0 || len(opened.Extents) != 1 || len(dead) != 1 {
		t.Errorf("%d scans found %d extents, and left %d dead pieces", scans, len(opened.Extents), len(dead))
	}
}

func TestOneBadWriteRefusesItsWholePublication(t *testing.T) {
	f := newFile(t)
	first := f.store(0, 10)
	f.must(f.publish(first))
	before := f.read()
	for name, test := range map[string]struct {
		spoil func(*api.Write)
		want  error
	}{
		"empty":         {func(w *api.Write) { w.Piece.Length, w.Piece.Sums = 0, nil }, syscall.EINVAL},
		"too long":      {func(w *api.Write) { w.Piece.Length, w.Piece.Sums = 17<<16, make([]uint32, 17) }, syscall.EINVAL},
		"no sums":       {func(w *api.Write) { w.Piece.Sums = nil }, syscall.EINVAL},
		"arena wraps":   {func(w *api.Write) { w.Piece.Offset = math.MaxUint64 }, syscall.EINVAL},
		"file wraps":    {func(w *api.Write) { w.Start = math.MaxUint64 }, syscall.EFBIG},
		"sealed":        {func(w *api.Write) { w.Token = 0 }, paddock.ErrBadToken},
		"a second time": {func(w *api.Write) { w.Piece = first.Piece }, syscall.EINVAL},
	} {
		good, bad := f.store(0, 5), f.store(5, 5)
		f.pieces -= 2
		test.spoil(&bad)
		f.expect(name, f.publish(good, bad), test.want)
	}
	if after := f.read(); !slices.Equal(after, before) {
		t.Errorf("the file went from %v to %v", before, after)
	}
}

func TestRelocateMovesWhatIsLeftOfAPiece(t *testing.T) {
	f := newFile(t)
	original, over, moved := f.store(2, 5), f.store(4, 1), f.store(0, 5)
	f.must(f.publish(original, over))
	version := f.stat(f.id).Version
	relocate := func(epoch paddock.Epoch, moved api.Write) error {
		return f.db.Update(t.Context(), f.id.Partition(), func(tx kv.Tx) error {
			return Relocate(tx, f.id.Partition(), 1, original.Piece.Offset, epoch, &moved)
		})
	}
	f.update(func(tx kv.Tx) {
		schema.Put(tx, schema.StandingKey(f.id.Partition(), 1), &schema.Standing{Fenced: true})
		schema.Put(tx, schema.StandingKey(f.id.Partition(), 2), &schema.Standing{SealedThrough: moved.Token})
	})
	moved.Piece = original.Piece.MovedTo(moved.Piece.Arena, moved.Piece.Offset)
	other := moved
	other.Piece.Offset, other.Piece.Sums = 1000, []uint32{1}
	f.expect("by a fenced epoch", relocate(1, moved), paddock.ErrFenced)
	f.expect("under a sealed token", relocate(2, moved), paddock.ErrBadToken)
	f.expect("to other bytes", relocate(3, other), syscall.EINVAL)
	f.must(relocate(3, moved))
	f.expect("again", relocate(3, moved), syscall.ENOENT)
	f.expect("once it is dead", relocate(3, other), syscall.ENOENT)

	at := moved.Piece.Offset
	if got, want := f.read(), []uint64{0, 0, at, at + 1, over.Piece.Offset, at + 3, at + 4}; !slices.Equal(got, want) || f.stat(f.id).Version != version {
		t.Errorf("the file holds %v, want %v at the same version", got, want)
	}
}

func TestOneReplyCanHaveAllTheExtentsOfARead(t *testing.T) {
	const size = 2 * extentsPerReply
	f := newFile(t)
	var writes []api.Write
	for i := range uint64(size) {
		writes = append(writes, f.store(i, 1))
	}
	f.must(f.publish(writes...))
	if reply := do(f.tree, (*Call).Extents, api.ExtentsRequest{Inode: f.id, From: 1, To: size - 1}); len(reply.Extents) != size-2 || reply.Through != size-1 {
		t.Fatalf("the reply has %d extents, through %d", len(reply.Extents), reply.Through)
	}
}

func TestRelocateShowsNothingThatACutHides(t *testing.T) {
	f := newFile(t)
	original, moved := f.store(0, 5), f.store(0, 5)
	moved.Piece = original.Piece.MovedTo(moved.Piece.Arena, moved.Piece.Offset)
	f.must(f.publish(original))
	f.update(func(tx kv.Tx) {
		n, _ := load(tx, f.id)
		n.Cut = &schema.Cut{From: 0, To: 3} // a step leaves a hole to start where an extent does
		n.save(tx)
	})
	f.must(f.db.Update(t.Context(), f.id.Partition(), func(tx kv.Tx) error {
		return Relocate(tx, f.id.Partition(), 1, original.Piece.Offset, 1, &moved)
	}))
	want := []uint64{0, 0, 0, moved.Piece.Offset + 3, moved.Piece.Offset + 4}
	for _, when := range []string{"before", "after"} {
		if got := f.read(); !slices.Equal(got, want) {
			t.Errorf("%s the cut's last step the file holds %v, want %v", when, got, want)
		}
		f.update(func(tx kv.Tx) { NarrowCut(tx, f.id) })
	}
}
