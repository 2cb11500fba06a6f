package disk

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"strconv"
	"strings"

	"github.com/golang/snappy"

	"github.com/paddockfs/paddock"
)

const backupsDir = "backups"

// A Backup is the directory of one backup's files. Each appears whole, and never changes,
// so they can be copied from a running server, which the databases cannot.
//
// A file is a list of records in a Snappy stream, which has checksums. Each record follows its length, and an empty one ends the list.
type Backup struct {
	Config
	ID uint64
}

// Backups returns those that the data directory has any part of.
func Backups(config Config) (backups []Backup, _ error) {
	names, err := config.FS.List(config.FS.PathJoin(config.Dir, backupsDir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, name := range names {
		if id, err := strconv.ParseUint(name, 16, 64); err == nil {
			backups = append(backups, Backup{config, id})
		}
	}
	return backups, err
}

func (b Backup) path(name string) string {
	return b.FS.PathJoin(b.Dir, backupsDir, strconv.FormatUint(b.ID, 16), name)
}

// Has reports whether the file has been written.
func (b Backup) Has(name string) bool {
	_, err := b.FS.Stat(b.path(name))
	return err == nil
}

// Bytes returns the length of all the files.
func (b Backup) Bytes() (total uint64) {
	names, _ := b.FS.List(b.path("")) // what has just been removed takes no room
	for _, name := range names {
		if info, err := b.FS.Stat(b.path(name)); err == nil {
			total += uint64(info.Size())
		}
	}
	return total
}

// Remove durably deletes all the files.
func (b Backup) Remove() error {
	err := cmp.Or(b.FS.RemoveAll(b.path("")), syncDir(b.FS, b.FS.PathJoin(b.Dir, backupsDir)))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// RemoveFile durably deletes one.
func (b Backup) RemoveFile(name string) error {
	return cmp.Or(b.FS.Remove(b.path(name)), syncDir(b.FS, b.path("")))
}

// Write durably makes a file of the records that next gives, up to the first empty one.
func (b Backup) Write(name string, next func() ([]byte, error)) error {
	if err := MakeDir(b.FS, b.path("")); err != nil {
		return err
	}
	return File{b.FS, b.path(name)}.replace(func(file io.Writer) error {
		stream := snappy.NewBufferedWriter(file)
		for {
			record, err := next()
			if err != nil {
				return err
			}
			stream.Write(binary.AppendUvarint(nil, uint64(len(record)))) // a failure is repeated by the next call
			if _, err := stream.Write(record); err != nil || len(record) == 0 {
				return stream.Close()
			}
		}
	})
}

// A Bookmark is a place between two records of a file: where a Snappy frame begins, and how many of its bytes come first.
type Bookmark struct{ Frame, Skip int64 }

// snappyMagic begins a stream, and may be repeated.
const snappyMagic = "\xff\x06\x00\x00sNaPpY"

// Read visits the file's records, each of which lasts until visit returns.
func (b Backup) Read(name string, visit func([]byte) error) error {
	return b.Resume(name, Bookmark{}, func(record []byte, _ Bookmark) error { return visit(record) })
}

// Resume is Read from a place that an earlier visit was given, which is that of its record.
func (b Backup) Resume(name string, from Bookmark, visit func([]byte, Bookmark) error) error {
	file, err := b.FS.Open(b.path(name))
	if err != nil {
		return err
	}
	defer file.Close()
	stream := &markedStream{frames: io.NewSectionReader(file, 0, math.MaxInt64), at: Bookmark{Frame: from.Frame}}
	stream.bytes = snappy.NewReader(io.MultiReader(strings.NewReader(snappyMagic), stream.frames))
	if _, err = stream.frames.Seek(from.Frame, io.SeekStart); err == nil {
		_, err = io.CopyN(io.Discard, stream, from.Skip)
	}
	for record := new(bytes.Buffer); err == nil; record.Reset() {
		at := stream.at
		if err = stream.readRecord(record); err != nil {
			break
		}
		if record.Len() == 0 {
			return nil
		}
		if err := visit(record.Bytes(), at); err != nil {
			return err
		}
	}
	return fmt.Errorf("%s: %w: %v", b.path(name), paddock.ErrCorrupt, err)
}

// A markedStream knows its place, since a Snappy reader takes a frame only once it has given all of the last.
type markedStream struct {
	frames *io.SectionReader
	bytes  *snappy.Reader
	at     Bookmark
}

func (s *markedStream) Read(into []byte) (int, error) {
	before, _ := s.frames.Seek(0, io.SeekCurrent)
	n, err := s.bytes.Read(into)
	if after, _ := s.frames.Seek(0, io.SeekCurrent); after != before {
		s.at = Bookmark{Frame: before}
	}
	s.at.Skip += int64(n)
	return n, err
}

func (s *markedStream) ReadByte() (byte, error) {
	var one [1]byte
	_, err := io.ReadFull(s, one[:])
	return one[0], err
}

func (s *markedStream) readRecord(into *bytes.Buffer) error {
	length, err := binary.ReadUvarint(s)
	if err == nil {
		_, err = io.CopyN(into, s, int64(length))
	}
	return err
}
