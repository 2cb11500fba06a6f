package mount_test

import (
	"testing"

	"github.com/paddockfs/paddock/internal/lab/clustertest"
)

func TestTheNameThatGoFUSEReservesIsLikeAnyOther(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--meta", "1", "--mounts", "1", "--lease", "10m")
	shell(t, `cd "$1"; name=.go-fuse-epoll-hack
		test ! -e $name
		echo kept >$name; mv $name other; ln other $name; grep -q kept $name; rm $name other
		mkdir $name; rmdir $name
		mkfifo $name; test -p $name; rm $name
		ln -s $name $name; test "$(readlink $name)" = "$(ls -A)"`, c.Mount(1))
}
