package history

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/lab/storetest"
)

const dir paddock.Inode = 7

type fixture struct {
	*testing.T
	db kv.DB
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	f := &fixture{t, storetest.Start(t, 1)}
	f.update(func(tx kv.Tx) { schema.Put(tx, schema.InodeKey(dir), &schema.Inode{}) })
	return f
}

func (f *fixture) update(fn func(kv.Tx)) {
	f.Helper()
	if err := f.db.Update(f.Context(), paddock.Control, func(tx kv.Tx) error { fn(Keeping(tx)); return nil }); err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) take() (n Number) {
	f.update(func(tx kv.Tx) { n = Take(tx, 1, 0, &schema.Snapshot{}) })
	return n
}

func (f *fixture) prune(n Number) {
	for more := true; more; {
		f.update(func(tx kv.Tx) {
			marks := kv.ScanKeys(tx, schema.HistoryIndexOf(paddock.Control, n, n), 100)
			more = len(marks) > 0
			for _, mark := range marks {
				Prune(tx, mark, NewestBefore(tx, paddock.Control, n))
			}
		})
	}
}

func (f *fixture) rows() (count int) {
	f.update(func(tx kv.Tx) {
		count = 0
		for _, table := range []schema.Table{schema.History, schema.HistoryIndex} {
			kv.ScanAll(tx, table.In(paddock.Control), func(kv.Key, []byte) { count++ })
		}
	})
	return count
}

type image map[kv.Key]string

// imageAt scans in pages of a size, so that their edges fall everywhere.
func (f *fixture) imageAt(n Number, size int) (shown image) {
	f.update(func(tx kv.Tx) {
		shown, tx = image{}, At(tx, n)
		for _, rest := range []kv.Range{schema.Entries.Of(dir), schema.Extents.Of(dir)} {
			for page := tx.Scan(rest, size); len(page) > 0; page = tx.Scan(rest.After(page[len(page)-1].Key), size) {
				for _, pair := range page {
					if shown[pair.Key] = string(pair.Value); string(tx.Get(pair.Key)) != string(pair.Value) {
						f.Errorf("a scan and a get differ at %q", pair.Key)
					}
				}
			}
		}
	})
	return shown
}

// Some names begin with others, and some offsets end in a zero byte, as the bounds of a scan do.
func anyKey(random *rand.Rand) kv.Key {
	if random.IntN(2) == 0 {
		return schema.ExtentKey(dir, uint64(random.IntN(4)*255+random.IntN(3)))
	}
	return schema.EntryKey(dir, []string{"a", "b"}[random.IntN(2)]+[]string{"", "\x01", "a", "\xff"}[random.IntN(4)])
}

func TestEverySnapshotStaysAsItWasWhileOthersAreDeletedAndPrunedInAnyOrder(t *testing.T) {
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 2))
	live, images := image{}, map[Number]image{}
	var unpruned []Number
	for step := range 1500 {
		switch listed, kind := slices.Sorted(maps.Keys(images)), random.IntN(20); {
		case kind < 3:
			images[f.take()] = maps.Clone(live)
		case kind < 6 && len(listed) > 2:
			n := listed[random.IntN(len(listed))]
			f.update(func(tx kv.Tx) { Delete(tx, 1, 0, n) })
			delete(images, n)
			unpruned = append(unpruned, n)
		case kind < 10 && len(unpruned) > 0:
			at := random.IntN(len(unpruned))
			f.prune(unpruned[at])
			unpruned = slices.Delete(unpruned, at, at+1)
		case kind < 14:
			k := anyKey(random)
			f.update(func(tx kv.Tx) { tx.Delete(k) })
			delete(live, k)
		default:
			k := anyKey(random)
			live[k] = fmt.Sprint(step)
			f.update(func(tx kv.Tx) { tx.Put(k, []byte(live[k])) })
		}
		for n, want := range images {
			if step%10 == 0 && !maps.Equal(f.imageAt(n, 1+step/10%5), want) {
				t.Fatalf("at step %d, snapshot %d shows %q, and not %q", step, n, f.imageAt(n, 100), want)
			}
		}
	}
	for n := range images {
		f.update(func(tx kv.Tx) { Delete(tx, 1, 0, n) })
		unpruned = append(unpruned, n)
	}
	for _, n := range unpruned {
		f.prune(n)
	}
	if rows := f.rows(); rows > 0 {
		t.Errorf("%d rows are left", rows)
	}
}

func TestADirectoryThatHasBeenEmptiedIsListedAcrossManyPagesOfHistory(t *testing.T) {
	f, images := newFixture(t), map[Number]image{}
	for round := range 4 {
		live := image{}
		f.update(func(tx kv.Tx) {
			for i := range rowsPerPage {
				if k := schema.EntryKey(dir, fmt.Sprint(i)); round < 3 {
					live[k] = fmt.Sprint(round)
					tx.Put(k, []byte(live[k]))
				} else {
					tx.Delete(k)
				}
			}
		})
		images[f.take()] = live
	}
	for n, want := range images {
		if got := f.imageAt(n, 1000); !maps.Equal(got, want) {
			t.Errorf("snapshot %d shows %d entries, which are not its %d", n, len(got), len(want))
		}
	}
}

func TestWhatComesAndGoesBetweenTwoSnapshotsLeavesNoRow(t *testing.T) {
	f := newFixture(t)
	const file = dir + 1
	keys, n := []kv.Key{schema.EntryKey(dir, "draft"), schema.ExtentKey(file, 1), schema.InodeKey(file)}, f.take()
	f.update(func(tx kv.Tx) {
		for _, k := range keys {
			schema.Put(tx, k, &schema.Inode{Born: n})
		}
	})
	if rows := f.rows(); rows != 2 {
		t.Errorf("a new file has %d rows, and should have only its name's and the mark of that", rows)
	}
	for _, k := range keys {
		f.update(func(tx kv.Tx) { tx.Delete(k) })
	}
	if rows := f.rows(); rows > 0 {
		t.Errorf("%d rows are left", rows)
	}
}

func TestADeletedSnapshotIsStaleAndAListedOneCannotBeChanged(t *testing.T) {
	f := newFixture(t)
	deleted, listed := f.take(), f.take()
	f.update(func(tx kv.Tx) { Delete(tx, 1, 0, deleted) })
	for want, use := range map[error]func(kv.Tx){
		syscall.ESTALE: func(tx kv.Tx) { At(tx, deleted).Get(schema.InodeKey(dir)) },
		syscall.EROFS:  func(tx kv.Tx) { At(tx, listed).Delete(schema.InodeKey(dir)) },
	} {
		if err := f.db.Update(t.Context(), paddock.Control, func(tx kv.Tx) error { use(tx); return nil }); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

func TestAChangeThatASnapshotOvertakesIsNotInIt(t *testing.T) {
	f, k := newFixture(t), schema.EntryKey(dir, "frame")
	f.update(func(tx kv.Tx) { tx.Put(k, []byte("old")) })
	var n Number
	f.update(func(tx kv.Tx) {
		if tx.Put(k, []byte("new")); n == 0 {
			n = f.take()
		}
	})
	if got := f.imageAt(n, 1); got[k] != "old" {
		t.Errorf("the snapshot shows %q", got)
	}
}
