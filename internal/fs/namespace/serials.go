package namespace

import (
	"math/bits"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

// Inode serials keep up with the clock, which runs faster than a partition can make files. If every server
// is put back to an old copy, nothing tells the store so, and a mount may still have a file open that the copy
// never knew. The clock keeps that file's number from going to another. The counter alone makes them unique otherwise.
const (
	serialsPerSecond = 1 << 16
	// serialOrigin is the start of the year 2000.
	serialOrigin = 946_684_800
	// A clock that is a century past the origin is taken to be wrong, or it would use up the serials.
	mostSerialSeconds = 100 * 365 * 24 * 60 * 60
	// salvagedSerials are skipped by a salvage, in case the lost history ran ahead of its server's clock.
	salvagedSerials = 1 << 32
)

// ReserveSerials sets aside count inode serials in p, and returns the first.
func ReserveSerials(tx kv.Tx, p paddock.Partition, count int64) uint64 {
	last := max(schema.LastSerial.Read(tx, p), int64(paddock.Root.Serial()), serialAt(time.Now())+headStart(p))
	schema.LastSerial.Set(tx, p, last+count)
	return uint64(last + 1)
}

// headStart sets the partitions' serials far apart in their low 32 bits, which are all that some archives keep of an inode number.
// Those take two files with the same number for links to one.
func headStart(p paddock.Partition) int64 { return int64(bits.Reverse32(uint32(p))) }

// LeapSerials skips every serial that p can have given out in a history that it has lost.
func LeapSerials(tx kv.Tx, p paddock.Partition) { ReserveSerials(tx, p, salvagedSerials) }

func serialAt(now time.Time) int64 {
	seconds := now.Unix() - serialOrigin
	if seconds < 0 || seconds > mostSerialSeconds {
		return 0
	}
	return seconds*serialsPerSecond + int64(now.Nanosecond())*serialsPerSecond/int64(time.Second)
}
