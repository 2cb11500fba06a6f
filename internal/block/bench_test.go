package block

import (
	"crypto/rand"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
)

// These benchmarks time the layout on a real disk, with no network. Run each with -benchtime 1x.

// threeServers share the disk that has the temporary directory.
func threeServers(b *testing.B) (servers []*volume) {
	syscall.Sync()
	for range 3 {
		servers = append(servers, openTestVolume(b, openTestFile(b, b.TempDir())))
	}
	return servers
}

var benchData = func() []byte {
	data := make([]byte, MaxReadBytes)
	rand.Read(data)
	return data
}()

// A stream is one mount's copies on one server.
type stream struct {
	server *volume
	arena  paddock.ArenaID
	next   uint64
}

func (s *stream) reserve(length int) (paddock.ArenaID, Range) {
	if s.next+uint64(length) > ArenaBytes {
		s.arena, s.next = s.arena+1<<10, 0
	}
	r := rangeAt(s.next, length)
	s.next = roundUp(r.To, pageBytes)
	return s.arena, r
}

func streamsOn(servers []*volume, count int) []stream {
	streams := make([]stream, count)
	for i := range streams {
		streams[i] = stream{server: servers[i%len(servers)], arena: paddock.ArenaID(1 + i)}
	}
	return streams
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkChurn offers the main job's writes on a schedule, and discards them a few seconds later.
func BenchmarkChurn(b *testing.B) {
	const perSecond, lifeSeconds, timedSeconds, maxWaiting = 20_000, 3, 5, 4096
	streams, random := streamsOn(threeServers(b), 384), mathrand.New(mathrand.NewPCG(1, 1))
	waits := make([]time.Duration, perSecond*(lifeSeconds+1+timedSeconds))
	var running sync.WaitGroup
	waiting := make(chan struct{}, maxWaiting)
	written := map[*stream][]ArenaRanges{}
	began, cpuBegan := time.Now(), cpuTime()
	for i := range waits {
		due := began.Add(time.Duration(i) * time.Second / perSecond)
		time.Sleep(time.Until(due))
		s, length := &streams[random.IntN(len(streams))], 1024+min(63<<10, int(random.ExpFloat64()*13_000))
		if random.IntN(1000) < 15 {
			length = MaxReadBytes
		}
		arena, r := s.reserve(length)
		written[s] = append(written[s], ArenaRanges{arena, []Range{{r.From, s.next}}})
		waiting <- struct{}{}
		running.Go(func() {
			if err := s.server.append(arena, r, benchData[:length:length]); err != nil {
				b.Error(err)
			}
			if <-waiting; length < MaxReadBytes {
				waits[i] = time.Since(due)
			}
		})
		if (i+1)%(perSecond/4) == 0 {
			old := written
			written = map[*stream][]ArenaRanges{}
			if len(waits)-i > lifeSeconds*perSecond {
				running.Go(func() { discardLater(old, lifeSeconds*time.Second) })
			}
		}
	}
	cpu := cpuTime() - cpuBegan
	running.Wait()
	timed := slices.DeleteFunc(waits[perSecond*(lifeSeconds+1):], func(d time.Duration) bool { return d == 0 })
	slices.Sort(timed)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(timed[len(timed)/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(timed[len(timed)*99/100].Seconds()*1e3, "p99-ms")
	b.ReportMetric(cpu.Seconds()*1e6/float64(len(waits)), "cpu-µs/piece")
}

func discardLater(written map[*stream][]ArenaRanges, after time.Duration) {
	time.Sleep(after)
	servers := map[*volume]bool{}
	for s, pieces := range written {
		byArena := map[paddock.ArenaID]rangeSet{}
		for _, piece := range pieces {
			set := byArena[piece.Arena]
			set.add(piece.Ranges[0])
			byArena[piece.Arena] = set
		}
		for arena, set := range byArena {
			s.server.bury(arena, set)
		}
		servers[s.server] = true
	}
	for server := range servers {
		server.syncLog()
	}
}

// A slowSyncing disk takes that much longer over each sync.
type slowSyncing struct {
	*File
	by time.Duration
}

func (d slowSyncing) Sync() error {
	time.Sleep(d.by)
	return d.File.Sync()
}

// BenchmarkSurvivors gives one server its share of a farm's peak, and keeps one piece in twenty.
// Few cells then die whole, so room comes back only as fast as holes are punched.
func BenchmarkSurvivors(b *testing.B) {
	for _, by := range []time.Duration{0, 2 * time.Millisecond} {
		b.Run(fmt.Sprint("syncs+", by), func(b *testing.B) { survive(b, slowSyncing{openTestFile(b, b.TempDir()), by}) })
	}
}

func survive(b *testing.B, disk slowSyncing) {
	const perSecond, life, seconds = 4400, 3 * time.Second, 25
	server := openTestVolume(b, disk)
	streams, random := streamsOn([]*volume{server}, 90), mathrand.New(mathrand.NewPCG(1, 1))
	waits := make([]time.Duration, perSecond*seconds)
	var running sync.WaitGroup
	doomed := map[*stream][]ArenaRanges{}
	began := time.Now()
	for i := range waits {
		due := began.Add(time.Duration(i) * time.Second / perSecond)
		time.Sleep(time.Until(due))
		s, length := &streams[random.IntN(len(streams))], 1+random.IntN(60_000)
		arena, r := s.reserve(length)
		if random.IntN(20) > 0 {
			doomed[s] = append(doomed[s], ArenaRanges{arena, []Range{{r.From, s.next}}})
		}
		running.Go(func() {
			if err := server.append(arena, r, benchData[:length:length]); err != nil {
				b.Error(err)
			}
			waits[i] = time.Since(due)
		})
		if old := doomed; (i+1)%(perSecond/4) == 0 {
			doomed = map[*stream][]ArenaRanges{}
			running.Go(func() { discardLater(old, life) })
		}
	}
	var stat syscall.Stat_t
	syscall.Fstat(int(disk.file.Fd()), &stat)
	b.ReportMetric(float64(stat.Blocks*512)/float64(server.describe().UsedBytes), "taken/held")
	running.Wait()
	slices.Sort(waits)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(waits[len(waits)/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(waits[len(waits)*99/100].Seconds()*1e3, "p99-ms")
}

// BenchmarkFrames writes whole pieces as fast as they go.
func BenchmarkFrames(b *testing.B) {
	const writers, piecesEach = 48, 48
	var running sync.WaitGroup
	var done atomic.Int64
	began := time.Now()
	for _, s := range streamsOn(threeServers(b), writers) {
		running.Go(func() {
			for range piecesEach {
				if arena, r := s.reserve(MaxReadBytes); s.server.append(arena, r, benchData) == nil {
					done.Add(1)
				}
			}
		})
	}
	running.Wait()
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(done.Load())/time.Since(began).Seconds(), "MiB/s")
}
