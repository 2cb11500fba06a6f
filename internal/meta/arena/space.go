package arena

import (
	"context"
	"maps"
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
	usedBytes, _ := sumSpace(fleet)
	freeBytes := uint64(t.Copies) * usableBytes(fleet, t.Copies, member.unfilled)
	return &api.SpaceReply{UsedBytes: usedBytes, CapacityBytes: usedBytes + freeBytes, Copies: t.Copies}, nil
}

// sumSpace counts every copy, and all room, whether or not files can use it.
func sumSpace(fleet []member) (usedBytes, capacityBytes uint64) {
	for _, m := range fleet {
		if m.lost() {
			continue
		}
		usedBytes += m.said.UsedBytes
		if m.record.State == schema.Active {
			capacityBytes += m.unfilled()
		}
	}
	return usedBytes, usedBytes + capacityBytes
}

// usableBytes returns how much file data fits in the active servers' room, with each copy in another failure domain.
// A domain takes one copy at most, so what it has beyond that size is of no use.
func usableBytes(fleet []member, copies int, roomOf func(member) uint64) uint64 {
	total, byDomain := uint64(0), map[string]uint64{}
	for _, m := range fleet {
		if m.record.State == schema.Active {
			byDomain[m.record.Domain] += roomOf(m)
			total += roomOf(m)
		}
	}
	for _, room := range slices.Backward(slices.Sorted(maps.Values(byDomain))) {
		if room <= total/uint64(copies) {
			break
		}
		total, copies = total-room, copies-1
	}
	return total / uint64(copies)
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
	atLeast := func(m member) uint64 { return m.said.FreeBytes }
	atMost := func(m member) uint64 {
		if m.said.Boot == 0 {
			return lowSpaceBytes
		}
		return m.said.FreeBytes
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
