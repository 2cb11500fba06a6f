package block

import (
	"context"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
)

const (
	// MaxCreditBytes is twice what one file keeps on its way, so a stream does not run out between replies.
	MaxCreditBytes = 32 << 20
	// Credits together take one part in creditShare of the free room at most, however many mounts there are.
	creditShare = 8
)

// A credit is room that is set aside for one tenure, so that its mount can accept bytes before it sends them.
// No other writer, and no copy from another server, may take it. Like the tenure, it ends with a restart.
//
// The writer is told spent+left, which only grows until it is waived, so replies may arrive in any order.
type credit struct {
	token       paddock.Token
	spent, left uint64
	waived      bool
}

// credits is guarded by the volume's lock.
type credits struct {
	byArena       map[paddock.ArenaID]*credit
	setAsideBytes uint64 // the cost of all together
}

func (v *volume) openCredit(arena paddock.ArenaID, token paddock.Token) {
	v.closeCredit(arena, token-1)
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.credits.byArena[arena] == nil {
		v.credits.byArena[arena] = &credit{token: token}
	}
}

// closeCredit frees what is left of the arena's credit, unless it is of a later tenure.
func (v *volume) closeCredit(arena paddock.ArenaID, through paddock.Token) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if c := v.credits.byArena[arena]; c != nil && c.token <= through {
		v.setCredit(c, 0)
		delete(v.credits.byArena, arena)
	}
}

func (s *server) waive(ctx context.Context, waiver *Waiver) (*wire.Empty, error) {
	door, err := s.gate.admit(&WriteRequest{Arena: waiver.Arena, Token: waiver.Token, Offset: ArenaBytes}, wire.PeerOf(ctx).Name)
	if err != nil {
		return nil, err
	}
	defer s.gate.leave(door)
	v := s.volume
	v.mu.Lock()
	defer v.mu.Unlock()
	if c := v.credits.byArena[waiver.Arena]; c != nil && c.token == waiver.Token {
		c.waived = true
		v.setCredit(c, min(c.left, waiver.KeptBytes-min(waiver.KeptBytes, c.spent)))
	}
	return nil, nil
}

// spendCredit reports whether the arena's credit pays for so many bytes. It needs the lock.
func (v *volume) spendCredit(arena paddock.ArenaID, bytes uint64) bool {
	c := v.credits.byArena[arena]
	if c == nil || c.left < bytes {
		return false
	}
	c.spent += bytes
	v.setCredit(c, c.left-bytes)
	return true
}

// topUpCredit raises the arena's credit, if it has one, towards an equal share.
func (v *volume) topUpCredit(arena paddock.ArenaID) *Credit {
	v.mu.Lock()
	defer v.mu.Unlock()
	c := v.credits.byArena[arena]
	if c == nil || c.waived {
		return &Credit{}
	}
	budget := (v.unkeptBytes(v.reserveBytes()) + v.credits.setAsideBytes) / creditShare
	others := v.credits.setAsideBytes - v.costOf(c.left)
	share := min(budget/uint64(len(v.credits.byArena)+1), budget-min(budget, others+v.creditSlack()), MaxCreditBytes)
	v.setCredit(c, max(c.left, share/pageBytes*pageBytes))
	return &Credit{Bytes: c.spent + c.left}
}

func (v *volume) setCredit(c *credit, left uint64) {
	v.credits.setAsideBytes += v.costOf(left) - v.costOf(c.left)
	c.left = left
}

// costOf returns the room that a credit of so many bytes may come to take.
func (v *volume) costOf(left uint64) uint64 {
	if left == 0 {
		return 0
	}
	return left + v.creditSlack()
}

// creditSlack allows for a device, on which a credit's last page can take a whole chunk.
func (v *volume) creditSlack() uint64 {
	if v.disk.Sparse() {
		return 0
	}
	return chunkBytes
}
