package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"io"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

// local returns a short run on two views of one new directory.
func local(t *testing.T) (Config, string) {
	dir := t.TempDir()
	mounts, release, err := OpenMounts([]string{dir, dir})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(release)
	return Config{Mounts: mounts, Writers: 2, Rate: 400, Duration: time.Second, Keep: 100 * time.Millisecond,
		Seed: 7, CheckEvery: 1, Audit: true, FrameBytes: 50e6, TextureBytes: 1e6, Copies: 1, Progress: io.Discard}, dir
}

func must(t *testing.T) func(*Result, error) *Result {
	return func(r *Result, err error) *Result {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return r
	}
}

func TestSizesAreThoseOfTheMainJob(t *testing.T) {
	const draws = 1_000_000
	random := rand.New(rand.NewPCG(1, 2))
	var small, total, largest int64
	for range draws {
		size := outputSize(random)
		total, largest = total+size, max(largest, size)
		if size <= 64<<10 {
			small++
		}
	}
	if mean := total / draws; small/1000 < 948 || small/1000 > 951 || mean < 29_000 || mean > 31_000 || largest < 7<<20 || largest > 8<<20 {
		t.Errorf("%d small, mean %d, largest %d", small, mean, largest)
	}
}

func TestPathsAreSixToTenDeep(t *testing.T) {
	tree := newTree(rand.New(rand.NewPCG(1, 2)), "root", inputFiles, outputDirs)
	depths := map[int]bool{}
	for _, in := range tree.inputs {
		depths[strings.Count(in.path, "/")+1] = true
	}
	for _, dir := range tree.outputs {
		depths[strings.Count(dir, "/")+2] = true
	}
	if len(depths) != 5 || !depths[6] || !depths[10] {
		t.Errorf("depths are %v", depths)
	}
}

func TestEveryLoadFindsALocalDiskRightAndLeavesNothing(t *testing.T) {
	for name, load := range map[string]func(context.Context, Config) (*Result, error){
		"render": Render, "jobstart": JobStart, "frames": Frames, "trees": Trees,
		"hotdir": func(ctx context.Context, c Config) (*Result, error) { return HotDir(ctx, c, 1, 4096) },
		"alone":  func(ctx context.Context, c Config) (*Result, error) { return Alone(ctx, c, 50) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, dir := local(t)
			if name == "jobstart" {
				c.Rate = 20
			}
			r := must(t)(load(t.Context(), c))
			if r.Err() != nil || r.Done == 0 && len(r.Parts) == 0 {
				t.Errorf("%+v", r.Tally)
			}
			if left, _ := os.ReadDir(dir); len(left) > 0 {
				t.Errorf("left %v", left)
			}
		})
	}
}

func TestFramesAreOfferedNoFasterThanTheRate(t *testing.T) {
	c, _ := local(t)
	c.Rate, c.FrameBytes = 0.5, 200e6
	if done := must(t)(Frames(t.Context(), c)).Parts[0].Done; done != 1 {
		t.Errorf("%d frames were written when one was due", done)
	}
}

// A faulty mount changes what Open does.
type faulty struct {
	Mount
	open func(path string, flags int) (File, error)
}

func (f faulty) Open(path string, flags int) (File, error) { return f.open(path, flags) }

// stale remembers the first bytes that it reads under each name.
func stale(m Mount) Mount {
	var seen sync.Map
	return faulty{m, func(path string, flags int) (File, error) {
		file, err := m.Open(path, flags)
		if err != nil || flags != syscall.O_RDONLY {
			return file, err
		}
		data, err := io.ReadAll(file)
		first, _ := seen.LoadOrStore(path, string(data))
		return struct {
			*strings.Reader
			io.WriteCloser
		}{strings.NewReader(first.(string)), file}, err
	}}
}

func TestAStaleCacheIsCaught(t *testing.T) {
	for name, load := range map[string]func(context.Context, Config) (*Result, error){"render": Render, "jobstart": JobStart} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, _ := local(t)
			c.Mounts = []Mount{c.Mounts[0], stale(c.Mounts[1])}
			c.Rate, c.Duration, c.Keep = 100, 4*time.Second, time.Hour
			if r := must(t)(load(t.Context(), c)); r.Wrong == 0 || r.Err() == nil {
				t.Errorf("%+v", r.Tally)
			}
		})
	}
}

func TestAStallIsChargedToTheFilesBehindIt(t *testing.T) {
	t.Parallel()
	c, _ := local(t)
	m := c.Mounts[0]
	stall := sync.OnceFunc(func() { time.Sleep(c.Duration) })
	c.Writers, c.Mounts = 1, []Mount{faulty{m, func(path string, flags int) (File, error) {
		stall()
		return m.Open(path, flags)
	}}}
	// Only one call was slow, but half of the files were due in the first half of it.
	if r := must(t)(HotDir(t.Context(), c, 1, 4096)); r.Waits.P50 < 490 || r.LongestStall < 1000 {
		t.Errorf("%+v", r.Tally)
	}
}

func TestAVictimIsReportedApart(t *testing.T) {
	t.Parallel()
	c, _ := local(t)
	dead := faulty{c.Mounts[1], func(string, int) (File, error) { return nil, syscall.ENOTCONN }}
	c.Mounts, c.Victims, c.Rate = []Mount{c.Mounts[0], dead}, []int{1}, 100
	if r := must(t)(Render(t.Context(), c)); r.Err() != nil || r.Done == 0 || r.Victims.Errors == 0 || r.Victims.Done > 0 {
		t.Errorf("survivors %+v, victims %+v", r.Tally, r.Victims)
	}
}

func TestCopiesShareOneDirectoryAndMerge(t *testing.T) {
	t.Parallel()
	results := twoCopies(t, 3*time.Second, func(ctx context.Context, c Config) (*Result, error) {
		r, err := HotDir(ctx, c, 1, 4096)
		text, _ := json.Marshal(r)
		decoded := new(Result)
		return decoded, cmp.Or(err, json.Unmarshal(text, decoded))
	})
	sum := must(t)(Merge(results))
	if sum.Err() != nil || sum.Done != results[0].Done+results[1].Done || sum.Offered != 800 ||
		sum.Waits.P99 < min(results[0].Waits.P99, results[1].Waits.P99) {
		t.Errorf("%+v", sum.Tally)
	}
	if _, err := Merge([]*Result{results[0], results[0]}); err == nil {
		t.Error("one copy was accepted twice")
	}
}
