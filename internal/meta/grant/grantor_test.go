package grant

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/lab/storetest"
)

// A change that reaches the gate just as its server hands the lead over must go to the next leader at once.
func TestAChangeWaitsForNoLedgerOnceItsTermHasEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		term, began := make(chan struct{}), time.Now()
		close(term)
		_, err := new(Grantor).Enter(t.Context(), term, 0, []kv.Key{schema.InodeKey(paddock.Root)}, 0)
		if waited := time.Since(began); !errors.Is(err, paddock.ErrNotLeader) || waited != 0 {
			t.Errorf("after %v of virtual time: %v", waited, err)
		}
	})
}

// stalled is a store whose views wait, as one does for a key that another partition's transaction has prepared.
type stalled struct {
	kv.DB
	until chan struct{}
}

func (s stalled) View(ctx context.Context, p paddock.Partition, fn func(kv.Tx) error) error {
	<-s.until
	return s.DB.View(ctx, p, fn)
}

func TestAKeyIsMarkedWhileItsReadWaits(t *testing.T) {
	storetest.Bubble(t, func(t *testing.T) {
		db, k := stalled{storetest.Start(t, 1), make(chan struct{})}, schema.InodeKey(paddock.Root)
		l := newLedger(t.Context(), db, 0, maxWindow)
		l.watches[1] = newWatch(1, "", time.Now().Add(maxWindow))
		replies := make(chan *FetchReply, 1)
		go func() {
			reply, _ := l.fetch(t.Context(), &FetchRequest{Watch: 1, Keys: []Wanted{{Key: string(k)}}})
			replies <- reply
		}()
		time.Sleep(time.Second)
		var marked bool
		err := db.DB.View(t.Context(), 0, func(tx kv.Tx) error { marked = tx.Get(schema.GrantMarkKey(k)) != nil; return nil })
		if err != nil || !marked || len(replies) > 0 {
			t.Errorf("before the read, marked is %v and there are %d replies: %v", marked, len(replies), err)
		}
		if close(db.until); len((<-replies).Granted) != 1 {
			t.Error("the key was not granted")
		}
	})
}
