package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/store/host"
)

func TestAPeekClaimsNothing(t *testing.T) {
	t.Parallel()
	everywhere(t, func(t *testing.T, c *cluster, s *Store) {
		attempts := 0
		c.must(s.Update(FirstTriedAt(t.Context(), time.Now()), 0, func(tx kv.Tx) error {
			kv.Peek(tx, key(0, "time"))
			kv.PeekRange(tx, table(0), 10)
			tx.Put(key(0, "entry"), []byte("v"))
			return s.Update(t.Context(), 0, func(other kv.Tx) error {
				attempts++
				other.Max(key(0, "time"), 1)
				return nil
			})
		}))
		if attempts != 1 {
			t.Errorf("a change to the key took %d attempts", attempts)
		}
	})
}

func TestATransactionCountsWhatItReadsAndChanges(t *testing.T) {
	t.Parallel()
	everywhere(t, func(t *testing.T, c *cluster, s *Store) {
		c.put(key(0, "k"), strings.Repeat("v", 1000))
		c.must(s.Update(t.Context(), 0, func(tx kv.Tx) error {
			tx.Get(key(0, "k"))
			tx.Scan(table(0), 10)
			tx.Put(key(1, "k"), make([]byte, 500))
			if weight := kv.Weight(tx); weight < 2500 || weight > 2700 {
				t.Errorf("it weighs %d bytes", weight)
			}
			return nil
		}))
	})
}

// Between two partitions of one server, no limit on messages stops such a part.
func TestAPartThatNoFollowerCouldBeSentIsNotPrepared(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 2, func(t *testing.T, c *cluster) {
		c.boot()
		l := c.leader(1).store().leader(1)
		request := &partRequest{Part: part{Partition: 1, Term: l.term.Number}, ID: txID{Term: 1, Number: 1}}
		for i := range 17 {
			request.Part.Reads = append(request.Part.Reads, read{From: key(1, i) + kv.Key(make([]byte, 1<<20)), At: l.term.Committed()})
		}
		if _, err := l.servePrepare(within(t, 5*time.Second), request); !errors.Is(err, syscall.E2BIG) {
			t.Fatalf("it gave %v", err)
		}
		c.put(key(1, "k"), "v")
	})
}

func TestASnapshotAfterARangeWaitsForNoOtherOutcome(t *testing.T) {
	t.Parallel()
	simulate(t, 3, 2, func(t *testing.T, c *cluster) {
		c.boot()
		c.put(key(1, "wanted"), "v")
		s := c.leader(1).store()
		l := s.leader(1)
		l.mu.Lock()
		l.hold(txID{}, &part{Partition: 1, Changes: []change{{Key: key(1, "undecided")}}})
		l.mu.Unlock()
		if _, err := s.SnapshotAfter(within(t, time.Second), kv.Only(key(1, "undecided"))); !paddock.Transient(err) {
			t.Errorf("a snapshot of a prepared key gave %v", err)
		}
		snapshot, err := s.SnapshotAfter(within(t, time.Second), kv.Only(key(1, "other")))
		c.must(err)
		defer snapshot.Close()
		if value, err := snapshot.Get(key(1, "wanted")); string(value) != "v" {
			t.Errorf("it has %q; error %v", value, err)
		}
	})
}

func TestManyScansLoseJustWhenOneOfThemWould(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	var w window
	w.init(0)
	for seq := host.Seq(1); seq <= 400; seq++ {
		if seq%150 == 0 {
			w.age(seq)
		}
		w.write(randomKey(random), nil, seq)
	}
	for range 500 {
		through := 200 + host.Seq(random.IntN(200))
		var reads []read
		var last read
		for len(reads) < 3*searchedChanges {
			last = randomRead(random)
			if last.At = host.Seq(140 + random.IntN(260)); w.overwriter(last, through) == 0 {
				reads = append(reads, last)
			}
		}
		last = randomRead(random)
		last.At = host.Seq(140 + random.IntN(260))
		reads = slices.Insert(reads, random.IntN(len(reads)), last)
		if got, want := w.overwriterOfAny(reads, through), w.overwriter(last, through); (got == 0) != (want == 0) {
			t.Fatalf("%#v was overwritten by %d, and among others by %d", last, want, got)
		}
	}
}

// Were any of these steps quadratic, it would compare 400 million keys, and take many times as long as it may.
func TestATransactionOfManyScansIsCheckedInLinearTime(t *testing.T) {
	const n = 20_000
	at := func(i int) kv.Key { return kv.Key(fmt.Sprintf("\x00\x01tonestem!%08d", i)) }
	var w window
	w.init(0)
	table, h, p := newLockTable(), &holder{released: make(chan struct{})}, &part{}
	costOf := func(work func()) time.Duration {
		var before, after syscall.Rusage
		syscall.Getrusage(syscall.RUSAGE_SELF, &before)
		work()
		syscall.Getrusage(syscall.RUSAGE_SELF, &after)
		return time.Duration(after.Utime.Nano() - before.Utime.Nano())
	}
	linear := costOf(func() {
		for i := range n {
			w.write(at(6*i), nil, host.Seq(i+1))
			p.Reads, p.Changes = append(p.Reads, read{From: at(6*i + 1), To: at(6*i + 2)}), append(p.Changes, change{Key: at(6*i + 2)})
		}
	})
	checks := costOf(func() {
		for i := range n {
			table.add(h, read{From: at(6*i + 3), To: at(6*i + 4)}, claimed)
			table.add(h, read{From: at(6*i + 5)}, claimed)
		}
		if table.blockerOf(p, ticket{}, true) != nil || w.overwriterOfAny(p.Reads, n) != 0 {
			t.Error("it has met keys that it does not touch")
		}
		table.release(h)
	})
	if checks > 40*linear+time.Second/2 {
		t.Errorf("the checks took %v of a processor, and to make the keys %v", checks, linear)
	}
}
