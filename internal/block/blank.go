package block

import (
	"bytes"
	"fmt"
	"slices"
)

// blankBytes must be zero at the start of a disk for it to be taken. Nearly every format signs there.
const blankBytes = chunkBytes

// lateSignatures are of the formats that need not: they sign the sectors just after, or the disk's end.
// Other bytes there do not count, so that a disk which was Paddock's can be emptied by zeroing its start.
var lateSignatures = []struct {
	format string
	at     int // within a sector
	magic  string
}{
	{"a Linux RAID member", 0, "\xfc\x4e\x2b\xa9"},
	{"a Linux RAID member", 0, "\xa9\x2b\x4e\xfc"},
	{"a DDF RAID member", 0, "\xde\x11\xde\x11"},
	{"a DDF RAID member", 0, "\x11\xde\x11\xde"},
	{"an Intel RAID member", 0, "Intel Raid ISM Cfg Sig. "},
	{"an LSI RAID member", 0, "$XIDE$"},
	{"an NVIDIA RAID member", 0, "NVIDIA  "},
	{"a Promise RAID member", 0, "Promise Technology, Inc."},
	{"a DRBD device", 60, "\x83\x74\x02\x6b"},
	{"a DRBD device", 60, "\x83\x74\x02\x6c"},
	{"a DRBD device", 60, "\x83\x74\x02\x6d"},
	{"a VMFS volume", 0, "\x0d\xd0\x01\xc0"},
}

// refuseSigned fails if a disk whose start is zero is another format's all the same.
func refuseSigned(disk Disk) error {
	const tailBytes = 2 << 20
	end := disk.Size()
	if file, ok := disk.(*File); ok {
		end = file.length()
	}
	for _, s := range []span{{blankBytes, sectorBytes}, {max(end/sectorBytes*sectorBytes-tailBytes, 0), tailBytes}} {
		sectors := make([]byte, s.length)
		if _, err := disk.ReadAt(sectors, s.offset); err != nil {
			return err
		}
		for sector := range slices.Chunk(sectors, sectorBytes) {
			for _, signature := range lateSignatures {
				if bytes.HasPrefix(sector[signature.at:], []byte(signature.magic)) {
					return fmt.Errorf(`it is signed as %s; choose another, or use "wipefs --all" if nothing on it is needed`, signature.format)
				}
			}
		}
	}
	return nil
}

func isZero(b []byte) bool { return bytes.Count(b, []byte{0}) == len(b) }

// readStart reads beyond the first page only if that is zero, so that a bad sector there does not cost a labelled disk.
func readStart(disk Disk) ([]byte, error) {
	start := make([]byte, blankBytes)
	if _, err := disk.ReadAt(start[:pageBytes], 0); err != nil || !isZero(start[:pageBytes]) {
		return start[:pageBytes], err
	}
	_, err := disk.ReadAt(start, 0)
	return start, err
}
