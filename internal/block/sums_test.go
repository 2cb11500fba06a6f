package block

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/lab/memdisk"
)

func TestSumTableAgreesWithAList(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var table sumTable
	var want []pieceSum
	for i := range 5000 {
		r := rangeAt(random.Uint64N(3*sumSpanBytes), 1+random.IntN(schema.MaxPieceBytes>>random.IntN(12)))
		want = slices.DeleteFunc(want, func(p pieceSum) bool { return p.bytes().From < r.To && r.From < p.bytes().To })
		if p := sumOfPiece(r, []uint32{uint32(i)}); random.IntN(3) > 0 {
			table.put(p)
			want = append(want, p)
		} else {
			table.remove(r)
		}
		slices.SortFunc(want, func(a, b pieceSum) int { return int(a.from) - int(b.from) })
		if got := table.within(wholeArena); !slices.Equal(got, want) || table.count != len(want) {
			t.Fatalf("step %d: got %v, want %v", i, got, want)
		}
	}
}

// bytesToVerify returns how much of the disk it takes to find the pieces sound by their stored checksums.
func (n *node) bytesToVerify(arena paddock.ArenaID, pieces ...Range) int64 {
	n.Helper()
	request, before := VerifyRequest{ByStoredSums: true}, n.disk.ReadBytes()
	for _, r := range pieces {
		request.Pieces = append(request.Pieces, pieceOf(arena, r))
	}
	if reply := must(n, Verify, request); len(reply.Corrupt)+len(reply.Missing) > 0 {
		n.Fatalf("got %+v", reply)
	}
	return n.disk.ReadBytes() - before
}

func TestOnlyPiecesWithNoStoredChecksumAreRead(t *testing.T) {
	inRack(t, func(r *rack) {
		a, b, pieces := r.fresh("a"), r.fresh("b"), packed(10, 5000)
		a.open(1, 1)
		a.write(1, 1, pieces...)
		if a = a.losePower(); a.bytesToVerify(1, pieces...) != 5000 {
			r.Error("the last piece, whose checksum was not yet synced, is not the only one to be read")
		}
		must(b, Merge, MergeRequest{Arena: 1, Version: 1, Sources: []string{"a"}})
		if first, second := b.bytesToVerify(1, pieces...), b.bytesToVerify(1, pieces...); first != 50_000 || second != 0 {
			r.Errorf("a merged copy had %d bytes read, and then %d", first, second)
		}

		other, gone := pieceOf(1, pieces[0]), pieceOf(1, pieces[1])
		other.Sums[0]++
		b.discard(1, rangeAt(gone.Offset+10, 1))
		if got := must(b, Verify, VerifyRequest{[]schema.Piece{other, gone}, true}); !slices.Equal(got.Corrupt, []int{0}) || !slices.Equal(got.Missing, []int{1}) {
			r.Errorf("got %+v", got)
		}

		b.open(2, 1)
		b.write(2, 1, pieces[0])
		must(b, Drop, DropRequest{Arena: 2}) // which has the journal rewritten
		if time.Sleep(time.Minute); b.losePower().bytesToVerify(1, pieces[2:]...) != 0 {
			r.Error("the rewrite lost checksums")
		}
	})
}

func TestTinyPackedPiecesAreGivenNoChecksums(t *testing.T) {
	inRack(t, func(r *rack) {
		n, pieces := r.fresh("a"), packed(100, 10)
		n.open(1, 1)
		n.write(1, 1, pieces...)
		if n.bytesToVerify(1, pieces...); n.bytesToVerify(1, pieces...) != 99*10 {
			r.Error("only the one that begins a page should have one")
		}
	})
}

func TestAStartNoticesATornCopyOfTheDiskButNotACrash(t *testing.T) {
	inRack(t, func(r *rack) {
		n, pieces := r.fresh("a"), packed(20, schema.MaxPieceBytes)
		n.open(1, 1)
		n.write(1, 1, pieces...)
		n.open(2, 1)
		n.discard(1, pieces[:10]...)
		n.write(2, 1, pieces[:8]...) // in the room of those, so the last that was written is not the furthest
		n.discard(2, pieces[0])
		sound := n.disk.Clone()
		for what, pattern := range map[string][]byte{"furthest": contents(1, pieces[19]), "last": contents(2, pieces[7])} {
			torn := sound.Clone()
			if torn.Rot(pattern[:32]) != 1 {
				r.Fatal("nothing was spoilt")
			}
			if n = n.restartOn(torn); !n.describe().FailedSample {
				r.Errorf("the %s piece is wrong, and that went unnoticed", what)
			}
		}
		for seed := range uint64(30) {
			n = n.restartOn(sound.Clone())
			n.open(3, 1)
			n.disk.SetSyncTime(time.Second)
			cutShort := inBackground(func() error { return n.tryWrite(3, 1, rangeAt(0, 40_000)) })
			disk := n.disk.LosePower(rand.New(rand.NewPCG(seed, 0)))
			disk.SetSyncTime(0)
			<-cutShort
			if n = n.restartOn(disk); n.describe().FailedSample {
				r.Fatal("a write that the crash cut short passes for damage")
			}
		}
	})
}

func TestThePatrolFindsRotWithinItsBudgetAndAcrossRestarts(t *testing.T) {
	const budget, arenas = 64 << 10, 30
	slow := func(c *Config) { c.VerifyBytesPerSecond = budget }
	inRack(t, func(r *rack) {
		n, piece := r.start("a", memdisk.New(diskBytes), slow), rangeAt(0, schema.MaxPieceBytes)
		for arena := range paddock.ArenaID(arenas) {
			n.open(arena+1, 1)
			n.write(arena+1, 1, piece)
		}
		n.disk.Rot(contents(20, piece)[:32])
		// Each run has the time for half of them.
		const span = arenas / 2 * schema.MaxPieceBytes / budget * time.Second
		for run, want := range [][]paddock.ArenaID{nil, {20}} {
			before := n.disk.ReadBytes()
			time.Sleep(patrolDelay + span)
			if got := n.describe().Damaged; !slices.Equal(got, want) {
				r.Fatalf("run %d found %v", run, got)
			}
			if read := n.disk.ReadBytes() - before; read > (arenas/2+1)*schema.MaxPieceBytes {
				r.Errorf("run %d read %d bytes", run, read)
			}
			if must(n, ClearDamage, Arenas{want}); len(n.describe().Damaged) > 0 {
				r.Error("the damage is still listed")
			}
			time.Sleep(time.Second)
			n.stop()
			n = r.start("a", n.disk.LosePower(nil), slow)
		}
	})
}
