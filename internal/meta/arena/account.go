package arena

import (
	"context"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple Account Usage

// GetAccount goes to the leader of the control partition, which answers from what the block servers last said.
var GetAccount = wire.Method[wire.Empty, Account]{ID: 528, Name: "arena.GetAccount", Roles: paddock.RoleAdmin | paddock.RoleServer}

const (
	// unknownBytes stands for the room of a server that this leader has never heard from.
	unknownBytes = 1 << 50
	// refusalMemory is how long a writer that found no room is taken to want some.
	refusalMemory = 10 * time.Second
)

// An Account says what has become of the block servers' room. Its bytes count every copy.
type Account struct {
	Copies int
	// Present is of the servers that are up. It is zero if they are in too few failure domains to take a write.
	Present Usage
	// AtBest is what the room may come to with nothing deleted, once pins are lifted and absent servers are back.
	// A server's data may have been rebuilt elsewhere, so it counts as empty until it is back and has dropped such copies.
	AtBest Usage
	// PinnedBytes are neither live nor free in Present. IsPinned says that what is deleted now would join them.
	PinnedBytes uint64
	IsPinned    bool
	// IsRefusing says that a mount has just been told that there is no room.
	IsRefusing bool
}

// A Usage is what files hold, those in the trash included, and what more they could, with each copy in another failure domain.
type Usage struct{ LiveBytes, FreeBytes uint64 }

// Above returns by how many bytes the usage passes so many percent.
func (u Usage) Above(percent uint64) uint64 {
	return u.LiveBytes - min(u.LiveBytes, (u.LiveBytes+u.FreeBytes)/100*percent)
}

// Without returns the usage once so many bytes have been freed.
func (u Usage) Without(bytes uint64) Usage {
	bytes = min(bytes, u.LiveBytes)
	return Usage{u.LiveBytes - bytes, u.FreeBytes + bytes}
}

func (t *term) account(context.Context, *wire.Empty) (*Account, error) {
	account := accountOf(t.fleet(), t.Copies)
	if at := t.refusedAt.Load(); at != nil {
		account.IsRefusing = time.Since(*at) < refusalMemory
	}
	return account, nil
}

func accountOf(fleet []member, copies int) *Account {
	account := &Account{Copies: copies, AtBest: usageOf(fleet, copies, member.atBest)}
	var present []member
	for _, m := range fleet {
		if m.up {
			present = append(present, m)
			account.PinnedBytes += m.said.PinnedBytes
			account.IsPinned = account.IsPinned || m.said.Backup != 0
		}
	}
	if usableBytes(present, copies, member.wholeRoom) > 0 {
		account.Present = usageOf(present, copies, member.usage)
	}
	return account
}

func usageOf(fleet []member, copies int, of func(member) Usage) (sum Usage) {
	for _, m := range fleet {
		sum.LiveBytes += of(m).LiveBytes
	}
	sum.FreeBytes = uint64(copies) * usableBytes(fleet, copies, func(m member) uint64 { return of(m).FreeBytes })
	return sum
}

func (m member) usage() Usage { return Usage{m.said.UsedBytes, m.unfilled()} }

func (m member) wholeRoom() uint64 { return m.said.UsedBytes + m.said.PinnedBytes + m.unfilled() }

func (m member) atBest() Usage {
	switch {
	case m.said.Boot == 0:
		return Usage{FreeBytes: unknownBytes}
	case !m.whole() || !m.tidied:
		return Usage{FreeBytes: m.wholeRoom()}
	}
	return Usage{m.said.UsedBytes, m.unfilled() + m.said.PinnedBytes}
}
