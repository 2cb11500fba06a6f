package arena

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/wait"
)

// A merge compares ranges, and not bytes. It cannot tell a sound copy from one that is rotten, cut
// short or torn, nor two whole copies from two empty ones. So there is one rule, and prove applies it:
//
//	A copy is whole once it has been read, and every piece that files have in the arena has
//	matched its checksums there or been mended from another copy.
//
// A block server stores the checksums of what it has so matched or been sent. They stand for a reading only
// after a restart on a disk that is as the server left it (news.go), and never before a copy is dropped.
//
// A server has caught up, and a new copy counts, only after a proof. Another copy is dropped only if
// the listed ones are whole, or if it has been read and has nothing better. Its server is drained,
// or forgotten, only if they are whole.

// These are how Pieces says why a proof did not hold.
var (
	ErrUnsealed = errors.New("its writer may yet publish more, so it cannot be checked until it is sealed")
	// ErrUnlike is ErrUnsealed for copies that differ, or cannot be read, where no file has checksums yet.
	ErrUnlike          = fmt.Errorf("its copies differ, and %w", ErrUnsealed)
	ErrSilentPartition = fmt.Errorf("a check needs every partition: %w", paddock.ErrUnavailable)
	// ErrUnmendable says that all was mended that could be, and that a listed copy still lacks something.
	ErrUnmendable = errors.New("its copies cannot be made whole")
)

// Pieces knows the checksums that files have for an arena's pieces.
type Pieces interface {
	// Published reports whether some file has these bytes of an arena, with these checksums.
	Published(ctx context.Context, part schema.Piece) (bool, error)
	// Prove fails unless each piece that files have, or may yet be given, is sound on every listed copy. It mends what it can.
	Prove(context.Context, Proof) error
}

// A Proof says which copies of an arena are to be checked.
type Proof struct {
	Arena  paddock.ArenaID
	Record *schema.Arena
	// Listed has the addresses of the copies that must be whole.
	Listed []string
	// Stray, if set, is the address of one more copy to mend them from, which is about to be dropped.
	Stray string
	// Away says that a server which cannot be asked is about to be done without.
	Away bool
	// Awaited, if set, names a server that is down, and may have what the listed copies lack.
	Awaited string
	// Undisturbed says that the arena's tenure began on the present run of every listed copy, so that
	// what is yet to be published needs no proof, and its writer can be left alone.
	Undisturbed bool
	// Retry says that a proof which fails on the same piece as the last need read no more.
	Retry bool
	// ByStoredSums is as in block.VerifyRequest.
	ByStoredSums bool
	// AwaitLongTurn, if set, is to be called as soon as the arena is seen to have very many pieces, so that other arenas need not wait for it.
	AwaitLongTurn func() error
}

// prove checks the arena's listed copies, and stores the outcome in its record. The proof needs only its options set.
// A copy that is Behind or Suspect gains by it only if it has just been merged.
func (p *pass) prove(id paddock.ArenaID, record *schema.Arena, proof Proof, merged ...string) error {
	var names []string
	proof.Undisturbed = record.Version == 1
	for _, name := range filled(record) {
		if m := p.member(name); m.up {
			names, proof.Listed = append(names, name), append(proof.Listed, m.record.Addr)
			proof.Undisturbed = proof.Undisturbed && m.firstToken != 0 && m.firstToken <= record.Token
		} else if !m.abandoned() {
			return serverDown(name)
		}
	}
	if len(names) == 0 {
		return errors.New("none of its listed copies can be read")
	}
	for _, name := range record.In(schema.Missed, schema.Filling) {
		if m := p.member(name); !m.up && !m.abandoned() {
			proof.Awaited = cmp.Or(proof.Awaited, m.name)
		}
	}
	proof.Arena, proof.Record = id, record
	outcome := p.askPieces(proof)
	if proof.leavesUnproved(outcome) {
		p.doubt(names...)
	} else if outcome != nil {
		return outcome
	}
	before := slices.Clone(record.Copies)
	judge := func(_ kv.Tx, stored *schema.Arena) {
		for i, c := range stored.Copies {
			if slices.Contains(names, c.Server) && slices.Contains(before, c) {
				stored.Copies[i] = afterProof(c, outcome == nil, slices.Contains(merged, c.Server))
			}
		}
	}
	if judge(nil, record); slices.Equal(record.Copies, before) {
		return outcome
	}
	return cmp.Or(p.amend(id, record.Version, judge), outcome)
}

// afterProof returns what becomes of a copy that a proof has covered.
func afterProof(c schema.Copy, held, merged bool) schema.Copy {
	if merged || c.State == schema.Unproved && held {
		c = schema.Copy{Server: c.Server, State: schema.Whole}
	}
	if !held {
		toBeRead(&c)
	}
	return c
}

// leavesUnproved reports whether the proof has mended all that is published, and still does not hold.
// One by stored checksums that only waits for a seal has found no reason to read, and is simply tried again.
func (proof Proof) leavesUnproved(outcome error) bool {
	return errors.Is(outcome, ErrUnmendable) || errors.Is(outcome, ErrUnlike) || errors.Is(outcome, ErrUnsealed) && !proof.ByStoredSums
}

// askPieces asks for a seal if the proof needs one: an idle writer would take a minute. Once a partition
// has been silent, other proofs fail at once until it answers, or moves would queue behind their waits.
func (p *pass) askPieces(proof Proof) error {
	if p.Pieces == nil {
		return nil
	}
	p.mu.Lock()
	err := p.healer.silentPartition
	p.mu.Unlock()
	if err != nil {
		return err
	}
	proof.AwaitLongTurn = p.awaitLongTurn
	err = p.Pieces.Prove(p.ctx, proof)
	switch {
	case errors.Is(err, ErrUnsealed):
		p.AskToSeal(proof.Record.Owner, proof.Record.Token)
	case errors.Is(err, ErrSilentPartition) && p.ctx.Err() == nil:
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.healer.silentPartition == nil {
			p.healer.silentPartition = err
			p.spawn(p.awaitPartitions)
		}
	}
	return err
}

// doubt has the servers shown as catching up until the next plan, which goes by what is stored.
func (p *pass) doubt(names ...string) {
	p.wantRescan()
	for _, name := range names {
		p.change(name, func(m *member) { m.doubted = true })
	}
}

// wantRescan has another pass follow this one.
func (p *pass) wantRescan() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.healer.rescan = true
}

// awaitPartitions ends the silence once every partition has answered.
func (t *term) awaitPartitions() {
	for p := range paddock.Partition(t.Store.Partitions()) {
		for t.Store.View(t.ctx, p, func(tx kv.Tx) error { WentBack(tx, p); return nil }) != nil && wait.For(t.ctx, probePause) {
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.healer.silentPartition = nil
	t.healer.wanted.Ring()
}
