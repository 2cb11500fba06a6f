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
	return &workload{name: "append", workers: 2, onlyGrows: true, step: stepAppend, model: logModel,
		furnish: func(v *visit) error { return v.writeNew(v.path(logName), 0) },
		audit:   func(v *visit) { v.readLog(logName) }}
}

func framesWorkload() *workload {
	return &workload{name: "frames", workers: 1, onlyGrows: true, step: stepFrames, audit: auditFrames, model: logModel,
		furnish: func(*visit) error { return nil }}
}

func stepAppend(v *visit) {
	switch v.random.IntN(4) {
	case 0:
		v.readLog(logName)
	case 1:
		v.stat(Call{Subject: v.path(logName), Verb: verbStat}, logName)
	default:
		if w, ok := v.openWriter(logName, os.O_WRONLY|os.O_APPEND); ok {
			w.write(v.stampForRoom(), 0)
			w.close()
		}
	}
}

// stampForRoom draws a write whose bytes will stay in the room.
func (v *visit) stampForRoom() Stamp {
	s := v.stamp(v.length())
	v.room.written.Add(int64(s.length()))
	return s
}

func stepFrames(v *visit) {
	v.peekAtFrame()
	name := fmt.Sprint("frame-", v.load.serial.Add(1))
	w, ok := v.openWriter(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL)
	if !ok {
		return
	}
	defer w.close()
	v.room.addFile(name)
	var size int64
	for writes := 1 + v.random.IntN(4); writes > 0 && !w.failed; writes-- {
		s := v.stampForRoom()
		w.write(s, size)
		size += int64(s.length())
		v.linger(v.load.config.Hold / 2)
		if v.random.IntN(3) == 0 {
			w.sync()
		}
		v.peekAtFrame()
	}
}

// peekAtFrame reads one of the newest frames, which may well be unfinished.
func (v *visit) peekAtFrame() {
	if frames := v.room.listFiles(); len(frames) > 0 {
		v.readLog(pick(v.worker, frames[max(0, len(frames)-2*len(v.load.config.Mounts)):]...))
	}
}

func auditFrames(v *visit) {
	for _, name := range v.room.listFiles() {
		v.readLog(name)
	}
}

func (v *visit) readLog(name string) {
	if c, data, ok := v.readShared(name, 0); ok {
		v.recordLog(c, data)
	}
}

func (v *visit) recordLog(read Call, data []byte) {
	var err error
	if read.Saw, err = sequenceIn(data); err != nil {
		read.Garbled, read.Zeros = err.Error(), hasZeros(data)
	}
	v.record(read)
}

// A log takes the order of its writes from the longest read, so the model's state is
// only how many have landed. The audit's read follows every confirmed write, so a
// write that is missing from that order was lost.
type log struct {
	order []Stamp
	sizes []int64 // after each number of writes
}

func logOf(calls []*Call) *log {
	l := &log{sizes: []int64{0}}
	for _, c := range calls {
		if len(c.Saw) > len(l.order) {
			l.order = c.Saw
		}
	}
	for i, s := range l.order {
		l.sizes = append(l.sizes, l.sizes[i]+int64(s.length()))
	}
	return l
}

func logModel(calls []*Call) model { return modelOf(0, logOf(calls).step) }

func (l *log) step(landed int, c *Call) (int, bool) {
	switch c.Verb {
	case verbWrite:
		return landed + 1, landed < len(l.order) && l.order[landed] == c.Stamp
	case verbStat:
		return landed, c.gave(0) && c.Size == l.sizes[landed]
	}
	return landed, slices.Equal(c.Saw, l.order[:landed])
}
