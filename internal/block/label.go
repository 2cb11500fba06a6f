package block

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/paddockfs/paddock"
)

// Chunk 0 has the label, which only a migration rewrites, a milestone, and two heads, which are
// written in turn. Each fits one sector, so it is on the disk wholly or not at all.
const (
	sectorBytes = 512
	labelMagic  = "paddock block disk\n"
)

// A label says whose disk this is.
type label struct {
	Magic            [len(labelMagic)]byte
	Version          uint32
	Disk             uint64
	Filesystem, Name [200]byte
}

// A head says where the journal begins. The one with the greater generation holds.
type head struct {
	Generation uint64
	Start      position
}

func (h *head) offset() int64 { return pageBytes * int64(1+h.Generation%2) }

// A milestone names a durable recordMark that a replay must meet, if it begins at a head of this generation
// or an older one. The journal short of that record tells of live bytes in chunks that have been given up.
type milestone struct {
	Generation uint64
	Mark       uint64
}

const (
	// The milestone has a page of its own, since the kernel writes whole pages and a torn label costs the disk.
	milestoneOffset = 3 * pageBytes
	// One that format 1 left is read in place, because a full disk may have no room to move it.
	format1MilestoneOffset = sectorBytes
)

// identify returns the disk's identity. It labels a blank disk, migrates one of an older format, and leaves any other as it is.
func identify(disk Disk, filesystem, name string) (uint64, error) {
	want := label{Version: paddock.Format, Disk: randomID()}
	copy(want.Magic[:], labelMagic)
	if copy(want.Filesystem[:], filesystem) < len(filesystem) || copy(want.Name[:], name) < len(name) {
		return 0, fmt.Errorf("a name is longer than %d bytes", len(want.Name))
	}
	start, err := readStart(disk)
	if err != nil {
		return 0, err
	}
	if isZero(start) {
		if err := refuseSigned(disk); err != nil {
			return 0, err
		}
		return want.Disk, writeSector(disk, 0, &want)
	}
	var have label
	intact := decodeSector(start, &have)
	unreadable := paddock.CheckFormat(int(have.Version))
	switch {
	case have.Magic != want.Magic:
		return 0, errors.New("it holds something that is not Paddock's; choose another, or wipe it if nothing on it is needed")
	case !intact:
		return 0, errors.New("its label is damaged; empty it, and the server will be refilled from the other copies")
	case unreadable != nil:
		return 0, unreadable
	case have.Filesystem != want.Filesystem:
		return 0, fmt.Errorf("it belongs to another filesystem, %s; give this server its own disk or an empty one", text(have.Filesystem[:]))
	case have.Name != want.Name:
		return 0, fmt.Errorf("it belongs to %s; give this server its own disk or an empty one", text(have.Name[:]))
	case have.Version != want.Version:
		return have.Disk, migrate(disk, have)
	}
	return have.Disk, nil
}

// migrate brings a disk to paddock.Format. The label changes last, in one sector, so whatever
// comes before must be safe to repeat and harmless to the older program.
func migrate(disk Disk, l label) error {
	l.Version = paddock.Format
	if err := writeSector(disk, 0, &l); err != nil {
		return err
	}
	return disk.Sync()
}

// readHead returns the newer head. Until one is written, the journal begins at chunk 1.
func readHead(disk Disk, diskID uint64) (head, error) {
	newest := head{Start: position{Chunk: 1, Sum: diskID}}
	sector := make([]byte, sectorBytes)
	for generation := range uint64(2) {
		h := head{Generation: generation}
		if _, err := disk.ReadAt(sector, h.offset()); err != nil {
			return head{}, err
		}
		if decodeSector(sector, &h) && h.Generation > newest.Generation {
			newest = h
		}
	}
	return newest, nil
}

// readMilestone returns the number of the recordMark that a replay from h must meet, or 0.
func readMilestone(disk Disk, h head) (uint64, error) {
	var m milestone
	sector := make([]byte, sectorBytes)
	for _, offset := range []int64{milestoneOffset, format1MilestoneOffset} {
		if _, err := disk.ReadAt(sector, offset); err != nil {
			return 0, err
		}
		if decodeSector(sector, &m) && m.Generation >= h.Generation {
			return m.Mark, nil
		}
	}
	return 0, nil
}

// allocateMilestone takes the milestone's room beforehand, if it can, since one is written only when the disk is full.
func allocateMilestone(disk Disk) error {
	page := make([]byte, pageBytes)
	if _, err := disk.ReadAt(page, milestoneOffset); err != nil || !isZero(page) {
		return err
	}
	if _, err := disk.WriteAt(page, milestoneOffset); !isFull(err) {
		return err
	}
	return nil
}

const sectorSumAt = sectorBytes - 8

func writeSector(disk Disk, offset int64, fields any) error {
	sector := make([]byte, sectorBytes)
	if _, err := binary.Encode(sector[:sectorSumAt], binary.LittleEndian, fields); err != nil {
		return err
	}
	binary.LittleEndian.PutUint64(sector[sectorSumAt:], xxhash.Sum64(sector[:sectorSumAt]))
	_, err := disk.WriteAt(sector, offset)
	return err
}

func decodeSector(sector []byte, fields any) (intact bool) {
	_, err := binary.Decode(sector, binary.LittleEndian, fields)
	return err == nil && binary.LittleEndian.Uint64(sector[sectorSumAt:]) == xxhash.Sum64(sector[:sectorSumAt])
}

func text(padded []byte) []byte { return bytes.TrimRight(padded, "\x00") }

// randomID never repeats, which a seeded source could not promise across restarts.
func randomID() uint64 {
	var id [8]byte
	rand.Read(id[:])
	return binary.LittleEndian.Uint64(id[:])
}
