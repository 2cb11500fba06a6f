package mount_test

import (
	"os"
	"testing"
)

func TestWhatIsMountedOnAFileFollowsAnotherMountsRename(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("it needs root")
	}
	t.Parallel()
	c := smallCluster(t)
	const prepare = `mkdir -p "$1/old"; cd "$1"; there=$2; echo secret >key; echo cover >"$3/cover"; mount --bind "$3/cover" key
		reads() { while got=$(LC_ALL=C cat "$1" 2>&1) || true; [[ $got = *Interrupted* ]]; do sleep 0.01; done; echo "$1: $got"; [[ $got = *$2* ]]; }
		`
	for name, script := range map[string]string{
		"in its directory":        `mv "$there/key" "$there/spare"; reads spare cover; reads key "No such"; reads spare cover; reads "$there/spare" secret`,
		"to another":              `mv "$there/key" "$there/old"; reads old/key cover`,
		"but not to a hard link":  `ln "$there/key" "$there/spare"; reads spare secret; reads key cover`,
		"nor to one that is left": `ln "$there/key" "$there/spare"; reads key cover; rm "$there/key"; reads spare secret; reads key "No such"`,
		"nor to a backup":         `ln "$there/key" "$there/spare"; sed -i s/secret/new/ "$there/key"; reads spare secret; reads key new`,
		"and goes with that file": `rm "$there/key"; reads key "No such"`,
	} {
		t.Run(name, func(t *testing.T) {
			shell(t, `exec unshare --mount --propagation slave bash -ec "$1" - "${@:2}"`, prepare+script, c.Mount(1, name), c.Mount(2, name), t.TempDir())
		})
	}
}
