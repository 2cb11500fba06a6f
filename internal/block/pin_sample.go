package block

import (
	"cmp"
	"context"
	"hash/crc32"
	"slices"
)

// A copy is cut short from some point to its end. So a few chunks from all over the disk show that, if the last is among them.
const pinSamples = 64

func (s *server) samplePin(_ context.Context, request *Pinned) (*PinSample, error) {
	v := s.volume
	v.pinning <- struct{}{}
	defer func() { <-v.pinning }()
	sample := &PinSample{Name: s.name, Backup: v.pinned().Backup, CutShort: s.cutShort}
	if sample.Backup == 0 || sample.Backup != request.Backup {
		return sample, nil
	}
	then, err := v.indexAtPin(sample.Backup)
	if err != nil {
		return nil, err
	}
	ends, buffer := then.chunkEnds(), make([]byte, chunkBytes)
	sample.CutShort = v.endedBefore(ends) // a copy may have later records than bytes, and the backup needs neither
	for i := len(ends) - 1; i >= 0; i -= 1 + len(ends)/pinSamples {
		sum, bytes := uint32(0), buffer[:ends[i].length]
		if _, err := v.disk.ReadAt(bytes, ends[i].offset); err == nil {
			sum = max(1, crc32.ChecksumIEEE(bytes))
		}
		sample.Sums = append(sample.Sums, sum)
	}
	return sample, nil
}

// endedEarly is for a volume that has just been opened. A crash may keep a record and lose its data, so this is no reason not to start.
func (v *volume) endedEarly() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.endedBefore(v.chunkEnds())
}

func (v *volume) endedBefore(ends []span) bool {
	file, isFile := v.disk.(*File)
	return isFile && file.sparse && slices.ContainsFunc(ends, func(s span) bool { return s.offset+s.length > file.openedAt })
}

// chunkEnds returns the last run of held bytes in each chunk, in the order of the disk.
func (x *index) chunkEnds() (ends []span) {
	for _, h := range x.holdings {
		for c := range cell(len(h.chunks)) {
			if held := h.held.within(c.bytes()); len(held) > 0 {
				ends = h.locate(ends, held[len(held)-1])
			}
		}
	}
	slices.SortFunc(ends, func(a, b span) int { return cmp.Compare(a.offset, b.offset) })
	return ends
}

// Matches reports whether the sample has all that an earlier one could read.
func (s *PinSample) Matches(earlier []uint32) bool {
	return slices.EqualFunc(earlier, s.Sums, func(then, now uint32) bool { return then == 0 || then == now })
}
