package grant

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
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
