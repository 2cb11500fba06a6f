package mount_test

import (
	"path/filepath"
	"strings"
	"testing"
)

// Nothing can hold a fault between its two steps, so this races. On an idle machine a miss takes a few hundred rounds.
func TestAStoreBesideAnotherThreadsFaultIsReadAndSynced(t *testing.T) {
	t.Parallel()
	program := filepath.Join(t.TempDir(), "program")
	shell(t, `cc -O1 -pthread -D_GNU_SOURCE -DSECONDS=3 -DLEAST_STORES=0 -o "$1" ../../cases/programs/shared-fault.c`, program)
	c := smallCluster(t)
	race := func(t *testing.T, command ...string) {
		if verdict := shell(t, `env "$@"`, command...); !strings.HasPrefix(verdict, "holds:") {
			t.Error(verdict)
		}
	}
	t.Run("pread", func(t *testing.T) { race(t, program, c.Mount(1, "read")) })
	t.Run("msync", func(t *testing.T) { race(t, program, c.Mount(1, "synced"), c.Mount(2, "synced")) })
	t.Run("syncfs", func(t *testing.T) {
		needSyncs(t, c)
		race(t, "SYNCFS=1", program, c.Mount(1, "all"), c.Mount(2, "all"))
	})
}
