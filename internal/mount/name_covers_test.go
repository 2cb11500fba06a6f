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
		"beside a hard link":      `ln "$there/key" "$there/spare"; reads spare secret; mv "$there/key" "$there/old"; reads spare secret; reads key "No such"; reads old/key cover`,
		"when that link moves":    `ln "$there/key" "$there/spare"; reads spare secret; mv "$there/spare" "$there/old"; reads old/spare secret; reads key cover`,
		"past a link in its name": `mv "$there/key" "$there/spare"; ln "$there/spare" "$there/key"; reads key secret; reads spare cover`,
		"nor to a new link there": `ln "$there/key" "$there/spare"; rm "$there/key"; ln "$there/spare" "$there/key"; reads key secret; reads spare secret`,
		"just after the bind":     `mv "$there/key" "$there/spare"; reads key "No such"; reads spare cover`,
		"and goes with that file": `rm "$there/key"; reads key "No such"`,
	} {
		t.Run(name, func(t *testing.T) {
			shell(t, `exec unshare --mount --propagation slave bash -ec "$1" - "${@:2}"`, prepare+script, c.Mount(1, name), c.Mount(2, name), t.TempDir())
		})
	}
}
