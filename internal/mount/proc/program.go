package proc

import (
	"bytes"
	"strconv"
)

// Program returns the name of the thread's process, as ps(1) shows it.
func (t Thread) Program() string {
	leader, _ := strconv.ParseUint(field(t.read("status"), "Tgid"), 10, 32)
	return string(bytes.TrimSpace(Thread(leader).read("comm")))
}
