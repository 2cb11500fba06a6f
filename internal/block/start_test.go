package block

import (
	"flag"
	"math"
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
		v.mu.Lock()
		v.rewriteAt = math.MaxInt // so that every run replays the same journal
		for c := range uint32(ArenaBytes / chunkBytes) {
			v.log(record{recordPlace, arena + 1, c, uint32(v.pool.take())})
		}
		for r := (Range{}); r.To+pageBytes+MaxReadBytes <= ArenaBytes; {
			r = rangeAt(roundUp(r.To, pageBytes), min(MaxReadBytes, 1+random.IntN(5*MaxReadBytes)))
			v.log(rangeRecord(recordHold, arena+1, r))
			v.log(record{kind: recordSumsOf, arena: arena + 1})
			v.log(sumOfPiece(r, ZeroSums(int(r.Length()))).record())
		}
		v.mu.Unlock()
		if arena%256 == 0 || int(arena) == *startArenas-1 {
			if err := v.sync(); err != nil {
				b.Fatal(err)
			}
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
