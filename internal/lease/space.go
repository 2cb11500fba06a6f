package lease

import (
	"slices"
	"sync/atomic"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/wait"
)

// spaceNews rides on the join and the renewals, so that even an idle mount knows when the disks are nearly full.
type spaceNews struct {
	low       atomic.Bool
	quotaFull atomic.Bool
	saidLow   wait.Bell
	cramped   atomic.Pointer[[]paddock.Partition]
}

func (t *term) cramped() (partitions []paddock.Partition) {
	for p := range t.DB.Partitions() {
		if t.DB.Room(paddock.Partition(p)) != nil {
			partitions = append(partitions, paddock.Partition(p))
		}
	}
	return partitions
}

func (l *Lease) noteSpace(room api.Room, cramped []paddock.Partition) {
	l.space.cramped.Store(&cramped)
	l.space.quotaFull.Store(room&api.QuotaFull != 0)
	switch room &^ api.QuotaFull {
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

// IsAnyQuotaFull reports whether the servers last said that some quota was full of bytes.
func (l *Lease) IsAnyQuotaFull() bool { return l.space.quotaFull.Load() }

// IsCramped reports whether the servers last said that a metadata server of the partition was full.
func (l *Lease) IsCramped(p paddock.Partition) bool {
	return slices.Contains(*l.space.cramped.Load(), p)
}
