package snapshot

import (
	"fmt"
	"testing"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/lab/storetest"
)

func TestAReadOfThePastThatWritersKeepSpoilingHoldsNoneUp(t *testing.T) {
	k := &keeper{Config: Config{Store: storetest.Start(t, 1)}}
	creates, attempts := 0, 0
	err := k.readPast(t.Context(), 0, func(tx kv.Tx) error {
		if seen := len(tx.Scan(schema.Entries.Of(paddock.Root), 100)); seen != creates {
			t.Errorf("it has %d of %d earlier names", seen, creates)
		}
		if creates++; creates > 5 {
			return nil
		}
		return k.Store.Update(t.Context(), 0, func(tx kv.Tx) error {
			attempts++
			tx.Put(schema.EntryKey(paddock.Root, fmt.Sprint(creates)), []byte("entry"))
			return nil
		})
	})
	if err != nil || creates != 2 || attempts != creates {
		t.Errorf("it ran %d times, and the creates beside it %d; error %v", creates, attempts, err)
	}
}
