package mount_test

import (
	"testing"
	"time"

	"github.com/paddockfs/paddock/internal/lab/clustertest"
)

// The two ask in turn, until both inodes have lain still for long enough to be lent.
func anNFSServerIsShownTheCrewAsTheGroup(t *testing.T, here, there string) {
	shell(t, `cd "$1"; install -d -m 700 -g 100 show; install -m 600 -g 100 /dev/null show/plot; setfacl -R -m g:3000:rwX show`, there)
	server := t.TempDir() + "/ganesha.nfsd"
	shell(t, `cp "$(type -P find)" "$1"`, server)
	began := time.Now()
	clustertest.Eventually(t, "they have lain still", func() bool {
		for program, want := range map[string]string{server: "770 3000 660 3000", "find": "770 100 660 100"} {
			if got := shell(t, `"$1" "$2/show" -printf '%m %G '`, program, here); got != want {
				t.Fatalf("%s sees %s, want %s", program, got, want)
			}
		}
		return time.Since(began) > 3*time.Second
	})
}
