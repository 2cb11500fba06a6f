package mount_test

import "testing"

func TestARenamedDirectoryWithMountsIsNotFoundUnderItsOldName(t *testing.T) {
	t.Parallel()
	c := smallCluster(t)
	withOwnMounts(t, `mkdir -p "$1/0/scratch"; cd "$1"
		mount -t tmpfs none 0/scratch; touch 0/scratch/local; sleep 1.1 # for the mount to notice the namespace
		for n in {0..4}; do
			mv -T $n $((n + 1)) &
			until test -e "$2/$((n + 1))"; do kill -0 $! 2>/dev/null || wait $!; done
			test ! -e $n || { echo "$n is found here after the other node has seen its new name"; exit 1; }
			wait $!
		done
		until test -e 5/scratch; do sleep 0.1; done; test -e 5/scratch/local`, c.Mount(1), c.Mount(2))
}
