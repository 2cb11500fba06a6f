package host

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/paddockfs/paddock/internal/store/host/raftlog"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// rowsPerSlice take about a millisecond to hash.
	rowsPerSlice = 4096
	// Each slice is followed by a rest this many times as long. So all of a server's routine
	// comparisons take an eighth of one processor, and all that are awaited take half of one.
	routineRest, awaitedRest = 7, 1
)

// A hashPace keeps the hashing of states from slowing calls. Each channel holds a value while one such thing is under way.
type hashPace struct {
	routineComparison, routineSlice, awaitedSlice chan struct{}
}

func newHashPace() *hashPace {
	return &hashPace{make(chan struct{}, 1), make(chan struct{}, 1), make(chan struct{}, 1)}
}

// slice runs work in its turn, unless ctx ends first, and returns how long that ran. Work reports whether there is more.
func (p *hashPace) slice(ctx context.Context, awaited bool, work func() (more bool)) (took time.Duration, more bool) {
	turn, rest := p.routineSlice, time.Duration(routineRest)
	if awaited {
		turn, rest = p.awaitedSlice, awaitedRest
	}
	select {
	case turn <- struct{}{}:
		defer func() { <-turn }()
	case <-ctx.Done():
		return 0, false
	}
	began := time.Now()
	more = work()
	took = time.Since(began)
	// A slice that a hung disk or a pause has held up is no reason to hold up the others for longer still.
	return took, more && wait.For(ctx, min(rest*took, digestTimeout))
}

// A hashing is one replica's part in a comparison.
type hashing struct {
	at      raftlog.Position
	awaited *atomic.Bool
	digest  atomic.Pointer[digest]
}

func newHashing(replica uint64, at raftlog.Position) *hashing {
	h := &hashing{at: at, awaited: new(atomic.Bool)}
	h.digest.Store(&digest{Replica: replica, At: at, Unfinished: 1})
	return h
}

// run closes the rows, and returns the time that it spent at work. It leaves out the one key that is each replica's own.
func (h *hashing) run(ctx context.Context, pace *hashPace, state *markedRows, own []byte) (worked time.Duration, _ error) {
	hash, next := xxhash.New(), *h.digest.Load()
	var lengths []byte
	var failure error
	hashSlice := func() (more bool) {
		rows := 0
		more, failure = state.read(func(key, value []byte) bool {
			if !bytes.Equal(key, own) {
				lengths = binary.AppendUvarint(binary.AppendUvarint(lengths[:0], uint64(len(key))), uint64(len(value)))
				hash.Write(lengths)
				hash.Write(key)
				hash.Write(value)
			}
			rows++
			return rows < rowsPerSlice
		})
		return more
	}
	for more := true; more; {
		var took time.Duration
		took, more = pace.slice(ctx, h.awaited.Load(), hashSlice)
		worked += took
		next.Unfinished++
		h.digest.Store(new(next))
	}
	err := errors.Join(failure, state.close(), ctx.Err())
	if err == nil {
		next.Sum, next.Unfinished = hash.Sum64(), 0
		h.digest.Store(&next)
	}
	return worked, err
}
