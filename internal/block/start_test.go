package block

import (
	"flag"
	"math/rand/v2"
	"testing"

	"github.com/paddockfs/paddock"
)

var startArenas = flag.Int("start.arenas", 4000, "how many full arenas BenchmarkStart has, of which 4,000 are a terabyte")

// BenchmarkStart opens a disk that is full of frames of 5 MB. Their bytes are holes, so only the journal takes room.
func BenchmarkStart(b *testing.B) {
	file, random := openTestFile(b, b.TempDir()), rand.New(rand.NewPCG(1, 1))
	v := openTestVolume(b, file)
	for arena := range paddock.ArenaID(*startArenas) {
		var pieces []Range
		for at := uint64(0); at+MaxReadBytes <= ArenaBytes; at = roundUp(pieces[len(pieces)-1].To, pageBytes) {
			pieces = append(pieces, rangeAt(at, min(MaxReadBytes, 1+random.IntN(5*MaxReadBytes))))
		}
		if err := v.appendZeros(arena+1, pieces); err != nil {
			b.Fatal(err)
		}
	}
	v.close()
	began := cpuTime()
	for b.Loop() {
		v = openTestVolume(b, file)
		if v.failsSample() {
			b.Fatal("a piece is damaged")
		}
		v.close()
	}
	b.ReportMetric((cpuTime()-began).Seconds()/float64(b.N), "CPU-s/op")
	b.ReportMetric(float64(len(v.chain)), "journal-MiB")
}
