package mount_test

import (
	"strconv"
	"testing"

	"golang.org/x/sys/unix"
)

// prepareBearer makes its mounts in a namespace of their own, which the mount may take a second to notice.
const prepareBearer = `mkdir -p "$1/$3/a b/scratch" && cd "$1/$3" && there="$2/$3"
	mount -t tmpfs none "a b/scratch" && touch "a b/scratch/local" && sleep 1.1
	ask() { for _ in {1..100}; do stat "$1" 2>&1 | grep -q Interrupted || break; done; }
	`

func TestWhatIsMountedBeneathADirectoryStays(t *testing.T) {
	t.Parallel()
	c := smallCluster(t)
	for name, script := range map[string]string{
		"moved away and back": `mv "$there/a b" "$there/held"; ask "a b"; test ! -e "a b"
			test ! -e "$1/$(printf '_%.0s' {1..256})" # where the mount table now shows it
			mv "$there/held" "$there/a b"; test -e "a b/scratch/local"`,
		"found under its new name": `mv "$there/a b" "$there/new"; ask new; test -e new/scratch/local; test ! -e "a b"
			mv "$there/new" "$there/newer"; ask new; ask newer; test -e newer/scratch/local`,
		"its old name is used again": `mv "$there/a b" "$there/new"; mkdir "a b" || { ask "a b"; mkdir "a b"; }
			test ! -e "a b/scratch"; test -e new/scratch/local`,
		"exchanged beside look-ups": `mkdir new; exec 3< <(exec perl -e '$| = 1; print "polling\n"; stat "a b" while 1'); trap "kill $!" EXIT; read -u 3
			exchange() { perl -e 'my @names = ("a b", "new"); syscall(` + strconv.Itoa(unix.SYS_RENAMEAT2) + `, -100, $names[0], -100, $names[1], 2) == 0 or die $!'; }
			for _ in {1..10}; do exchange; test -e new/scratch/local; exchange; test -e "a b/scratch/local"; done`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			withOwnMounts(t, prepareBearer+script, c.Mount(1), c.Mount(2), name)
		})
	}
}

// These take turns, since a rename between directories holds a lock that every move of a bearer needs.
func TestMountsFollowADirectoryThroughFurtherChanges(t *testing.T) {
	t.Parallel()
	c := smallCluster(t)
	for name, script := range map[string]string{
		"moved out of a parent that is then removed": `mv "$there/a b/scratch" "$there/out"; rmdir "$there/a b"; ask "a b"; test ! -e "a b"
			ask out; test -e out/local`,
		"detached once it is moved and removed": `mv "$there/a b" "$there/trash"; ask "a b"; rm -r "$there/trash"
			while grep -q "___/.*/scratch" /proc/self/mountinfo; do sleep 0.1; done`,
		"moved on into another directory": `mkdir archive; mv "$there/a b" "$there/new"
			perl -e 'until (rename "new", "archive/new") { $!{EINTR} or $!{ESTALE} && ++$stale < 3 or die $!; select undef, undef, undef, 0.1 }'
			ask archive/new; test -e archive/new/scratch/local`,
	} {
		t.Run(name, func(t *testing.T) { withOwnMounts(t, prepareBearer+script, c.Mount(1), c.Mount(2), name) })
	}
}
