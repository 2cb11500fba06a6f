package store

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/store/host"
)

func randomKey(random *rand.Rand) kv.Key {
	k := []byte("\x00\x01tabcdef")
	k[2] += byte(random.IntN(5) / 3)
	for range random.IntN(5) { // so that keys end before, at and after the end of a stem
		k = append(k, "\x00\x01\xff"[random.IntN(3)])
	}
	return kv.Key(k)
}

func randomRead(random *rand.Rand) read {
	from := randomKey(random)
	return read{From: from, To: []kv.Key{"", randomKey(random), kv.Prefix(from).To, kv.Prefix(stemOf(from)).To, kv.Prefix(from[:tableBytes]).To}[random.IntN(5)]}
}

func TestTheWindowFindsExactlyTheWritesThatARangeCovers(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var w window
	w.init(0)
	var all []read
	for seq := host.Seq(1); seq <= 400; seq++ {
		if seq%150 == 0 {
			w.age(seq)
		}
		all = append(all, read{From: randomKey(random), At: seq})
		w.write(all[seq-1].From, nil, seq)
	}
	for range 5000 {
		r := randomRead(random)
		r.At = w.floor.load() + host.Seq(random.IntN(200))
		through := r.At + host.Seq(random.IntN(200))
		var got, want []host.Seq
		for written := range w.since(r, through) {
			got = append(got, written.seq())
		}
		for _, written := range slices.Backward(all) {
			if r.At < written.At && written.At <= through && r.covers(written.From) {
				want = append(want, written.At)
			}
		}
		if w.isStill(r) && len(want) > 0 {
			t.Fatalf("%q to %q is still after %d, but has the writes %v", r.From, r.To, r.At, want)
		}
		if !slices.Equal(got, want) {
			t.Fatalf("%q to %q, after %d and through %d: got %v, want %v", r.From, r.To, r.At, through, got, want)
		}
	}
}
