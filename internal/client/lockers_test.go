package client_test

import (
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/schema"
)

// deadTakers lists the processes that it is told of, each of which then ends.
type deadTakers []uint32

func (d *deadTakers) Note(pid uint32, _ paddock.Inode) client.Taker { *d = append(*d, pid); return d }
func (*deadTakers) Bars(client.Caller) bool                         { return false }
func (*deadTakers) Alive() bool                                     { return false }
func (*deadTakers) Forget()                                         {}

func TestALockIsNotedForWhoeverTookItLast(t *testing.T) {
	run(t, func(b bench) {
		var noted deadTakers
		b.client.SetTakers(&noted)
		ctx, h := b.Context(), b.create("f", os.O_RDWR)
		b.Must(h.TryLock(ctx, schema.Lock{Flock: true, PID: 1}))
		b.Must(h.Unlock(ctx, schema.Lock{Flock: true, PID: 1}))
		b.Must(h.TryLock(ctx, schema.Lock{Flock: true, PID: 2}))
		b.Must(h.TryLock(ctx, schema.Lock{Flock: true, PID: 3, Exclusive: true}))
		if !slices.Equal(noted, deadTakers{1, 2, 3}) {
			t.Fatalf("the takers that were noted are %v", noted)
		}
	})
}

func TestALockThatACloseOvertakesIsTaken(t *testing.T) {
	run(t, func(b bench) {
		ctx, h, lock := b.Context(), b.create("f", os.O_RDWR), schema.Lock{Owner: 1, Exclusive: true}
		b.Must(h.WriteAt(ctx, []byte("x"), 0))
		heal, locked := b.cutOffBlocks(), make(chan error)
		go func() { locked <- h.TryLock(ctx, lock) }()
		time.Sleep(time.Second) // it waits for the write to be published
		b.Must(b.create("f", os.O_RDONLY).DropLocks(ctx, lock.Owner))
		heal()
		b.Must(<-locked)
		b.expectErrno("a rival's lock", h.TryLock(ctx, schema.Lock{Owner: 2}), syscall.EAGAIN)
	})
}
