package mount_test

import "testing"

// They take turns, since a rename between directories holds a lock that a move needs.
func TestADirectoryKeepsItsNodeWhenAnotherMountMovesIt(t *testing.T) {
	t.Parallel()
	c := smallCluster(t)
	const prepare = `mkdir -p "$1"/{job/queue,other}; cd "$1"; here=$1 there=$2
		excludes() { if flock --nonblock "$1" true 9<&-; then echo "$1 was locked twice"; exit 1; fi; }
		`
	scripts := map[string]string{
		"with its parent":     `exec 9<job/queue; flock 9; mv "$there/job" "$there/running"; excludes running/queue`,
		"to another parent":   `exec 9<job/queue; flock 9; mv "$there/job/queue" "$there/other"; test ! -e job/queue; excludes other/queue`,
		"and this one too":    `exec 9<job; flock 9; mv "$there/job" "$there/other"; perl -e 'rename "other/job", "done" or die $!'; excludes done`,
		"and its name reused": `exec 9<job; flock 9; mv "$there/job" "$there/old"; mv -T other job; excludes old`,
		"and this one on to a third parent": `mkdir third; cd job; mv "$there/job" "$there/other"; perl -e 'rename "$ARGV[0]/other/job", "$ARGV[0]/third/job" or die $!' "$here"
			exec 9<"$here/third/job"; flock 9; excludes .`,
		"and its parent is written to": `cd job/queue; mv "$there/job/queue" "$there/other"; echo done >../status
			test -e "$there/other/status"; test "$(env pwd -P)" = "$here/other/queue"`,
		"and it takes its old parent": `cd job/queue; mv "$there/job/queue" "$there"; perl -e 'rename $ARGV[0], "old" or die $!' "$here/job"`,
		"while it is entered":         `cd job; mv "$there/job" "$there/running"; exec 9<"$here/running"; flock 9; excludes .; test "$(env pwd -P)" = "$here/running"`,
	}
	for name, script := range scripts {
		t.Run(name, func(t *testing.T) { shell(t, prepare+script, c.Mount(1, t.Name()), c.Mount(2, t.Name())) })
	}
}
