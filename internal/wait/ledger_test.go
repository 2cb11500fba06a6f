package wait

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestALedgerCountsNoMomentTwice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var l Ledger
		ctx := context.WithValue(t.Context(), LedgerKey{}, &l)
		for range 2 {
			outer := Begin(ctx, "outer")
			time.Sleep(time.Second)
			inner := Begin(ctx, "inner")
			outer.End()
			time.Sleep(time.Second)
			inner.End()
			time.Sleep(time.Minute)
		}
		Begin(ctx, "unfinished")
		time.Sleep(time.Second)
		if got, want := l.Entries(), []Entry{{"outer", 2, 4 * time.Second}, {"unfinished", 1, time.Second}}; !slices.Equal(got, want) {
			t.Errorf("the ledger has %v, and should have %v", got, want)
		}
		Begin(t.Context(), "with no ledger").End()
	})
}
