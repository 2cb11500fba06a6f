package mount_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/lab/clustertest"
)

func TestTwoMounts(t *testing.T) {
	runScenarios(t, map[string]scenario{
		"an open sees the last close":         openSeesLastClose,
		"a writer sees its own writes":        writerSeesOwnWrites,
		"an open log can be followed":         openLogCanBeFollowed,
		"appends lose nothing":                appendsLoseNothing,
		"a log can be read as it is appended": logCanBeReadAsItIsAppended,
		"writers keep each other's bytes":     writersKeepEachOthersBytes,
		"a replaced file stays readable":      replacedFileStaysReadable,
		"a time that was set survives close":  setTimeSurvivesClose,
		"O_SYNC publishes each write":         syncedWritesArePublished,
		"a shared map is published":           sharedMapIsPublished,
		"a terabyte can be sparse":            terabyteCanBeSparse,
		"racing creates open one file":        racingCreatesOpenOneFile,
		"a listing survives changes":          listingSurvivesChanges,
		"permissions hold":                    permissionsHold,
	})
}

func openSeesLastClose(t *testing.T, here, there string) {
	put(t, here, "f", nil)
	open(t, there, "f", os.O_RDONLY) // keeps the kernel's inode, and so its idea of the size
	for _, size := range []int{100, 300_000, 5000, 5000 + 256, 0, 3<<20 + 1, 1} {
		put(t, here, "f", randomBytes(size))
		expectContent(t, there, "f", randomBytes(size))
	}
}

func writerSeesOwnWrites(t *testing.T, here, _ string) {
	want := randomBytes(2_500_000)
	f := open(t, here, "f", os.O_CREATE|os.O_RDWR)
	write(t, f, want)
	expectContent(t, here, "f", want)
	_, err := f.WriteAt([]byte("over"), 1<<20-2)
	must(t, err)
	copy(want[1<<20-2:], "over")
	expectContent(t, here, "f", want)
	write(t, open(t, here, "f", os.O_WRONLY|os.O_APPEND), []byte("end"))
	if size := stat(t, here, "f").Size(); size != int64(len(want)+3) {
		t.Fatalf("the size is %d, want %d", size, len(want)+3)
	}
	expectContent(t, here, "f", append(want, "end"...))
}

// The reader locks the last page and waits for the append, which then needs that page.
func logCanBeReadAsItIsAppended(t *testing.T, here, _ string) {
	const records, length = 500, 1000
	want := randomBytes(records * length)
	log := open(t, here, "log", os.O_CREATE|os.O_WRONLY|os.O_APPEND)
	must(t, os.Chtimes(log.Name(), time.Time{}, time.Unix(1, 0)))
	follower := open(t, here, "log", os.O_RDONLY)
	var writing sync.WaitGroup
	defer writing.Wait()
	writing.Go(func() {
		for record := range slices.Chunk(want, length) {
			if _, err := log.Write(record); err != nil {
				t.Error(err)
			}
			time.Sleep(100 * time.Microsecond)
		}
	})
	copies := t.TempDir()
	sink := open(t, copies, "sent", os.O_CREATE|os.O_WRONLY)
	var got bytes.Buffer
	for offset := int64(0); (offset < int64(len(want)) || got.Len() < len(want)) && !t.Failed(); {
		// Unlike a read, this goes through the kernel's pages.
		if _, err := unix.Sendfile(int(sink.Fd()), int(follower.Fd()), &offset, len(want)); err != unix.EINTR {
			must(t, err)
		}
		_, err := got.ReadFrom(follower)
		must(t, err)
	}
	if !bytes.Equal(got.Bytes(), want) {
		t.Fatal("the follower read other bytes")
	}
	expectContent(t, copies, "sent", want)
}

func openLogCanBeFollowed(t *testing.T, here, there string) {
	log := open(t, here, "log", os.O_CREATE|os.O_WRONLY)
	follower := open(t, there, "log", os.O_RDONLY)
	for _, line := range []string{"short\n", strings.Repeat("long ", 100) + "\n"} {
		write(t, log, []byte(line))
		var got []byte
		clustertest.Eventually(t, "the line shows", func() bool {
			var err error
			got, err = io.ReadAll(follower)
			return err != nil || len(got) > 0
		})
		if string(got) != line {
			t.Fatalf("read %q, want %q", got, line)
		}
	}
}

func appendsLoseNothing(t *testing.T, here, there string) {
	const records = 30
	record := func(writer, i int) string { return fmt.Sprintf("%d %d %s\n", writer, i, strings.Repeat("x", i*i*i*50)) }
	var writers sync.WaitGroup
	for writer, dir := range []string{here, there, here, there} {
		f := open(t, dir, "log", os.O_CREATE|os.O_WRONLY|os.O_APPEND)
		writers.Go(func() {
			var err error
			for i := 0; i < records && err == nil; i++ {
				if _, err = f.WriteString(record(writer, i)); err == nil && i%3 == 0 {
					err = f.Sync()
				}
			}
			if err = errors.Join(err, f.Close()); err != nil {
				t.Error(err)
			}
		})
	}
	writers.Wait()
	log, err := os.ReadFile(filepath.Join(here, "log"))
	must(t, err)
	var next [4]int
	for line := range strings.Lines(string(log)) {
		writer := int(line[0]-'0') % len(next)
		if line != record(writer, next[writer]) {
			t.Fatalf("after %v records comes %.30q, of %d bytes", next, line, len(line))
		}
		next[writer]++
	}
	if next != [4]int{records, records, records, records} {
		t.Fatalf("the writers' records number %v", next)
	}
}

func writersKeepEachOthersBytes(t *testing.T, here, there string) {
	const stripe = 1000
	want := randomBytes(100 * stripe)
	files := []*os.File{open(t, here, "f", os.O_CREATE|os.O_RDWR), open(t, there, "f", os.O_RDWR)}
	for at := 0; at < len(want); at += stripe {
		_, err := files[at/stripe%2].WriteAt(want[at:at+stripe], int64(at))
		must(t, err)
	}
	must(t, errors.Join(files[0].Close(), files[1].Close()))
	expectContent(t, here, "f", want)
}

func replacedFileStaysReadable(t *testing.T, here, there string) {
	old := randomBytes(200_000)
	put(t, here, "f", old)
	held := open(t, there, "f", os.O_RDONLY)
	put(t, here, "new", []byte("new"))
	must(t, os.Rename(filepath.Join(here, "new"), filepath.Join(here, "f")))
	expectContent(t, there, "f", []byte("new"))
	expectContent(t, "/proc/self/fd", fmt.Sprint(held.Fd()), old)
}

func setTimeSurvivesClose(t *testing.T, here, there string) {
	when := time.Unix(-1_000_000, 123456789)
	f := open(t, here, "f", os.O_CREATE|os.O_WRONLY)
	write(t, f, []byte("content"))
	must(t, os.Chtimes(f.Name(), when, when))
	must(t, f.Close())
	if got := stat(t, there, "f").ModTime(); !got.Equal(when) {
		t.Fatalf("the time is %v, want %v", got, when)
	}
}

func syncedWritesArePublished(t *testing.T, here, there string) {
	for _, flags := range []int{unix.O_SYNC, unix.O_DSYNC | unix.O_APPEND, unix.O_SYNC | unix.O_DIRECT} {
		var want []byte
		f := open(t, here, "f", os.O_CREATE|os.O_TRUNC|os.O_WRONLY|flags)
		for _, size := range []int{512, 254*4096 + 1, 3 << 20} {
			write(t, f, randomBytes(size))
			want = append(want, randomBytes(size)...)
			expectContent(t, there, "f", want)
		}
	}
	for _, size := range []int{5000, 254*4096 + 1, 3 << 20} {
		_, err := unix.Pwritev2(int(open(t, here, "g", os.O_CREATE|os.O_WRONLY).Fd()), [][]byte{randomBytes(size)}, 0, unix.RWF_DSYNC)
		must(t, err)
		expectContent(t, there, "g", randomBytes(size))
	}
}

func sharedMapIsPublished(t *testing.T, here, there string) {
	want := randomBytes(300_000)
	put(t, here, "f", want)
	f := open(t, here, "f", os.O_RDWR)
	mapped, err := unix.Mmap(int(f.Fd()), 0, len(want), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	must(t, err)
	if !bytes.Equal(mapped, want) {
		t.Fatal("the map does not show the file")
	}
	copy(mapped[4090:], "synced")
	must(t, unix.Msync(mapped, unix.MS_SYNC))
	expectContent(t, there, "f", mapped)

	must(t, f.Close())
	copy(mapped[200_000:], "after close")
	copy(want, mapped)
	must(t, unix.Munmap(mapped))
	clustertest.Eventually(t, "what was stored after the close shows", func() bool {
		got, _ := os.ReadFile(filepath.Join(there, "f"))
		return bytes.Equal(got, want)
	})
}

func terabyteCanBeSparse(t *testing.T, here, there string) {
	f := open(t, here, "f", os.O_CREATE|os.O_WRONLY)
	_, err := f.WriteAt([]byte("end"), 1<<40)
	must(t, errors.Join(err, f.Close()))
	got := make([]byte, 10)
	n, _ := open(t, there, "f", os.O_RDONLY).ReadAt(got, 1<<40-2)
	if string(got[:n]) != "\x00\x00end" {
		t.Fatalf("read %q", got[:n])
	}
}

func racingCreatesOpenOneFile(t *testing.T, here, there string) {
	for i := range 20 {
		var creators sync.WaitGroup
		for _, dir := range []string{here, there} {
			creators.Go(func() {
				f, err := os.OpenFile(filepath.Join(dir, fmt.Sprint(i)), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
				if err == nil {
					_, err = f.WriteString("x")
					err = errors.Join(err, f.Close())
				}
				if err != nil {
					t.Error(err)
				}
			})
		}
		creators.Wait()
		expectContent(t, here, fmt.Sprint(i), []byte("xx"))
	}
}

func listingSurvivesChanges(t *testing.T, here, there string) {
	var stay []string
	for i := range 60 {
		name := fmt.Sprintf("%03d%s", i, strings.Repeat("-", 250))
		put(t, here, name, nil)
		stay = append(stay, name)
	}
	dir := open(t, there, ".", os.O_RDONLY)
	var listed []string
	for {
		names, err := dir.Readdirnames(1)
		if err == io.EOF {
			break
		}
		must(t, err)
		listed = append(listed, names[0])
		must(t, os.Remove(filepath.Join(here, names[0])))
	}
	if !slices.Equal(listed, stay) {
		t.Fatalf("listed %d names of %d", len(listed), len(stay))
	}
	put(t, here, "late", nil)
	_, err := dir.Seek(0, io.SeekStart)
	must(t, err)
	if listed, _ = dir.Readdirnames(0); !slices.Equal(listed, []string{"late"}) {
		t.Fatalf("after a rewind, listed %q", listed)
	}
}

// permissionsHold covers the checks that a mount makes or helps with. Root tries them as a member of the files' group.
func permissionsHold(t *testing.T, here, there string) {
	const group = 4321
	shell(t, `cd "$1"; mkdir dir; mkfifo fifo; echo text >file; cp "$(type -P true)" program
		if [ "$EUID" = 0 ]; then chgrp "$2" *; fi
		chmod 110 dir program; chmod 440 fifo file`, here, fmt.Sprint(group))
	attempts := command(t, `cd "$1"
		try() { if (eval "$1") >/dev/null 2>&1; then echo -n y; else echo -n n; fi; }
		try 'cat file'; try 'test -r file'; try 'cd dir'; try ./program; try 'dd if=fifo iflag=nonblock'; try 'stat fifo'
		try ': >>file'; try 'test -w file'; try 'ls dir'; try 'cat program'
		# Only a mount that root runs is sure to see that a FIFO is being opened.
		try '[ "$EUID" = 1234 ] && : <>fifo'`, there)
	attempts.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 1234, Gid: 1234, Groups: []uint32{7, group}}}
	got, err := attempts.CombinedOutput()
	if want := "yyyyyynnnnn"; err != nil || string(got) != want {
		t.Fatalf("got %q (%v), want %q", got, err, want)
	}
}
