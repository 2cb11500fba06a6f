package diskcache

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"syscall"
)

// A segment is two files. NUMBER.CLASS has chunks, end to end, and NUMBER.CLASS.index has the key and the length of each.
type segment struct {
	name        string
	class       class
	data, index *os.File // the index is nil once no more is appended
	// These are changed only by Cache.run.
	keys      []uint64
	dataBytes int64
}

const (
	indexSuffix = ".index"
	entryBytes  = 12
	// Segments on probation go first while they have more than one part in probationShare of the room.
	probationShare = 8
)

type class int

const (
	probation class = iota
	protected
)

var classNames = []string{"new", "kept"}

// A shelf has the segments of one class, oldest first.
type shelf struct {
	segments []*segment
	bytes    int64
	next     uint64 // for a name
}

type place struct {
	segment        *segment
	offset, length uint32
	// warmUntil is the value of Cache.protectedBytes up to which the chunk must be kept.
	warmUntil int64
}

func (s *segment) bytes() int64 { return s.dataBytes + entryBytes*int64(len(s.keys)) }

func (c *Cache) segmentBytes() int64 { return min(c.limit/64, 256<<20) }

// isSafe reports whether the chunk is protected, and not among the next to go.
func (c *Cache) isSafe(chunk Chunk) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	p, has := c.places[chunk.Key]
	if !has || p.segment.class != protected {
		return false
	}
	kept := &c.shelves[protected]
	return kept.bytes < c.limit/2 || !slices.Contains(kept.segments[:len(kept.segments)/4], p.segment)
}

// load takes in the segments of earlier mounts, and removes those that it cannot read. It leaves other files alone.
func (c *Cache) load(ctx context.Context) {
	entries, _ := fs.ReadDir(c.dir.FS(), ".") // in the order of their numbers
	for _, of := range []class{probation, protected} {
		for _, entry := range entries {
			var number uint64
			name := strings.TrimSuffix(entry.Name(), indexSuffix)
			if _, err := fmt.Sscanf(name, "%x", &number); err != nil || name != segmentName(number, classNames[of]) || ctx.Err() != nil {
				continue
			}
			if shelf := &c.shelves[of]; number >= shelf.next {
				shelf.next = number + 1
				c.loadSegment(&segment{name: name, class: of})
			}
		}
	}
	c.makeRoom(0)
}

func segmentName(number uint64, className string) string {
	return fmt.Sprintf("%016x.%s", number, className)
}

func (c *Cache) loadSegment(s *segment) {
	var info fs.FileInfo
	index, err := c.dir.ReadFile(s.name + indexSuffix)
	if err == nil {
		s.data, err = c.dir.Open(s.name)
	}
	if err == nil {
		info, err = s.data.Stat()
	}
	if err != nil {
		c.removeFiles(s)
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for entry := range slices.Chunk(index[:len(index)/entryBytes*entryBytes], entryBytes) {
		c.note(s, binary.LittleEndian.Uint64(entry), binary.LittleEndian.Uint32(entry[8:]))
	}
	s.dataBytes = info.Size()
	shelf := &c.shelves[s.class]
	shelf.segments, shelf.bytes = append(shelf.segments, s), shelf.bytes+s.bytes()
}

// note needs mu.
func (c *Cache) note(s *segment, key uint64, length uint32) {
	c.places[key] = place{s, uint32(s.dataBytes), length, c.places[key].warmUntil}
	s.keys, s.dataBytes = append(s.keys, key), s.dataBytes+int64(length)
}

// store keeps a chunk. If the disk is full, it gives up the oldest segment, so that later chunks find room.
func (c *Cache) store(w write) error {
	isWarmed := w.done != nil
	if !isWarmed && w.class == protected && c.isSafe(w.Chunk) {
		return nil
	}
	if w.class == protected {
		c.protectedBytes += int64(len(w.data))
	}
	if isWarmed && c.keepWarm(w.Key) {
		return nil
	}
	c.makeRoom(int64(len(w.data)) + entryBytes)
	err := c.append(w.class, w.Key, w.data)
	if errors.Is(err, syscall.ENOSPC) {
		c.evict()
	}
	if err == nil && isWarmed {
		c.keepWarm(w.Key)
	}
	return err
}

// keepWarm reports false unless the chunk is protected.
func (c *Cache) keepWarm(key uint64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	p, has := c.places[key]
	if !has || p.segment.class != protected {
		return false
	}
	p.warmUntil = c.protectedBytes + c.Room()
	c.places[key] = p
	return true
}

func (c *Cache) append(to class, key uint64, data []byte) error {
	s, err := c.openSegment(to)
	if err == nil {
		_, err = s.data.WriteAt(data, s.dataBytes)
	}
	if err == nil {
		_, err = s.index.WriteAt(binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(nil, key), uint32(len(data))), entryBytes*int64(len(s.keys)))
	}
	if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.note(s, key, uint32(len(data)))
	c.shelves[to].bytes += int64(len(data)) + entryBytes
	return nil
}

// openSegment returns the one that the class is appended to.
func (c *Cache) openSegment(of class) (_ *segment, err error) {
	shelf := &c.shelves[of]
	if n := len(shelf.segments); n > 0 && shelf.segments[n-1].index != nil {
		last := shelf.segments[n-1]
		if last.bytes() < c.segmentBytes() {
			return last, nil
		}
		last.index.Close()
		last.index = nil
	}
	s := &segment{name: segmentName(shelf.next, classNames[of]), class: of}
	shelf.next++
	if s.data, err = c.dir.OpenFile(s.name, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600); err == nil {
		s.index, err = c.dir.OpenFile(s.name+indexSuffix, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	}
	if err != nil {
		c.removeFiles(s)
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	shelf.segments = append(shelf.segments, s)
	return s, nil
}

// makeRoom leaves a segment's worth for what an eviction copies.
func (c *Cache) makeRoom(bytes int64) {
	for c.shelves[probation].bytes+c.shelves[protected].bytes+bytes > c.limit-c.segmentBytes() {
		c.evict()
	}
}

func (c *Cache) evict() {
	shelf := &c.shelves[probation]
	if shelf.bytes <= c.limit/probationShare && len(c.shelves[protected].segments) > 0 {
		shelf = &c.shelves[protected]
	}
	if len(shelf.segments) == 0 {
		return
	}
	s := shelf.segments[0]
	c.mu.Lock()
	shelf.segments, shelf.bytes = shelf.segments[1:], shelf.bytes-s.bytes()
	c.mu.Unlock()
	for _, key := range s.keys {
		c.rescueOrForget(s, key)
	}
	c.removeFiles(s)
}

// rescueOrForget copies a chunk out of a segment that is about to go, if it is still to be warm. Its next reader checks the bytes.
func (c *Cache) rescueOrForget(s *segment, key uint64) {
	c.mu.Lock()
	p := c.places[key]
	c.mu.Unlock()
	if p.segment != s {
		return
	}
	if p.warmUntil > c.protectedBytes {
		data := make([]byte, p.length)
		if _, err := s.data.ReadAt(data, int64(p.offset)); err == nil && c.append(protected, key, data) == nil {
			return
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.places, key)
}

// removeFiles ignores errors. What stays is found by the next mount.
func (c *Cache) removeFiles(s *segment) {
	s.close()
	_, _ = c.dir.Remove(s.name), c.dir.Remove(s.name+indexSuffix)
}

// close does nothing to a file that is nil.
func (s *segment) close() { _, _ = s.data.Close(), s.index.Close() }

func (c *Cache) closeFiles() {
	for _, shelf := range c.shelves {
		for _, s := range shelf.segments {
			s.close()
		}
	}
	_, _ = c.lock.Close(), c.dir.Close()
}
