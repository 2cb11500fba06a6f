package history

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/lab/storetest"
)

const partitions = 3

type fixture struct {
	*testing.T
	db kv.DB
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	return &fixture{t, storetest.Start(t, partitions)}
}

func (f *fixture) must(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) update(fn func(kv.Tx)) {
	f.Helper()
	f.must(f.db.Update(f.Context(), paddock.Control, func(tx kv.Tx) error { fn(tx); return nil }))
}

func (f *fixture) take() (n Number) {
	f.update(func(tx kv.Tx) { n = Take(tx, partitions) })
	return n
}

func (f *fixture) delete(n Number) {
	f.must(f.db.Update(f.Context(), paddock.Control, func(tx kv.Tx) error { return Delete(tx, partitions, n) }))
	for p := range paddock.Partition(partitions) {
		f.must(Prune(f.Context(), f.db, p, n))
	}
}

func (f *fixture) rows() (count int) {
	f.update(func(tx kv.Tx) {
		count = 0
		for p := range paddock.Partition(partitions) {
			for _, table := range []kv.Key{rowTable, indexTable} {
				kv.ScanAll(tx, kv.Prefix(prefixOf(p)+table), func(kv.Key, []byte) { count++ })
			}
		}
	})
	return count
}

type image map[kv.Key]string

// imageOf scans in pages of a size, so that their edges fall everywhere.
func imageOf(tx kv.Tx, size int) image {
	all := image{}
	for p := range paddock.Partition(partitions) {
		for _, table := range []schema.Table{schema.Entries, schema.Extents, schema.Subdirectories} {
			for r := table.In(p); ; {
				page := tx.Scan(r, size)
				for _, pair := range page {
					all[pair.Key] = string(pair.Value)
				}
				if len(page) < size {
					break
				}
				r = r.After(page[size-1].Key)
			}
		}
	}
	return all
}

func allKeys() (keys []kv.Key) {
	for p := range paddock.Partition(partitions) {
		inode := paddock.MakeInode(p, 255)
		for _, name := range []string{"a", "a\x01", "aa", "a\xff", "b"} {
			keys = append(keys, schema.EntryKey(inode, name))
		}
		keys = append(keys, schema.ExtentKey(inode, 0), schema.ExtentKey(inode, 1), schema.ExtentKey(inode, 256), schema.SubdirectoriesKey(inode))
	}
	return keys
}

func TestEachSnapshotKeepsItsValuesWhateverIsChangedOrDeletedAfterIt(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			f, random, keys := newFixture(t), rand.New(rand.NewPCG(seed, 0)), allKeys()
			images := map[Number]image{}
			for step := range 400 {
				switch listed := slices.Sorted(maps.Keys(images)); {
				case random.IntN(8) == 0:
					n := f.take()
					f.update(func(tx kv.Tx) { images[n] = imageOf(tx, 100) })
				case random.IntN(9) == 0 && len(listed) > 0:
					n := listed[random.IntN(len(listed))]
					f.delete(n)
					delete(images, n)
					f.expect(images, 1+random.IntN(4))
				default:
					picks := random.Uint64()
					f.update(func(tx kv.Tx) { changeSome(Keeping(tx), keys, rand.New(rand.NewPCG(picks, 0)), step) })
				}
			}
			f.expect(images, 2)
			for n := range images {
				f.delete(n)
			}
			if left := f.rows(); left > 0 {
				t.Errorf("%d rows outlast every snapshot", left)
			}
		})
	}
}

func changeSome(tx kv.Tx, keys []kv.Key, random *rand.Rand, step int) {
	for range 1 + random.IntN(6) {
		switch k := keys[random.IntN(len(keys))]; {
		case random.IntN(3) == 0:
			tx.Delete(k)
		case schema.TableOf(k) == schema.Subdirectories:
			tx.Add(k, int64(2*random.IntN(2)-1))
		default:
			tx.Put(k, fmt.Append(nil, step%3))
		}
	}
}

func (f *fixture) expect(images map[Number]image, pageSize int) {
	f.Helper()
	listed := slices.Sorted(maps.Keys(images))
	for i, n := range listed {
		f.update(func(tx kv.Tx) {
			if got := imageOf(At(tx, n), pageSize); !maps.Equal(got, images[n]) {
				f.Fatalf("snapshot %d has %q, and had %q", n, got, images[n])
			}
			for _, k := range allKeys() {
				if got := At(tx, n).Get(k); string(got) != images[n][k] {
					f.Fatalf("snapshot %d has %q under %q, and had %q", n, got, k, images[n][k])
				}
			}
		})
		older := listed[i/2]
		want := slices.DeleteFunc(slices.Sorted(slices.Values(allKeys())), func(k kv.Key) bool { return images[older][k] == images[n][k] })
		var got []kv.Key
		for p := range paddock.Partition(partitions) {
			changed, err := Changed(f.Context(), f.db, p, older, n)
			f.must(err)
			got = append(got, changed...)
		}
		if !slices.Equal(got, want) {
			f.Fatalf("from %d to %d, %q are said to differ, and %q do", older, n, got, want)
		}
	}
}

func TestNoMoveBetweenPartitionsStraddlesASnapshot(t *testing.T) {
	const movers = 6
	f := newFixture(t)
	placeOf := func(mover, turn int) kv.Key {
		return schema.EntryKey(paddock.MakeInode(paddock.Partition(turn%partitions), 1), fmt.Sprint(mover))
	}
	var moving sync.WaitGroup
	var stopped atomic.Bool
	moved := make(chan struct{})
	for mover := range movers {
		f.update(func(tx kv.Tx) { tx.Put(placeOf(mover, 0), []byte("file")) })
		moving.Go(func() {
			for turn := 0; !stopped.Load(); turn++ {
				err := f.db.Update(f.Context(), placeOf(mover, turn).Partition(), func(tx kv.Tx) error {
					tx = Keeping(tx)
					tx.Delete(placeOf(mover, turn))
					tx.Put(placeOf(mover, turn+1), []byte("file"))
					return nil
				})
				if err != nil {
					t.Error(err)
				}
				select {
				case moved <- struct{}{}:
				default:
				}
			}
		})
	}
	var taken []Number
	for range 40 {
		<-moved
		taken = append(taken, f.take())
	}
	stopped.Store(true)
	moving.Wait()
	for _, n := range taken {
		var seen image
		f.update(func(tx kv.Tx) { seen = imageOf(At(tx, n), 100) })
		names := map[string]bool{}
		for k := range seen {
			names[schema.Name(k)] = true
		}
		if len(seen) != movers || len(names) != movers {
			t.Errorf("snapshot %d has %q", n, seen)
		}
	}
}

func TestWhatComesAndGoesBetweenTwoSnapshotsLeavesNoRow(t *testing.T) {
	f, k := newFixture(t), schema.EntryKey(paddock.Root, "scratch")
	f.take()
	f.update(func(tx kv.Tx) { Keeping(tx).Put(k, []byte("file")) })
	f.update(func(tx kv.Tx) { Keeping(tx).Delete(k) })
	if left := f.rows(); left > 0 {
		t.Errorf("%d rows are left", left)
	}
}

func TestASnapshotRefusesChangesAndIsStaleOnceDeleted(t *testing.T) {
	f, k := newFixture(t), schema.EntryKey(paddock.Root, "file")
	older, newer := f.take(), f.take()
	try := func(use func(kv.Tx)) error {
		return f.db.Update(f.Context(), paddock.Control, func(tx kv.Tx) error { use(At(tx, older)); return nil })
	}
	if err := try(func(tx kv.Tx) { tx.Delete(k) }); !errors.Is(err, syscall.EROFS) {
		t.Errorf("a change gave %v", err)
	}
	f.delete(older)
	_, compared := Changed(f.Context(), f.db, paddock.Control, older, newer)
	if read := try(func(tx kv.Tx) { tx.Get(k) }); !errors.Is(read, syscall.ESTALE) || !errors.Is(compared, syscall.ESTALE) {
		t.Errorf("a read gave %v, and a comparison %v", read, compared)
	}
}
