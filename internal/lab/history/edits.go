package history

import (
	"fmt"
	"hash/crc32"
	"os"
	"slices"
)

// A worker makes a file, and then overwrites, extends and truncates it at odd
// offsets, which splits its extents. The file must be as some of those edits, from
// the first on, would leave it. Nobody reads it while it may change.
func editsWorkload() *workload {
	return &workload{name: "edits", workers: 1, step: stepEdits, audit: auditEdits, model: editsModel,
		furnish: func(*visit) error { return nil }}
}

func stepEdits(v *visit) {
	name := fmt.Sprint("edited-", v.load.serial.Add(1))
	w, ok := v.openWriter(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL)
	if !ok {
		return
	}
	v.room.addFile(name)
	reach := int64(v.length())
	for edits := 2 + v.random.IntN(8); edits > 0 && !w.failed; edits-- {
		switch at := v.random.Int64N(reach); v.random.IntN(6) {
		case 0:
			w.truncate(at)
		case 1:
			w.sync()
			v.rest()
		default:
			s := v.stampForRoom()
			w.write(s, at)
			reach = max(reach, at+int64(s.length()))
		}
	}
	if w.close(); !w.failed {
		v.readEdited(name)
	}
}

func auditEdits(v *visit) {
	for _, name := range v.room.listFiles() {
		v.readEdited(name)
	}
}

func (v *visit) readEdited(name string) {
	if c, data, ok := v.readShared(name, 0); ok {
		c.Size, c.Sum = int64(len(data)), crc32.ChecksumIEEE(data)
		v.record(c)
	}
}

// editsModel's state is how many of the edits have landed.
func editsModel(calls []*Call) model {
	edits := slices.DeleteFunc(slices.Clone(calls), func(c *Call) bool { return !c.isEdit() })
	var content []byte
	sizes, sums := []int{0}, []uint32{0}
	for _, edit := range edits {
		end := int(edit.Size) + edit.Stamp.length()
		content = append(content, make([]byte, max(0, end-len(content)))...)
		if copy(content[edit.Size:], edit.Stamp.bytes()); edit.Verb == verbTruncate {
			content = content[:end]
		}
		sizes, sums = append(sizes, len(content)), append(sums, crc32.ChecksumIEEE(content))
	}
	return modelOf(0, func(landed int, c *Call) (int, bool) {
		if c.isEdit() {
			return landed + 1, landed < len(edits) && edits[landed] == c
		}
		return landed, c.Size == int64(sizes[landed]) && c.Sum == sums[landed]
	})
}
