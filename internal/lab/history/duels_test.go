package history

import (
	"os"
	"path"
	"strings"
	"syscall"
	"testing"
	"time"
)

// boastful reports that a rename worked, even if another had won.
type boastful struct{ Directory }

func (fs boastful) Rename(from, to string, flags uint32) error {
	fs.Directory.Rename(from, to, flags)
	return nil
}

// skittish refuses a create that it should have started again.
type skittish struct{ Directory }

func (fs skittish) Open(name string, flags int) (File, error) {
	if flags&os.O_CREATE != 0 && path.Base(name) == "latest" {
		return nil, syscall.ESTALE
	}
	return fs.Directory.Open(name, flags)
}

// stuck shows the size that a file had when it was made.
type stuck struct{ Directory }

func (stuck) Stat(string) (Info, error) { return Info{}, nil }

func TestEachDuelConvictsAMountThatGetsItWrong(t *testing.T) {
	for complaint, c := range map[string]struct {
		here   func(Directory) FS
		script func(duel)
	}{
		"its rename gave <nil> here, and <nil>": {func(d Directory) FS { return boastful{d} }, duel.renameTwice},
		"is gone, but its rename gave":          {func(d Directory) FS { return boastful{d} }, duel.renameNothing},
		syscall.ESTALE.Error():                  {func(d Directory) FS { return skittish{d} }, duel.createBesideALink},
		"stat shows the size 0":                 {func(d Directory) FS { return stuck{d} }, duel.statBesideATruncation},
	} {
		disk := Directory(t.TempDir())
		l := &Load{config: Config{Mounts: []Mount{{"here", c.here(disk)}, {"there", boastful{disk}}}}}
		l.start = time.Now()
		ground := &room{dir: "duel"}
		d := duel{&visit{l.newWorker(t.Context(), 0), ground}, &visit{l.newWorker(t.Context(), 1), ground}}
		if err := d.here.makeDirs("."); err != nil {
			t.Fatal(err)
		}
		c.script(d)
		if err := l.record.Judge(time.Minute).Err(); err == nil || !strings.Contains(err.Error(), complaint) {
			t.Errorf("wanted %q, but the verdict is %v", complaint, err)
		}
	}
}
