package block

import "time"

// A chunkSet says, by number, which chunks are in it. It ends with its last.
type chunkSet []bool

func (s chunkSet) has(k chunk) bool { return int(k) < len(s) && s[k] }

func (s *chunkSet) add(chunks ...chunk) {
	for _, k := range chunks {
		if int(k) >= len(*s) {
			*s = append(*s, make([]bool, int(k)+1-len(*s))...)
		}
		(*s)[k] = true
	}
}

// A chunkPool has the chunks that are not in use.
//
// A chunk that is given back stays warm for a while: it keeps its room on the disk
// and its pages in the cache, and is the first to be taken again. Where files are
// deleted as fast as they are made, every write is then an overwrite, which the
// host's filesystem can sync without a commit of its own, and no hole is punched.
type chunkPool struct {
	warm []warmChunk // oldest first
	cold rangeSet    // of chunk numbers
	// coldCount is the size of cold.
	coldCount uint64
}

type warmChunk struct {
	chunk chunk
	since time.Time
}

func (p *chunkPool) count() uint64 { return uint64(len(p.warm)) + p.coldCount }

// take returns 0 if there is no chunk left.
func (p *chunkPool) take() chunk {
	if last := len(p.warm) - 1; last >= 0 {
		k := p.warm[last].chunk
		p.warm = p.warm[:last]
		return k
	}
	return p.takeCold()
}

func (p *chunkPool) takeCold() chunk {
	if len(p.cold) == 0 {
		return 0
	}
	lowest := p.cold[0].From
	p.coldCount -= p.cold.remove(rangeAt(lowest, 1))
	return chunk(lowest)
}

func (p *chunkPool) giveWarm(chunks []chunk) {
	for _, k := range chunks {
		p.warm = append(p.warm, warmChunk{k, time.Now()})
	}
}

func (p *chunkPool) giveCold(numbers Range) { p.coldCount += p.cold.add(numbers) }

// takeStale takes up to limit chunks that were warm by the given time, as runs of numbers.
func (p *chunkPool) takeStale(by time.Time, limit int) (runs rangeSet) {
	for ; limit > 0 && len(p.warm) > 0 && !p.warm[0].since.After(by); limit-- {
		runs.add(rangeAt(uint64(p.warm[0].chunk), 1))
		p.warm = p.warm[1:]
	}
	return runs
}
