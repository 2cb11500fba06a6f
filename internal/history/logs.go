package history

import (
	"fmt"
	"os"
	"slices"
)

// A log is a file that only grows, by whole writes of odd lengths. All workers
// append to the shared log. A frame is a log with one slow writer, which is what
// a fence is most likely to catch with bytes unpublished.
const logName = "log"

func appendWorkload() *workload {
	return &workload{name: "append", workers: 2, step: stepAppend, model: logModel,
		furnish: func(v *visit) error { return v.writeNew(v.path(logName), 0) },
		audit:   func(v *visit) { v.readLog(logName) }}
}

func framesWorkload() *workload {
	return &workload{name: "frames", workers: 1, step: stepFrames, audit: auditFrames, model: logModel,
		furnish: func(*visit) error { return nil }}
}

func stepAppend(v *visit) {
	switch v.random.IntN(4) {
	case 0:
		v.readLog(logName)
	case 1:
		v.stat(Call{Subject: v.path(logName), Verb: verbStat}, logName)
	default:
		if w, ok := v.openWriter(logName, os.O_APPEND); ok {
			w.write(v.stampForLog(), 0)
			w.close()
		}
	}
}

func (v *visit) stampForLog() Stamp {
	s := v.stamp(v.length())
	v.room.written.Add(int64(s.length()))
	return s
}

func stepFrames(v *visit) {
	v.peekAtFrame()
	name := fmt.Sprint("frame-", v.load.serial.Add(1))
	w, ok := v.openWriter(name, os.O_CREATE|os.O_EXCL)
	if !ok {
		return
	}
	defer w.close()
	v.room.mu.Lock()
	v.room.frames = append(v.room.frames, name)
	v.room.mu.Unlock()
	var size int64
	for writes := 1 + v.random.IntN(4); writes > 0 && !w.failed; writes-- {
		s := v.stampForLog()
		w.write(s, size)
		size += int64(s.length())
		v.linger(v.load.config.Hold / 2)
		if v.random.IntN(3) == 0 {
			w.sync()
		}
		v.peekAtFrame()
	}
}

func (r *room) listFrames() []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.frames
}

// peekAtFrame reads one of the newest frames, which may well be unfinished.
func (v *visit) peekAtFrame() {
	if frames := v.room.listFrames(); len(frames) > 0 {
		v.readLog(pick(v.worker, frames[max(0, len(frames)-2*len(v.load.config.Mounts)):]...))
	}
}

func auditFrames(v *visit) {
	for _, name := range v.room.listFrames() {
		v.readLog(name)
	}
}

func (v *visit) readLog(name string) {
	if c, data, ok := v.readShared(name, 0); ok {
		var err error
		if c.Saw, err = sequenceIn(data); err != nil {
			c.Garbled = err.Error()
		}
		v.record(c)
	}
}

// logModel takes the order of the writes from the longest read, so its state is
// only how many have landed. The audit's read follows every confirmed write, so a
// write that is missing from that order was lost.
func logModel(calls []*Call) model {
	var order []Stamp
	for _, c := range calls {
		if len(c.Saw) > len(order) {
			order = c.Saw
		}
	}
	sizes := []int64{0}
	for i, s := range order {
		sizes = append(sizes, sizes[i]+int64(s.length()))
	}
	return modelOf(0, func(landed int, c *Call) (int, bool) {
		switch c.Verb {
		case verbWrite:
			return landed + 1, landed < len(order) && order[landed] == c.Stamp
		case verbStat:
			return landed, c.gave(0) && c.Size == sizes[landed]
		}
		return landed, slices.Equal(c.Saw, order[:landed])
	})
}
