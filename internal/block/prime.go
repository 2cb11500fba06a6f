package block

// A sync of bytes that went into a hole takes twice as long as that of an overwrite, and
// four times the CPU: the host's filesystem must find blocks, and record that it has.
// Asking it for room beforehand does not help. So while deletes leave too few warm chunks,
// a server makes some by writing zeros, which pays once a chunk and outside any sync.
const (
	// primedChunks is the stock that it aims for.
	primedChunks = 8
	// primedPerTaking lets the stock grow, but only with the demand for it.
	primedPerTaking = 2
)

// chunkFor takes a chunk for a cell of r. The stock is kept for small pieces, since a whole one gains nothing.
func (v *volume) chunkFor(r Range) chunk {
	if len(v.pool.warm) > primedChunks || !v.disk.Sparse() || v.diskFree <= scantBytes {
		return v.pool.take()
	}
	if r.Length() < chunkBytes {
		v.primeWanted.Ring()
	} else if k := v.pool.takeCold(); k != 0 {
		return k
	}
	return v.pool.take()
}

func (v *volume) primeLoop() {
	zeros := make([]byte, chunkBytes)
	for v.primeWanted.Await(v.life) {
		for range primedPerTaking {
			v.prime(zeros)
		}
	}
}

// prime warms a cold chunk, if the stock is short.
func (v *volume) prime(zeros []byte) {
	var k chunk
	v.mu.Lock()
	if len(v.pool.warm) < primedChunks {
		k = v.pool.takeCold()
	}
	v.mu.Unlock()
	if k == 0 {
		return
	}
	v.writeSpans([]span{{k.offset(), chunkBytes}}, zeros) // a full disk only leaves holes, and a failed one stops the volume
	v.mu.Lock()
	defer v.mu.Unlock()
	v.pool.giveWarm([]chunk{k})
	v.upkeepWanted.Ring()
}
