package proc

import (
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// HasFsetid reports whether the thread is seen to have CAP_FSETID over every user, and not just those of its container.
func (t Thread) HasFsetid() bool {
	effective, _ := strconv.ParseUint(field(t.read("status"), "CapEff"), 16, 64)
	return effective&(1<<unix.CAP_FSETID) != 0 && slices.Equal(strings.Fields(string(t.read("uid_map"))), []string{"0", "0", "4294967295"})
}
