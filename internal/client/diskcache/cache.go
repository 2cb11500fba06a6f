// Package diskcache keeps chunks of files on a node's own disk, from one mount to the next.
//
// It trusts nothing that it finds there: a chunk counts only if it has the checksum that its reader expects. So nothing is synced,
// and a disk that is full, slow or damaged costs only time.
//
// Chunks are appended to segments, and the oldest segment is removed to make room. New chunks go to segments that are on probation.
// One that is read again, or warmed, is copied to a protected segment. Those on probation go first, so a stream flushes nothing that is in use.
// A protected chunk that is warmed again stays where it is, and is copied only if its segment goes too soon.
package diskcache

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"log/slog"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// MinBytes is the least size.
	MinBytes = 32 << 20
	// queuedBytes bounds what waits for the disk. Beyond it, chunks are not kept.
	queuedBytes = 16 << 20
	// A read that takes readPatience is given up, and the disk is then left alone for restAfterTrouble.
	readPatience, restAfterTrouble = 250 * time.Millisecond, 5 * time.Second
	// maxReads bounds the threads that a disk can hold up.
	maxReads = 32
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A Chunk names some bytes.
type Chunk struct {
	// Key must be the same for the same bytes in every process.
	Key         uint64
	Length, Sum uint32 // CRC-32C
}

// A Cache is safe for concurrent use. A nil Cache holds nothing.
type Cache struct {
	dir   *os.Root
	lock  *os.File
	limit int64
	log   *slog.Logger

	queue   chan write
	queued  *semaphore.Weighted
	reads   chan struct{} // holds a value for each that is under way
	loaded  chan struct{}
	stop    context.CancelFunc
	stopped chan struct{}

	mu        sync.Mutex
	places    map[uint64]place
	shelves   [2]shelf // by class
	restUntil time.Time
	// protectedBytes counts all that was ever protected or warmed again. It belongs to run.
	protectedBytes int64
}

type write struct {
	Chunk
	data  []byte
	class class
	done  chan error // may be nil
}

// ErrInUse is what Open says of a directory that another process has.
var ErrInUse = errors.New("is in use by another mount")

// Open takes over a directory, which it makes if need be. What is there already is taken in by and by.
func Open(path string, limitBytes int64, log *slog.Logger) (_ *Cache, err error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	c := &Cache{limit: limitBytes, log: log, queue: make(chan write, 4096), queued: semaphore.NewWeighted(queuedBytes), reads: make(chan struct{}, maxReads),
		loaded: make(chan struct{}), stopped: make(chan struct{}), places: map[uint64]place{}}
	if c.dir, err = os.OpenRoot(path); err != nil {
		return nil, err
	}
	if err := c.claim(); err != nil {
		return nil, errors.Join(fmt.Errorf("%s %w", path, err), c.dir.Close())
	}
	ctx, stop := context.WithCancel(context.Background())
	c.stop = stop
	go c.run(ctx)
	return c, nil
}

// claim locks the directory itself, which needs no room. A checksum would not stop somebody who can write there.
func (c *Cache) claim() (err error) {
	if c.lock, err = c.dir.Open("."); err != nil {
		return fmt.Errorf("cannot be read: %w", err)
	}
	info, err := c.lock.Stat()
	switch {
	case err != nil:
	case int(info.Sys().(*syscall.Stat_t).Uid) != os.Geteuid() || info.Mode()&0o022 != 0:
		err = errors.New("can be written by other users")
	case syscall.Flock(int(c.lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) != nil:
		err = ErrInUse
	}
	if err != nil {
		c.lock.Close()
	}
	return err
}

// Close waits for the disk only for a moment.
func (c *Cache) Close() {
	if c == nil {
		return
	}
	c.stop()
	select {
	case <-c.stopped:
	case <-time.After(time.Second):
	}
}

// Room returns how many bytes can be warmed before the first of them are pushed out.
func (c *Cache) Room() int64 { return c.limit - c.limit/probationShare - 4*c.segmentBytes() }

// Get returns the chunks' bytes, one after another, or nil unless it has them all. If they are used, they are protected.
func (c *Cache) Get(ctx context.Context, chunks []Chunk, used bool) []byte {
	places := c.find(chunks)
	if places == nil {
		return nil
	}
	read := make(chan []byte, 1)
	patience := time.NewTimer(readPatience)
	defer patience.Stop()
	for slot := c.reads; ; slot = nil {
		select {
		case slot <- struct{}{}:
			go func() {
				defer func() { <-c.reads }()
				read <- c.read(chunks, places, used)
			}()
		case data := <-read:
			return data
		case <-patience.C:
			c.rest(errors.New("a read was slow"))
			return nil
		case <-ctx.Done():
			return nil
		}
	}
}

func (c *Cache) find(chunks []Chunk) (places []place) {
	if c == nil {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, chunk := range chunks {
		p, has := c.places[chunk.Key]
		if !has || time.Now().Before(c.restUntil) {
			return nil
		}
		places = append(places, p)
	}
	return places
}

func (c *Cache) read(chunks []Chunk, places []place, used bool) []byte {
	length := 0
	for _, chunk := range chunks {
		length += int(chunk.Length)
	}
	all := make([]byte, 0, length)
	for i, chunk := range chunks {
		data := all[len(all):][:chunk.Length]
		if _, err := places[i].segment.data.ReadAt(data, int64(places[i].offset)); err != nil || crc32.Checksum(data, castagnoli) != chunk.Sum {
			c.forget(chunks[i:], places[i:]) // their neighbours are suspect too, and are about to be fetched
			return nil
		}
		if all = all[:len(all)+len(data)]; used && !c.isSafe(chunk) {
			c.offer(chunk, data, protected)
		}
	}
	return all
}

func (c *Cache) forget(chunks []Chunk, places []place) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, chunk := range chunks {
		if c.places[chunk.Key].segment == places[i].segment {
			delete(c.places, chunk.Key)
		}
	}
}

// Add keeps a copy of the chunk, unless the disk is behind. It never waits.
func (c *Cache) Add(chunk Chunk, data []byte) {
	if c != nil && c.find([]Chunk{chunk}) == nil {
		c.offer(chunk, data, probation)
	}
}

func (c *Cache) offer(chunk Chunk, data []byte, to class) {
	if c.isResting() || !c.queued.TryAcquire(int64(len(data))) {
		return
	}
	select {
	case c.queue <- write{Chunk: chunk, data: append([]byte(nil), data...), class: to}:
	default:
		c.queued.Release(int64(len(data)))
	}
}

// Warm returns once the chunk is where no stream flushes it. It stays until Room more bytes have been protected.
func (c *Cache) Warm(ctx context.Context, chunk Chunk, data []byte) error {
	if err := c.queued.Acquire(ctx, int64(len(data))); err != nil {
		return err
	}
	done := make(chan error, 1)
	select {
	case c.queue <- write{chunk, append([]byte(nil), data...), protected, done}:
	case <-ctx.Done():
		c.queued.Release(int64(len(data)))
		return ctx.Err()
	}
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// run alone changes the directory.
func (c *Cache) run(ctx context.Context) {
	defer close(c.stopped)
	defer c.closeFiles()
	c.load(ctx)
	close(c.loaded)
	for len(c.queue) > 0 || ctx.Err() == nil {
		select {
		case w := <-c.queue:
			err := c.store(w)
			if c.queued.Release(int64(len(w.data))); err != nil {
				c.rest(err)
			}
			if w.done != nil {
				w.done <- err
			}
		case <-ctx.Done():
		}
	}
}

func (c *Cache) rest(why error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if now := time.Now(); now.After(c.restUntil) {
		c.restUntil = now.Add(restAfterTrouble)
		c.log.Warn("the cache on disk is left alone for a while", "dir", c.dir.Name(), "why", why)
	}
}

func (c *Cache) isResting() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return time.Now().Before(c.restUntil)
}
