package block

import (
	"context"
	"fmt"

	"github.com/paddockfs/paddock"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:vartuple KeepRequest Kept

// Keep sets how much of its free room the server keeps for writes to files that have reservations. It answers with
// how much of that it has. It fails with ErrBusy if the server has been told anything since the caller last looked.
var Keep = upkeep[KeepRequest, Kept](216, "Keep")

// A KeepRequest quotes Boot and Kept.Serial from a Description, so one that is held up undoes no later one.
type KeepRequest struct{ Boot, Serial, Bytes uint64 }

// Kept is the room that only the compaction of its own pieces, writes to files with reservations, and copies that the server should already have may take.
// It is in memory, so the leader tells each run of the server anew.
type Kept struct {
	// Serial counts the Keep calls since the server started, and WantedBytes is from the last.
	Serial, WantedBytes uint64
	// Bytes of those are free, and not set aside as credit. Whatever is freed makes up the rest before any other writer gets it.
	Bytes uint64
}

func (s *server) keep(_ context.Context, request *KeepRequest) (*Kept, error) {
	v := s.volume
	if err := v.measureFree(); err != nil {
		return nil, v.fail(err)
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if request.Boot != s.boot || request.Serial != v.keepSerial {
		return nil, fmt.Errorf("%s has been told what to keep, or has restarted, since: %w", s.name, paddock.ErrBusy)
	}
	v.keepSerial, v.keepBytes = v.keepSerial+1, request.Bytes
	return new(v.kept()), nil
}

// kept needs the lock.
func (v *volume) kept() Kept {
	free := v.uncreditedBytes()
	return Kept{v.keepSerial, v.keepBytes, min(v.keepBytes, free-min(free, v.writingBytes))}
}

// unkeptBytes is freeBytes for a writer that may not take kept room. It needs the lock.
func (v *volume) unkeptBytes(reserve uint64) uint64 {
	free := v.freeBytes(reserve)
	return free - min(free, v.keepBytes)
}

// packingBytes of the kept room are left to compaction, which can then regain what small pieces have wasted. A device has its reserve for that.
const packingBytes = MinFreeBytes + MinFreeBytes/4

// reservableBytes is what a write to reserved bytes can have. It needs the lock.
func (v *volume) reservableBytes() uint64 {
	free := v.uncreditedBytes()
	if v.keepBytes > 0 && v.disk.Sparse() {
		return free - min(free, packingBytes)
	}
	return free
}

// foreignBytes is what compaction can have for another server's pieces, whose room will not come back here. It needs the lock.
func (v *volume) foreignBytes() uint64 {
	if v.keepBytes > 0 {
		return v.unkeptBytes(v.reserveBytes())
	}
	return v.freeBytes(0)
}

// uncreditedBytes is the free room, kept or not, that is no credit. It needs the lock.
func (v *volume) uncreditedBytes() uint64 {
	free := v.unfilledBytes(v.reserveBytes())
	return free - min(free, v.credits.setAsideBytes)
}
