package block

import (
	"slices"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/lab/memdisk"
)

func (n *node) mergeFrom(source *node, arena paddock.ArenaID, token paddock.Token) error {
	_, err := try(n, Merge, MergeRequest{Arena: arena, Version: 1, Token: token, Sources: []string{source.name}})
	return err
}

// twins returns two servers that both hold the pieces of arena 1, under token 1.
func (r *rack) twins(pieces ...Range) (a, b *node) {
	a, b = r.fresh("block1"), r.fresh("block2")
	for _, n := range []*node{a, b} {
		n.open(1, 1)
		n.write(1, 1, pieces...)
	}
	return a, b
}

func TestAnOldDiskLearnsWhatWasWrittenAndReportsWhatWasDiscardedSince(t *testing.T) {
	inRack(t, func(r *rack) {
		kept, dead, later := Range{0, 100}, Range{100, 200}, rangeAt(5*chunkBytes-7, chunkBytes)
		a, b := r.twins(kept, dead)
		old := b.disk.Clone()
		a.write(1, 1, later)
		a.discard(1, dead)

		b = b.restartOn(old)
		b.lacks(1, later)
		if !must(b, Merge, MergeRequest{Arena: 1, Version: 1, Token: 1, Sources: []string{a.name}}).Unburied {
			r.Error("the merge does not call for a sweep")
		}
		b = b.losePower()
		b.holds(1, kept, dead, later)
	})
}

func TestMergingBringsNothingDeadBackToLife(t *testing.T) {
	inRack(t, func(r *rack) {
		a, b := r.fresh("block1"), r.start("block2", memdisk.New(diskBytes), func(c *Config) { c.MergeBytesPerSecond = chunkBytes })
		pieces := packed(4, chunkBytes)
		a.open(1, 1)
		a.write(1, 1, pieces...)
		b.discard(1, pieces[0])
		merged := inBackground(func() error { return b.mergeFrom(a, 1, 1) })
		time.Sleep(time.Second / 2)
		if len(merged) > 0 {
			r.Fatal("the merge ignored its rate")
		}
		b.discard(1, pieces[2])
		a.discard(1, pieces[3])

		r.expect(<-merged, nil)
		if got := must(b, Survey, SurveyRequest{1}).Held; !slices.Equal(got, pieces[1:2]) {
			r.Errorf("holds %v", got)
		}
	})
}

func TestAMergeEndsATenureThatItMissed(t *testing.T) {
	inRack(t, func(r *rack) {
		a, _ := r.twins(Range{0, 100})
		r.expect(r.fresh("block3").mergeFrom(a, 1, 1), nil)
		r.expect(a.tryWrite(1, 1, Range{100, 200}), paddock.ErrBadToken)
	})
}

func TestAMergeLeavesAnOpenTenureToItsWriter(t *testing.T) {
	inRack(t, func(r *rack) {
		a, b := r.twins()
		a.write(1, 1, Range{0, 100})
		r.expect(b.mergeFrom(a, 1, 1), nil)
		b.write(1, 1, Range{0, 100})
		a.write(1, 1, Range{100, 200})
	})
}

func TestADelayedDropSparesACopyThatWasPlacedAgain(t *testing.T) {
	inRack(t, func(r *rack) {
		a, b := r.twins(Range{0, 100})
		delayed := DropRequest{Arena: 1, Boot: b.describe().Boot, Version: 3}
		must(b, Merge, MergeRequest{Arena: 1, Version: 4, Sources: []string{a.name}})
		_, err := try(b, Drop, delayed)
		r.expect(err, paddock.ErrBadToken)
		b = b.losePower()
		_, err = try(b, Drop, delayed)
		r.expect(err, paddock.ErrBadToken)
		b.holds(1, Range{0, 100})
	})
}

func TestADroppedCopyDoesNotSpreadItsEnd(t *testing.T) {
	inRack(t, func(r *rack) {
		a, b := r.twins(Range{0, 100})
		must(b, Drop, DropRequest{Arena: 1, Boot: b.describe().Boot, Version: 2})
		b.lacks(1, Range{0, 100})
		r.expect(a.mergeFrom(b, 1, 0), nil)
		a.holds(1, Range{0, 100})
	})
}

func TestARottenPieceIsFoundAndMended(t *testing.T) {
	inRack(t, func(r *rack) {
		sound, rotten, missing := Range{0, 100}, rangeAt(pageBytes, 200_000), rangeAt(chunkBytes, 100)
		a, b := r.twins(sound, rotten)
		a.write(1, 1, missing)
		b.disk.Rot(contents(1, rotten)[100_000:][:16])
		pieces := []schema.Piece{pieceOf(1, sound), pieceOf(1, rotten), pieceOf(1, missing)}
		if got := must(b, Verify, VerifyRequest{Pieces: pieces}); !slices.Equal(got.Corrupt, []int{1}) || !slices.Equal(got.Missing, []int{2}) {
			r.Fatalf("got %+v", got)
		}
		for i, piece := range pieces {
			if got := must(b, Mend, MendRequest{piece, []string{"nowhere", a.name}}).Mended; got != (i > 0) {
				r.Errorf("piece %d: mended is %v", i, got)
			}
		}
		b.losePower().holds(1, sound, rotten, missing)
	})
}

func TestMendNeedsAGoodCopyAndALivePiece(t *testing.T) {
	inRack(t, func(r *rack) {
		piece := Range{0, 100}
		a, b := r.twins(piece)
		a.disk.Rot(contents(1, piece)[:16])
		b.disk.Rot(contents(1, piece)[50:])
		_, err := try(b, Mend, MendRequest{pieceOf(1, piece), []string{a.name}})
		r.expect(err, paddock.ErrCorrupt)
		_, err = try(b, Mend, MendRequest{pieceOf(1, piece), []string{a.name, "nowhere"}})
		r.expect(err, paddock.ErrUnavailable)
		b.discard(1, piece)
		_, err = try(b, Mend, MendRequest{pieceOf(1, piece), []string{a.name}})
		r.expect(err, paddock.ErrGone)
	})
}

func TestADropEndsAMergeThatIsUnderWay(t *testing.T) {
	inRack(t, func(r *rack) {
		a, b := r.fresh("block1"), r.start("block2", memdisk.New(diskBytes), func(c *Config) { c.MergeBytesPerSecond = chunkBytes })
		a.open(1, 1)
		a.write(1, 1, packed(4, chunkBytes)...)
		merged := inBackground(func() error { return b.mergeFrom(a, 1, 1) })
		time.Sleep(time.Second / 2)
		must(b, Drop, DropRequest{Arena: 1})

		r.expect(<-merged, paddock.ErrGone)
		if got := must(b, Survey, SurveyRequest{1}).Held; len(got) > 0 {
			r.Errorf("holds %v", got)
		}
	})
}

func TestABadSectorKeepsBackNothingButItself(t *testing.T) {
	inRack(t, func(r *rack) {
		pieces := packed(300, 10_000)
		sick, sound := r.twins(pieces...)
		sick.stop()
		sick.disk.Scratch(contents(1, pieces[1])[5000:5032])
		sick = r.start(sick.name, sick.disk)

		alone := r.fresh("block3")
		r.expect(alone.mergeFrom(sick, 1, 1), paddock.ErrCorrupt)
		alone = alone.losePower()
		alone.holds(1, pieces[0])
		alone.lacks(1, pieces[1])
		alone.holds(1, pieces[2:]...)

		helped := r.fresh("block4")
		must(helped, Merge, MergeRequest{Arena: 1, Version: 1, Token: 1, Sources: []string{sick.name, sound.name}})
		helped.holds(1, pieces...)

		sick.discard(1, pieces[1])
		r.expect(alone.mergeFrom(sick, 1, 1), nil)
	})
}

func TestASlowSourceGivesOnlyWhatNoOtherHas(t *testing.T) {
	inRack(t, func(r *rack) {
		const readTime = 10 * time.Second
		pieces := packed(9, MaxReadBytes)
		slow, quick := r.twins(pieces[:8]...)
		slow.write(1, 1, pieces[8])
		slow.disk.SetReadTime(readTime)
		defer slow.disk.SetReadTime(0)

		began := time.Now()
		alone := r.fresh("block3")
		must(alone, Merge, MergeRequest{Arena: 1, Version: 1, Token: 1, Sources: []string{slow.name}})
		alone.holds(1, pieces...)
		fromSlow := time.Since(began)

		began = time.Now()
		helped := r.fresh("block4")
		must(helped, Merge, MergeRequest{Arena: 1, Version: 1, Token: 1, Sources: []string{slow.name, quick.name}})
		if helped.holds(1, pieces...); time.Since(began) > fromSlow/3 {
			r.Errorf("the merge took %v, and %v from the slow source alone", time.Since(began), fromSlow)
		}
	})
}
