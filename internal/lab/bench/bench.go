// Package bench puts a render farm's load on any filesystem, and checks its answers.
//
// Every load reaches the filesystem through [Mount] values. Those that [OpenMounts]
// returns make plain POSIX calls, so that Paddock and its peers run the same code.
// A seed decides names, sizes and order. Several copies, one on each machine, share
// a seed and a start time, and [Merge] adds their results up.
package bench

import (
	"context"
	"crypto/cipher"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/rpc"
	"slices"
	"sync/atomic"
	"time"

	"github.com/paddockfs/paddock/internal/wait"
)

// A Config describes one copy's part in a run.
type Config struct {
	Mounts []Mount
	// Writers is the number of threads on each mount.
	Writers int
	// Rate is what this copy offers a second, on a fixed schedule. Zero means flat out.
	Rate float64
	// Warmup comes before Duration, and only its errors and wrong answers are reported.
	Warmup, Duration time.Duration
	Seed             uint64
	// Keep is the age at which output is deleted.
	Keep time.Duration
	// TextureBytes is the size of all of Render's textures. Zero fits them to the run.
	TextureBytes uint64
	// Shape, if set, replaces MainShape in Render.
	Shape *Shape
	// BusiestDir, if set, is a directory that exists, and takes the place of the busiest.
	BusiestDir string
	// Tail, if set, is a file in which Render says where the waits of each length went.
	Tail string
	// CheckEvery says that one file in so many is read back at once through another mount.
	CheckEvery int
	// Audit reads back all output that is left at the end. Leave does not remove it.
	Audit, Leave bool

	// Victims are indexes into Mounts. They are expected to fail, and are reported apart.
	Victims []int
	// FaultEvery, if set, is how often a victim is killed or paused.
	FaultEvery time.Duration

	// FrameBytes bounds what Frames writes. DropCaches empties the page cache before it reads.
	FrameBytes int64
	DropCaches bool

	// This is copy number Copy of Copies, which all begin to warm up at Start.
	// A lone copy with no Start begins as soon as it is ready.
	Copy, Copies int
	Start        time.Time

	// Listen and Checker join the copies of Render in a ring. The copy at Checker checks half
	// of the files that this one has read back, and this one does that for whichever calls Listen.
	Listen, Checker string

	// Crew, if set, is whom the measured calls run as. The process must run under its Umask.
	Crew *Crew

	// Progress gets a line a second.
	Progress io.Writer
}

func (c *Config) validate() error {
	switch {
	case len(c.Mounts) == 0:
		return errors.New("no mount points: name them with --mounts")
	case c.Writers < 1 || c.Duration <= 0 || c.CheckEvery < 1:
		return errors.New("--writers, --duration and --check-every must be positive")
	case c.Rate < 0 || c.Warmup < 0 || c.Keep < 0 || c.FaultEvery < 0:
		return errors.New("--rate, --warmup, --keep and --fault-every cannot be negative")
	case c.TextureBytes > 0 && c.TextureBytes < minTextureBytes:
		return errors.New("--textures must be at least 64KiB")
	case c.Copy < 0 || c.Copy >= c.Copies:
		return fmt.Errorf("--copy must be between 0 and %d, one less than --copies", c.Copies-1)
	case c.Copies > 1 && c.Start.IsZero():
		return errors.New("several copies need the same --start")
	case len(c.Victims) >= len(c.Mounts):
		return errors.New("at least one mount must not be a victim")
	case c.FaultEvery > 0 && len(c.Victims) == 0:
		return errors.New("--fault-every needs two mounts or more")
	case (c.Listen == "") != (c.Checker == ""):
		return errors.New("--listen and --checker go together")
	}
	return c.Crew.validate()
}

// A run is what the threads of one load share.
type run struct {
	Config
	// root is the directory, relative to every mount, that holds all of the run's files.
	root      string
	key       cipher.Block
	survivors []int
	book      *book
	// hasParted is set once the run has hung up on its peer.
	hasParted atomic.Bool
	// peer is the copy at Checker, or nil.
	peer *rpc.Client
	// part, if set, returns once no other copy has more for this one to check.
	part func()
}

func newRun(load, unit string, c Config) (*run, error) {
	if err := c.validate(); err != nil {
		return nil, err
	}
	stamp := c.Start
	if stamp.IsZero() {
		stamp = time.Now()
	}
	r := &run{Config: c, root: fmt.Sprintf("%s-%d-%x", load, c.Seed, stamp.UnixMilli()), key: newKey(c.Seed)}
	for m := range c.Mounts {
		if !slices.Contains(c.Victims, m) {
			r.survivors = append(r.survivors, m)
		}
	}
	r.book = newBook(load, unit, c)
	return r, nil
}

// sharedRandom returns numbers on which all copies agree.
func (r *run) sharedRandom() *rand.Rand { return rand.New(rand.NewPCG(r.Seed, 0)) }

// A worker is one thread of load.
type worker struct {
	*run
	// id is unique among all copies, and never 0.
	id     uint64
	mount  int
	random *rand.Rand
	buffer []byte
	watch  stopwatch
}

func (r *run) newWorker(mount, number int) *worker {
	id := uint64(1 + number*r.Copies + r.Copy)
	return &worker{run: r, id: id, mount: mount, random: rand.New(rand.NewPCG(r.Seed, id))}
}

// workers returns Writers workers for each mount.
func (r *run) workers() []*worker {
	all := make([]*worker, len(r.Mounts)*r.Writers)
	for i := range all {
		all[i] = r.newWorker(i%len(r.Mounts), i)
	}
	return all
}

// witness picks a mount through which to check the worker's files: another, if there is one, and no victim.
func (w *worker) witness() int {
	for {
		if m := w.survivors[w.random.IntN(len(w.survivors))]; m != w.mount || len(w.survivors) == 1 {
			return m
		}
	}
}

// awaitStart waits for the agreed time, and returns it.
func (r *run) awaitStart(ctx context.Context) (time.Time, error) {
	if r.Start.IsZero() {
		return time.Now(), nil
	}
	early := time.Until(r.Start)
	if early < 0 {
		return time.Time{}, fmt.Errorf("ready %v after the start time: give a later --start", -early.Round(time.Millisecond))
	}
	start := time.Now().Add(early) // unlike r.Start, this is immune to steps of the clock
	wait.For(ctx, early)
	return start, ctx.Err()
}
