package proc

import (
	"slices"
	"strconv"
	"strings"
)

// Has reports whether the thread is seen to have the capability over every user, and not just those of its container.
func (t Thread) Has(capability int) bool {
	effective, _ := strconv.ParseUint(field(t.read("status"), "CapEff"), 16, 64)
	return effective&(1<<capability) != 0 && slices.Equal(strings.Fields(string(t.read("uid_map"))), []string{"0", "0", "4294967295"})
}
