package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// A file's path has this many components below the mount point.
	minDepth, maxDepth = 6, 10
	inputDirs          = 64
	inputFiles         = 1024
	outputDirs         = 512
)

// A tree is the directories and shared inputs that a load starts from. Every copy works out the same one.
type tree struct {
	// levels[n] has the directories that are n+1 deep.
	levels   [maxDepth][]string
	inputs   []input
	textures []input
	outputs  []string
}

type input struct {
	path string
	content
}

func newTree(random *rand.Rand, root string, inputs, outputs int) *tree {
	t := &tree{}
	t.add(root)
	if inputs > 0 {
		dirs := t.grow(random, root+"/in", inputDirs)
		for i := range inputs {
			name := fmt.Sprintf("%s/%s%d.%s", dirs[random.IntN(len(dirs))], word(random), i, extension(random))
			t.inputs = append(t.inputs, input{name, content{serial: uint64(i), size: smallSize(random)}})
		}
	}
	t.outputs = t.grow(random, root+"/out", outputs)
	return t
}

// grow adds n directories for files, which share their upper levels as shows, sequences and shots do.
func (t *tree) grow(random *rand.Rand, top string, n int) []string {
	var names [maxDepth][3]string
	for level := range names {
		for i := range names[level] {
			names[level][i] = word(random)
		}
	}
	leaves := make([]string, n)
	for i := range leaves {
		dir := top
		depth := minDepth + random.IntN(maxDepth-minDepth+1)
		for level := strings.Count(top, "/") + 1; level < depth-2; level++ {
			dir += "/" + names[level][random.IntN(len(names[level]))]
		}
		leaves[i] = fmt.Sprintf("%s/%s%d", dir, word(random), i)
		t.add(leaves[i])
	}
	return leaves
}

func (t *tree) add(dir string) {
	for ; dir != "."; dir = path.Dir(dir) {
		if level := &t.levels[strings.Count(dir, "/")]; !slices.Contains(*level, dir) {
			*level = append(*level, dir)
		}
	}
}

func word(random *rand.Rand) string {
	letters := make([]byte, 3+random.IntN(10))
	for i := range letters {
		letters[i] = byte('a' + random.IntN(26))
	}
	return string(letters)
}

func extension(random *rand.Rand) string {
	all := [...]string{"exr", "tx", "usd", "json", "abc", "log"}
	return all[random.IntN(len(all))]
}

// popularity draws indexes below n. Of 512, the first gets 6% of the draws and the first ten a third.
func popularity(random *rand.Rand, n int) *rand.Zipf {
	return rand.NewZipf(random, 1.1, 4, uint64(n-1))
}

// plant makes the tree if this is the first copy. The others see a finished tree by the start time.
func (r *run) plant(ctx context.Context, t *tree) error {
	if r.Copy != 0 {
		return nil
	}
	began := time.Now()
	for depth, level := range t.levels {
		err := r.share(ctx, len(level), func(_ *worker, m Mount, i int) error { return blame("mkdir", level[i], m.Mkdir(level[i])) })
		if err == nil && depth == 0 && len(level) > 0 && r.Crew != nil {
			err = blame("share", r.root, r.Crew.admit(path.Join(r.Mounts[r.survivors[0]].Name(), r.root)))
		}
		if err != nil {
			return err
		}
	}
	files := slices.Concat(t.inputs, t.textures)
	err := r.share(ctx, len(files), func(w *worker, m Mount, i int) error {
		return w.write(m, files[i].path, syscall.O_EXCL, files[i].content)
	})
	if err == nil {
		fmt.Fprintf(r.Progress, "made %s in %.1f s\n", r.root, time.Since(began).Seconds())
	}
	return err
}

// uproot removes the tree, unless other copies may still be using it.
func (r *run) uproot(ctx context.Context, t *tree) error {
	if r.Leave || r.Copies > 1 {
		return nil
	}
	fmt.Fprintf(r.Progress, "removing %s\n", r.root)
	files := slices.Concat(t.inputs, t.textures)
	err := r.share(ctx, len(files), func(_ *worker, m Mount, i int) error { return m.Unlink(files[i].path) })
	for _, level := range slices.Backward(t.levels[:]) {
		if err == nil {
			err = r.share(ctx, len(level), func(_ *worker, m Mount, i int) error { return m.Rmdir(level[i]) })
		}
	}
	if errors.Is(err, syscall.ENOTEMPTY) {
		return nil // a thread that never came back has left files
	}
	return blame("remove", r.root, err)
}

// share spreads n unmeasured tasks over the mounts that are no victims.
func (r *run) share(ctx context.Context, n int, task func(w *worker, m Mount, i int) error) error {
	const threads = 32
	var next atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for thread := range threads {
		w := r.newWorker(r.survivors[thread%len(r.survivors)], thread)
		group.Go(func() error {
			for i := int(next.Add(1)) - 1; i < n && ctx.Err() == nil; i = int(next.Add(1)) - 1 {
				if err := task(w, r.Mounts[w.mount], i); err != nil {
					return err
				}
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}
