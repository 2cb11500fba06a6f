package arena

import (
	"context"
	"slices"
	"time"

	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/net/wire"
)

const (
	// With less room than lowSpaceBytes, bytes whose credit has lapsed may find none elsewhere.
	lowSpaceBytes = 2 * block.MaxCreditBytes
	// lowSpaceAge spares each renewal of a lease a walk over the fleet.
	lowSpaceAge = 100 * time.Millisecond
)

func (t *term) space(context.Context, *wire.Empty) (*api.SpaceReply, error) {
	fleet := slices.DeleteFunc(t.fleet(), member.lost)
	all := sumSpace(fleet)
	usedBytes := all.UsedBytes + min(all.Kept.Bytes, uint64(t.Copies)*t.keeper.totalBytes.Load())
	freeBytes := uint64(t.Copies) * usableBytes(fleet, t.Copies, member.unfilled)
	return &api.SpaceReply{UsedBytes: usedBytes, CapacityBytes: usedBytes + freeBytes, Copies: t.Copies}, nil
}

// sumSpace describes the fleet as one server. It counts every copy, and all room, whether or not files can use it.
func sumSpace(fleet []member) (all block.Description) {
	for _, m := range fleet {
		if m.lost() {
			continue
		}
		all.UsedBytes += m.said.UsedBytes
		if m.record.State == schema.Active {
			all.FreeBytes += m.unfilled()
			all.Kept.Bytes += m.said.Kept.Bytes
		}
	}
	return all
}

// Room goes by each block server's last answer to this leader.
func (m *Manager) Room() api.Room {
	t := m.term.Load()
	if t == nil {
		return api.RoomUnknown
	}
	last := t.lowSpace.Load()
	if last == nil || time.Since(last.at) >= lowSpaceAge {
		last = &spaceVerdict{roomIn(t.fleet(), t.Copies), time.Now()}
		t.lowSpace.Store(last)
	}
	return last.room
}

// roomIn guesses nothing of a server that has never answered, since it may be full.
func roomIn(fleet []member, copies int) api.Room {
	isAmple := func(roomOf func(member) uint64) bool { return usableBytes(fleet, copies, roomOf) >= lowSpaceBytes }
	atLeast := func(m member) uint64 { return m.said.Room(block.ForWrites) }
	atMost := func(m member) uint64 {
		if m.unheard() {
			return lowSpaceBytes
		}
		return atLeast(m)
	}
	enoughHaveRegistered := isAmple(func(member) uint64 { return lowSpaceBytes })
	switch {
	case isAmple(atLeast):
		return api.RoomAmple
	case isAmple(atMost) || !enoughHaveRegistered:
		return api.RoomUnknown
	}
	return api.RoomLow
}

type spaceVerdict struct {
	room api.Room
	at   time.Time
}
