package lease

import (
	"sync/atomic"

	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/wait"
)

// spaceNews rides on the join and the renewals, so that even an idle mount knows when the disks are nearly full.
type spaceNews struct {
	low     atomic.Bool
	saidLow wait.Bell
}

func (l *Lease) noteSpace(room api.Room) {
	switch room {
	case api.RoomAmple:
		l.space.low.Store(false)
	case api.RoomLow:
		l.space.low.Store(true)
		l.space.saidLow.Ring()
	}
}

// IsSpaceLow reports whether the servers last said that they were all but full.
func (l *Lease) IsSpaceLow() bool { return l.space.low.Load() }

// LowSpace rings each time that they say so.
func (l *Lease) LowSpace() wait.Bell { return l.space.saidLow }
