package mount_test

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/paddockfs/paddock/internal/lab/clustertest"
)

func TestAMountThatLacksAPowerIsRefusedByItsName(t *testing.T) {
	t.Parallel()
	c := smallCluster(t)
	const all = "+sys_admin,+sys_ptrace,+sys_nice,+dac_override,+dac_read_search"
	for lacked, launcher := range map[string]string{
		"user 0":                     "setpriv --reuid 1002 --inh-caps " + all + " --ambient-caps " + all,
		"CAP_SYS_ADMIN":              "setpriv --bounding-set -sys_admin --inh-caps -all",
		"CAP_SYS_PTRACE":             "setpriv --bounding-set -sys_ptrace --inh-caps -all",
		"CAP_SYS_NICE":               "setpriv --bounding-set -sys_nice --inh-caps -all",
		"CAP_DAC_OVERRIDE":           "setpriv --bounding-set -dac_override --inh-caps -all",
		"CAP_DAC_READ_SEARCH":        "setpriv --bounding-set -dac_read_search --inh-caps -all",
		"CAP_MKNOD":                  "setpriv --bounding-set -mknod --inh-caps -all",
		"CAP_SYS_CHROOT":             "setpriv --bounding-set -sys_chroot --inh-caps -all",
		"/dev/fuse":                  `unshare --mount sh -c 'mount -t tmpfs none /dev && exec "$@"' sh`,
		"a loop device":              `unshare --mount sh -c 'mount --bind /dev/null /dev/loop-control && exec "$@"' sh`,
		"outside any user namespace": "unshare --user --map-root-user --mount",
	} {
		modes := []string{"nodev", "ro"}
		if slices.Contains([]string{"CAP_MKNOD", "CAP_SYS_CHROOT", "a loop device"}, lacked) {
			modes = modes[:1] // a read-only mount does without these
		}
		for _, mode := range modes {
			place := t.TempDir()
			said, err := command(t, `exec timeout 60 `+launcher+` "$1" mount --dir "$2" --name mount1 -o "$3" "$4"`, clustertest.Program(t), c.Dir(), mode, place).CombinedOutput()
			if err == nil || !strings.Contains(string(said), lacked) {
				t.Errorf("%s, %s: it ended with %v: %s", lacked, mode, err, said)
			}
			must(t, os.Remove(place)) // which fails if anything is mounted there
		}
	}
	put(t, c.Mount(1), "f", nil) // none of them has fenced the mount whose name it had
}
