package diskcache

import (
	"bytes"
	"hash/crc32"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

const chunkBytes = 64 << 10

func chunkOf(n int) (Chunk, []byte) {
	data := make([]byte, chunkBytes)
	rand.NewChaCha8([32]byte{byte(n), byte(n >> 8)}).Read(data)
	return Chunk{uint64(n), chunkBytes, crc32.Checksum(data, castagnoli)}, data
}

func open(t *testing.T, dir string) *Cache {
	t.Helper()
	c, err := Open(dir, MinBytes, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { shut(c) })
	<-c.loaded
	return c
}

func shut(c *Cache) {
	c.stop()
	<-c.stopped
}

// drain returns once the writes that were queued are done.
func drain(t *testing.T, c *Cache) {
	if err := c.queued.Acquire(t.Context(), queuedBytes); err != nil {
		t.Fatal(err)
	}
	c.queued.Release(queuedBytes)
}

func add(t *testing.T, c *Cache, from, to int) {
	for n := from; n < to; n++ {
		c.Add(chunkOf(n))
		drain(t, c)
	}
}

// held reads the chunks, without Get's limit on time, and returns how many were there.
func held(t *testing.T, c *Cache, from, to int) (count int) {
	for n := from; n < to; n++ {
		chunk, want := chunkOf(n)
		if places := c.find([]Chunk{chunk}); places != nil {
			if got := c.read([]Chunk{chunk}, places, true); bytes.Equal(got, want) {
				count++
			} else if got != nil {
				t.Fatalf("chunk %d has wrong bytes", n)
			}
		}
		drain(t, c)
	}
	return count
}

func TestAStreamFlushesNeitherWhatIsReadAgainNorWhatIsWarmed(t *testing.T) {
	dir := t.TempDir()
	c := open(t, dir)
	add(t, c, 0, 100)
	held(t, c, 0, 100)
	for n := 100; n < 200; n++ {
		if chunk, data := chunkOf(n); c.Warm(t.Context(), chunk, data) != nil {
			t.Fatal("a chunk was not warmed")
		}
	}
	add(t, c, 1000, 1000+3*MinBytes/chunkBytes)
	shut(c)
	var total int64
	files, _ := filepath.Glob(dir + "/*")
	for _, file := range files {
		info, _ := os.Stat(file)
		total += info.Size()
	}
	if total > MinBytes || total < MinBytes*9/10 {
		t.Errorf("it takes %d bytes of %d", total, MinBytes)
	}
	if got := held(t, open(t, dir), 0, 200); got != 200 {
		t.Errorf("the next mount has %d of the 200 chunks", got)
	}
}

func TestAllThatFitsStaysWarmWhereverItLay(t *testing.T) {
	c := open(t, t.TempDir())
	room := int(c.Room() / chunkBytes)
	warm := func(from, to int) {
		for n := from; n < to; n++ {
			if chunk, data := chunkOf(n); c.Warm(t.Context(), chunk, data) != nil {
				t.Fatal("a chunk was not warmed")
			}
		}
	}
	add(t, c, 9000, 9000+room)
	warm(0, room)
	written := c.shelves[protected].next
	if warm(0, room); c.shelves[protected].next != written {
		t.Error("what was warm was written again")
	}
	for round := 1; round <= 4; round++ {
		common, fresh := room/3, round*1000
		warm(common, 2*common)
		warm(fresh, fresh+room-common)
		for _, span := range [][2]int{{common, 2 * common}, {fresh, fresh + room - common}} {
			for n := span[0]; n < span[1]; n++ {
				chunk, want := chunkOf(n)
				if places := c.find([]Chunk{chunk}); places == nil || !bytes.Equal(c.read([]Chunk{chunk}, places, false), want) {
					t.Fatalf("chunk %d is gone in round %d", n, round)
				}
			}
		}
		if used := c.shelves[probation].bytes + c.shelves[protected].bytes; used > MinBytes {
			t.Fatalf("it takes %d bytes of %d", used, MinBytes)
		}
	}
}

func TestDamageCostsOnlyTheDamagedChunks(t *testing.T) {
	dir := t.TempDir()
	c := open(t, dir)
	add(t, c, 0, 40) // eight to a segment
	shut(c)
	name := func(n uint64) string { return filepath.Join(dir, segmentName(n, "new")) }
	noise := bytes.Repeat([]byte{0xff}, 8*chunkBytes)
	for _, err := range []error{os.WriteFile(name(0), noise, 0o600), os.WriteFile(name(1)+indexSuffix, noise[:100], 0o600),
		os.Truncate(name(2), 100), os.Remove(name(3) + indexSuffix), os.WriteFile(dir+"/notes", nil, 0o600)} {
		if err != nil {
			t.Fatal(err)
		}
	}
	c = open(t, dir)
	if got := held(t, c, 0, 40); got != 8 {
		t.Errorf("%d chunks were read, want 8", got)
	}
	if add(t, c, 0, 40); held(t, c, 0, 40) != 40 {
		t.Error("the damaged chunks were not kept again")
	}
	if _, err := os.Stat(dir + "/notes"); err != nil {
		t.Error("it removed another's file")
	}
}

func TestADiskThatHangsIsLeftAlone(t *testing.T) {
	c := open(t, t.TempDir())
	add(t, c, 0, 1)
	for range maxReads {
		c.reads <- struct{}{}
	}
	chunk, _ := chunkOf(0)
	if c.Get(t.Context(), []Chunk{chunk}, true) != nil || c.restUntil.Equal(time.Time{}) {
		t.Error("the read was not given up")
	}
}

func TestADirectoryServesOneMountAndNoOtherUser(t *testing.T) {
	taken, shared := t.TempDir(), t.TempDir()
	open(t, taken)
	if err := syscall.Chmod(shared, 0o777); err != nil {
		t.Fatal(err)
	}
	for _, dir := range []string{taken, shared} {
		if c, err := Open(dir, MinBytes, slog.New(slog.DiscardHandler)); err == nil {
			c.Close()
			t.Errorf("%s was opened", dir)
		}
	}
}
