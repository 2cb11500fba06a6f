package bench

import (
	"archive/tar"
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"
)

// Alone times one process on the first mount: it creates files of 4 KiB one after
// another, and then has the system's own tar, ls and rm work on a tree of as many.
func Alone(ctx context.Context, c Config, files int) (*Result, error) {
	r, err := newRun("alone", "files", c)
	if err != nil {
		return nil, err
	}
	w, m := r.newWorker(0, 0), r.Mounts[0]
	root := filepath.Join(m.Name(), r.root)
	if err := os.MkdirAll(root+"/tree", 0o755); err != nil {
		return nil, err
	}
	defer os.RemoveAll(root)
	archive := sourceArchive(w.random, files)

	start := time.Now()
	r.book.open(start)
	for i := 0; i < files && ctx.Err() == nil; i++ {
		began, data := time.Now(), content{serial: uint64(i), size: 4 << 10}
		err := w.write(m, fmt.Sprintf("%s/%s%d", r.root, word(w.random), i), syscall.O_EXCL, data)
		r.book.extra("create", "files", 0, began, data.size, err)
	}
	r.book.lasted("create", time.Since(start))

	for _, step := range []struct {
		name string
		argv []string
	}{
		{"untar", []string{"tar", "-x", "-C", "tree"}},
		{"ls -l", []string{"ls", "-lR", "tree"}},
		{"rm -r", []string{"rm", "-r", "tree"}},
	} {
		tool := exec.CommandContext(ctx, step.argv[0], step.argv[1:]...)
		tool.Dir, tool.Stdin, tool.Stderr = root, archive, r.Progress
		began := time.Now()
		if err := tool.Run(); err != nil {
			return nil, fmt.Errorf("%s: %w", step.name, err)
		}
		r.book.batch(step.name, "files", int64(files), time.Since(began))
	}
	return r.book.close(), nil
}

// sourceArchive returns a tar archive of small files, twenty to a directory.
func sourceArchive(random *rand.Rand, files int) io.Reader {
	var archive bytes.Buffer
	out := tar.NewWriter(&archive) // cannot fail: it writes to memory, and every header is valid
	noise := rand.NewChaCha8([32]byte{byte(random.Uint32())})
	dirs := []string{"."}
	for i := range files {
		if i%20 == 0 {
			dirs = append(dirs, fmt.Sprintf("%s/%s%d", dirs[random.IntN(len(dirs))], word(random), i))
			out.WriteHeader(&tar.Header{Typeflag: tar.TypeDir, Name: dirs[len(dirs)-1], Mode: 0o755, ModTime: time.Now()})
		}
		name, size := fmt.Sprintf("%s/%s%d", dirs[len(dirs)-1], word(random), i), smallSize(random)
		out.WriteHeader(&tar.Header{Name: name, Size: size, Mode: 0o644, ModTime: time.Now()})
		io.CopyN(out, noise, size)
	}
	out.Close()
	return &archive
}
