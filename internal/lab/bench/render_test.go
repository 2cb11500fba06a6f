package bench

import (
	"errors"
	"os"
	"path"
	"strings"
	"syscall"
	"testing"
	"time"
)

// oneRenderer returns a thread of the main job on a small tree, for a test to step, and the directory that holds the tree.
func oneRenderer(t *testing.T) (*renderer, string) {
	t.Parallel()
	c, dir := local(t)
	c.Keep, c.TextureBytes = time.Hour, textureFiles*tileBytes*3/2
	r, err := newRun("render", "files", c)
	wantRight(t, err)
	random := r.sharedRandom()
	tree := newTree(random, r.root, textureFiles, 8)
	textures, err := r.addTextures(random, tree)
	wantRight(t, err)
	wantRight(t, r.plant(t.Context(), tree))
	r.book.open(time.Now())
	return newRenderer(newPublisher(r.newWorker(0, 0), tree.outputs), &scene{inputs: tree.inputs, grows: true}, textures), dir + "/"
}

func wantRight(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func wantWrong(t *testing.T, err error, complaint string) {
	t.Helper()
	if !errors.Is(err, errWrong) || !strings.Contains(err.Error(), complaint) {
		t.Errorf("got %v, want a wrong answer with %q", err, complaint)
	}
}

func TestAStaleInputIsCaughtByReadAndByStat(t *testing.T) {
	r, dir := oneRenderer(t)
	input := dir + r.scene.inputs[0].path
	for version := range uint64(2) {
		old, err := os.ReadFile(input)
		wantRight(t, err)
		r.scene.publish(r.worker, 0, 2*version+1)
		wantRight(t, errors.Join(r.scene.load(0), r.scene.stat(0), os.WriteFile(input, old, 0o644)))
		wantWrong(t, r.scene.load(0), "stale")
		wantWrong(t, r.scene.stat(0), "stale")
		r.scene.publish(r.worker, 0, 2*version+2)
	}
	for _, i := range []int{0, commonInputs} {
		wantRight(t, os.Truncate(dir+r.scene.inputs[i].path, r.scene.size(i, 5)))
		wantWrong(t, r.scene.stat(i), "no version")
	}
}

func TestEveryTileIsChecked(t *testing.T) {
	r, dir := oneRenderer(t)
	ofAnotherCopy := &textures{files: r.textures.files}
	for range 20 {
		wantRight(t, errors.Join(r.textures.readTile(r.worker, 0), ofAnotherCopy.readTile(r.worker, 0)))
	}
	texture := r.textures.files[0]
	wantRight(t, os.Truncate(dir+texture.path, 0))
	wantWrong(t, r.textures.readTile(r.worker, 0), "ends at")
	wantRight(t, os.Truncate(dir+texture.path, texture.size))
	wantWrong(t, r.textures.readTile(r.worker, 0), "other bytes")
}

func TestAListingIsChecked(t *testing.T) {
	r, dir := oneRenderer(t)
	o := r.newOutput(r.dirs[0])
	wantRight(t, errors.Join(r.fill(o, 1, syscall.O_EXCL, true), r.list(r.dirs[0]), os.Rename(dir+o.path, dir+o.draft())))
	wantWrong(t, r.list(r.dirs[0]), "after it was removed")
	wantRight(t, os.Remove(dir+o.draft()))
	wantWrong(t, r.list(r.dirs[0]), "not listed")
	o.doubtful = true
	wantRight(t, r.list(r.dirs[0]))
}

func TestTheBusiestDirectoryGetsAFifthOfTheFiles(t *testing.T) {
	const files = 10_000
	r, _ := oneRenderer(t)
	busiest := 0
	for range files {
		dir, err := r.outputDir()
		wantRight(t, err)
		if dir.path == r.dirs[0] {
			busiest++
		}
	}
	if busiest < files*16/100 || busiest > files*24/100 || len(r.ownDirs) == 0 {
		t.Errorf("the busiest got %d of %d files, and %d directories were made", busiest, files, len(r.ownDirs))
	}
}

// A lateWriter is a file whose close writes to whatever has its name by then.
type lateWriter struct {
	File
	path string
}

func (f lateWriter) Close() error {
	return errors.Join(os.WriteFile(f.path, []byte("late"), 0o644), f.File.Close())
}

func TestAVictimThatChangesARerunsFileIsCaught(t *testing.T) {
	r, dir := oneRenderer(t)
	givenUp := func() bool { return true }
	r.rerun(1, givenUp)
	wantRight(t, r.book.close().Err())
	m := r.Mounts[1]
	r.survivors, r.Mounts = []int{0}, []Mount{r.Mounts[0], faulty{m, func(name string, flags int) (File, error) {
		file, err := m.Open(name, flags)
		return lateWriter{file, path.Join(dir, name)}, err
	}}}
	r.rerun(1, givenUp)
	if result := r.book.close(); result.Wrong != 1 {
		t.Errorf("%+v", result.Tally)
	}
}

type sized struct {
	Mount
	free uint64
}

func (s sized) FreeBytes() (uint64, error) { return s.free, nil }

func TestTexturesFitTheRun(t *testing.T) {
	for name, test := range map[string]struct {
		Config
		free, want uint64
	}{
		"full":        {Config{}, 1 << 40, 1 << 30},
		"little room": {Config{}, 100e6, 10e6},
		"short":       {Config{Rate: 10, Copies: 1, Duration: time.Second}, 1 << 40, 10 * tileBytes},
		"starts soon": {Config{Start: time.Now().Add(3 * time.Second)}, 1 << 40, minTextureBytes},
		"asked for":   {Config{TextureBytes: 2e9}, 100e6, 2e9},
	} {
		test.Mounts = []Mount{sized{free: test.free}}
		r := run{Config: test.Config, survivors: []int{0}}
		if got, err := r.textureBytes(); got != test.want || err != nil {
			t.Errorf("%s: got %d bytes and %v, want %d", name, got, err, test.want)
		}
	}
}
