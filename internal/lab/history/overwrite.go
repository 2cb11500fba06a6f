package history

import (
	"math/rand/v2"
	"os"
)

// All workers overwrite the same stretch of one file, in place, with one write.
// The stretch starts off a page boundary, so that Linux splits the write.
const (
	overwrittenName = "file"
	overwriteOffset = 1000
)

func overwriteWorkload() *workload {
	return &workload{name: "overwrite", workers: 2, step: stepOverwrite, audit: readOverwritten, model: overwriteModel,
		furnish: func(v *visit) error { return v.writeNew(v.path(overwrittenName), 0) }}
}

func stepOverwrite(v *visit) {
	// Each room has its own length, and some are mostly read.
	habit := rand.New(rand.NewPCG(v.load.config.Seed, v.room.number))
	words := 1 + habit.IntN(v.load.config.MaxWriteBytes>>habit.IntN(12)/wordBytes+1)
	if v.random.IntN(2<<habit.IntN(5)) > 0 {
		readOverwritten(v)
	} else if w, ok := v.openWriter(overwrittenName, os.O_WRONLY); ok {
		w.write(v.stamp(words*wordBytes), overwriteOffset)
		w.close()
	}
	// Reads count too, or a room of long writes would take all the time.
	v.room.written.Add(int64(words))
}

// readOverwritten records a read for each write that it saw part of. Reads are not
// atomic, but two of them can be explained only if a write came between.
func readOverwritten(v *visit) {
	c, data, ok := v.readShared(overwrittenName, overwriteOffset)
	if !ok {
		return
	}
	stamps, err := mixtureIn(data)
	if err != nil {
		c.Garbled, c.Zeros = err.Error(), hasZeros(data)
	}
	c.Mixed = len(stamps) > 1 || len(data) <= wordBytes
	for i := range max(1, len(stamps)) {
		c.Saw = stamps[i:min(i+1, len(stamps))]
		v.record(c)
	}
}

func overwriteModel([]*Call) model {
	return modelOf(0, func(latest Stamp, c *Call) (Stamp, bool) {
		switch {
		case c.Verb == verbWrite:
			return c.Stamp, true
		case len(c.Saw) == 0:
			return latest, latest == 0
		}
		return latest, latest == c.Saw[0]
	})
}
