package proc

import (
	"os"
	"strconv"
	"testing"
	"time"
)

// Otherwise its table would be read in place of that namespace's own, and what is mounted there would be missed.
func TestAProcessDoesNotSpeakForANamespaceThatItHasLeft(t *testing.T) {
	pid := strconv.Itoa(os.Getpid())
	m := Mounts{namespaces: map[string]string{pid: "mnt:[1]"}, since: time.Now().Add(time.Hour)}
	tables := m.tables()
	if len(tables) == 0 || tables[0].pid != "self" || tables[0].text == "" {
		t.Fatalf("this process's table is not the first of %d", len(tables))
	}
	for _, table := range tables {
		if table.pid == pid {
			t.Error("this process's table was read again, for a namespace that it is not in")
		}
	}
}
