package sim

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/paddockfs/paddock/internal/lab/history"
)

var (
	firstSeed = flag.Uint64("sim.seed", 1, "the first schedule's seed; 0 draws a new one")
	count     = flag.Uint64("sim.count", 16, "how many schedules to run, with rising seeds")
	repeat    = flag.Uint64("sim.repeat", 1, "how often to run each, since goroutines never run in the same order")
	jobs      = flag.Int("sim.jobs", runtime.GOMAXPROCS(0), "how many to run at once")
	giveUp    = flag.Int64("sim.failures", 10, "stop after this many have failed")
	sought    = flag.String("sim.seek", "", "count towards sim.failures only those whose first complaint matches this")
	evidence  = flag.String("sim.out", filepath.Join(os.TempDir(), "paddock-sim"), "where a failure leaves its log, history and pictures")
	mix       = flag.String("sim.mix", string(Anything), "which faults to draw: anything, rebuilds, healing, compaction, replicas, fences, holds, rollbacks, sets, backups, features, margins or sickness")
	debug     = flag.Bool("sim.debug", false, "log at the debug level")
	alone     = flag.Bool("sim.alone", false, "run only sim.seed, in this process")
)

// realTimeLimit is reached only if virtual time has stopped.
const realTimeLimit = 2 * time.Minute

// TestSeededSchedulesKeepEveryPromise gives each schedule a process, so that even a panic leaves its seed and log.
func TestSeededSchedulesKeepEveryPromise(t *testing.T) {
	if *alone {
		playAndJudge(t)
		return
	}
	first := *firstSeed
	if first == 0 {
		first = rand.Uint64N(1 << 50)
	}
	group, ctx := errgroup.WithContext(t.Context())
	var passed, failed, found, cpu atomic.Int64
	isSought := regexp.MustCompile(*sought).MatchString
	group.SetLimit(*jobs)
	for i, tries := uint64(0), *repeat; i < tries*(*count) && ctx.Err() == nil; i++ {
		group.Go(func() error {
			took, err := spawn(ctx, t.Name(), first+i/tries, i%tries)
			switch cpu.Add(int64(took)); {
			case ctx.Err() != nil: // enough have failed
			case err != nil:
				failed.Add(1)
				if t.Error(err); isSought(err.Error()) && found.Add(1) == *giveUp {
					return err
				}
			case passed.Add(1)%1000 == 0:
				t.Logf("%d have passed", passed.Load())
			}
			return nil
		})
	}
	group.Wait()
	t.Logf("from seed %d: %d passed and %d failed, in %v of CPU each", first, passed.Load(), failed.Load(),
		time.Duration(cpu.Load()/(passed.Load()+failed.Load())).Round(time.Millisecond))
}

var firstComplaint = regexp.MustCompile(`(?m)^(panic: .*|fatal error: .*|WARNING: DATA RACE|\s+\w+\.go:\d+: [^{].*)`)

func spawn(ctx context.Context, test string, seed, try uint64) (cpu time.Duration, err error) {
	dir := filepath.Join(*evidence, fmt.Sprintf("seed-%d-%d", seed, try))
	child := exec.CommandContext(ctx, os.Args[0], "-test.run=^"+test+"$", "-test.v", "-test.timeout="+realTimeLimit.String(),
		"-sim.alone", fmt.Sprint("-sim.seed=", seed), "-sim.out="+dir, fmt.Sprint("-sim.debug=", *debug), "-sim.mix="+*mix)
	// One thread is cheapest, and several find other orders.
	child.Env = append(os.Environ(), "GOGC=200", fmt.Sprint("GOMAXPROCS=", []int{3, 1, 1, 1, 1, 1, 1, 1}[seed%8]))
	log, err := child.CombinedOutput()
	if child.ProcessState != nil {
		cpu = child.ProcessState.UserTime() + child.ProcessState.SystemTime()
	}
	if err == nil || ctx.Err() != nil {
		return cpu, err
	}
	os.MkdirAll(dir, 0o755)
	if err := os.WriteFile(filepath.Join(dir, "log.txt"), log, 0o644); err != nil {
		return cpu, err
	}
	return cpu, fmt.Errorf("seed %d: %v; see %s\n%s", seed, err, dir, firstComplaint.Find(log))
}

func playAndJudge(t *testing.T) {
	level := slog.LevelInfo
	if *debug {
		level = slog.LevelDebug
	}
	Play(t, *firstSeed, Mix(*mix), level, func(record *history.Record) {
		verdict := record.Judge(time.Minute)
		if err := verdict.Err(); err != nil {
			t.Error(err)
		}
		if t.Failed() {
			if err := verdict.Save(*evidence); err != nil {
				t.Error(err)
			}
		}
	})
}
