package disk

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestLookupAgreesWithGetThroughFlushesAndLargeBatches(t *testing.T) {
	d, err := open(vfs.NewMem())
	if err != nil {
		t.Fatal(err)
	}
	defer d.Close()
	random := rand.New(rand.NewPCG(1, 2))
	key := func() []byte { return fmt.Appendf(nil, "%04d", random.IntN(5000)) }
	for round := range 2000 {
		batch := d.State.NewBatch()
		for range 10 {
			batch.Set(key(), fmt.Appendf(nil, "%200d", round), nil)
			batch.Delete(key(), nil)
		}
		switch from := key(); random.IntN(300) {
		case 0:
			batch.DeleteRange(from[:2], append(from[:2:2], '5'), nil)
		case 1:
			batch.Set(from, make([]byte, 300<<10), nil)
		}
		if err := d.State.Commit(batch, pebble.NoSync); err != nil {
			t.Fatal(err)
		}
		for range 20 {
			k := key()
			got, _ := d.Lookup(k)
			if want, _ := Get(d.State, k); !bytes.Equal(got, want) {
				t.Fatalf("round %d: %s is %q, and not %q", round, k, got, want)
			}
		}
	}
	if d.State.Flush(); len(d.unflushed.list()) > 100 {
		t.Errorf("%d filters are left", len(d.unflushed.list()))
	}
}
