package main

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/mount"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	warmsAtOnce   = 8
	warmStepBytes = 16 << 20
)

func newWarmCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "warm PATH...",
		Short: "Fetch files to the cache on this node's disk",
		Long: `Warm fetches each file, and all that is beneath each directory, with your own permissions. Their mount needs --cache-dir.
It follows a symbolic link only if you name it. It names what it cannot read, warms the rest, and then exits with 1.`,
		Example: `  paddock warm /mnt/farm/assets/textures`,
		Args:    cobra.MinimumNArgs(1),
		RunE:    func(command *cobra.Command, args []string) error { return new(warming).run(command.Context(), args) },
	}
}

type warming struct {
	files        []warmFile
	total        uint64
	done, failed atomic.Uint64
}

type warmFile struct {
	path string
	size uint64
}

func (w *warming) run(ctx context.Context, paths []string) error {
	if err := w.list(ctx, paths); err != nil {
		return err
	}
	showing, stop := context.WithCancel(ctx)
	shown := make(chan struct{})
	go func() {
		defer close(shown)
		w.show(showing)
	}()
	var all errgroup.Group
	all.SetLimit(warmsAtOnce)
	for _, file := range w.files {
		all.Go(func() error {
			w.complain(w.warm(ctx, file))
			return nil
		})
	}
	_ = all.Wait()
	stop()
	if <-shown; ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if failed := w.failed.Load(); failed > 0 {
		return fmt.Errorf("%s could not be warmed", english.Plural(int(failed), "path", ""))
	}
	fmt.Printf("Warmed %s in %s.\n", humanize.IBytes(w.total), english.Plural(len(w.files), "file", ""))
	return nil
}

// list fails if a mount has no cache that can hold its share of the files.
func (w *warming) list(ctx context.Context, paths []string) error {
	rooms, needs, seen := map[uint64]uint64{}, map[uint64]uint64{}, map[[2]uint64]bool{}
	visit := func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			w.complain(err)
			return ctx.Err()
		}
		var stat unix.Stat_t
		file, err := openToWarm(path)
		if err != nil {
			w.complain(err)
			return ctx.Err()
		}
		defer file.Close()
		if err := unix.Fstat(int(file.Fd()), &stat); err != nil || seen[[2]uint64{stat.Dev, stat.Ino}] {
			return err
		}
		if rooms[stat.Dev] == 0 {
			if rooms[stat.Dev], err = mount.Warm(file, 0, 0); err != nil {
				return fmt.Errorf("%q: %w", path, err)
			}
		}
		seen[[2]uint64{stat.Dev, stat.Ino}], needs[stat.Dev] = true, needs[stat.Dev]+uint64(min(stat.Size, stat.Blocks*512))
		if needs[stat.Dev] > rooms[stat.Dev] {
			return fmt.Errorf("the files up to %q do not fit: their mount's cache can keep %s warm", path, humanize.IBytes(rooms[stat.Dev]))
		}
		w.files, w.total = append(w.files, warmFile{path, uint64(stat.Size)}), w.total+uint64(stat.Size)
		return ctx.Err()
	}
	for _, path := range paths {
		top, err := filepath.EvalSymlinks(path)
		if err != nil {
			w.complain(err)
		} else if err := filepath.WalkDir(top, visit); err != nil {
			return err
		}
	}
	return nil
}

// openToWarm waits for no FIFO that has taken the file's place.
func openToWarm(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
}

func (w *warming) warm(ctx context.Context, f warmFile) error {
	if ctx.Err() != nil {
		return nil
	}
	file, err := openToWarm(f.path)
	if err != nil {
		return err
	}
	defer file.Close()
	for from := uint64(0); from < f.size && ctx.Err() == nil; from += warmStepBytes {
		to := min(from+warmStepBytes, f.size)
		if _, err := mount.Warm(file, from, to); err != nil {
			return &fs.PathError{Op: "warm", Path: f.path, Err: err}
		}
		w.done.Add(to - from)
	}
	return nil
}

func (w *warming) complain(err error) {
	if err != nil {
		w.failed.Add(1)
		fmt.Fprintf(os.Stderr, "paddock warm: %q\n", err.Error())
	}
}

// show draws a bar on a terminal until ctx ends, and elsewhere writes a line now and then.
func (w *warming) show(ctx context.Context) {
	const width = 30
	pause, begin, end := 5*time.Second, "", "\n"
	if _, err := unix.IoctlGetTermios(int(os.Stderr.Fd()), unix.TCGETS); err == nil {
		pause, begin, end = 200*time.Millisecond, "\x1b[K", "\r"
	}
	defer fmt.Fprint(os.Stderr, begin)
	for began := time.Now(); wait.For(ctx, pause); {
		done := w.done.Load()
		filled := int(width * float64(done) / float64(max(w.total, 1)))
		fmt.Fprintf(os.Stderr, "%s[%-*s] %s of %s, %s/s%s", begin, width, strings.Repeat("#", filled),
			humanize.IBytes(done), humanize.IBytes(w.total), humanize.IBytes(uint64(float64(done)/time.Since(began).Seconds())), end)
	}
}
