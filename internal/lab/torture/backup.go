package torture

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"slices"

	"github.com/paddockfs/paddock/internal/wait"
)

// A backup is taken in a run's first storm, and restored at its end. It counts as costly, so that no disk is lost before it has been copied.
var backupKind = kind{name: featureBackup, inject: (*fault).backUp, costly: true}

// A backup has a shot that was removed while it was open, and lacks one that was made then.
type backup struct{ kept, later *shot }

func (n *node) backupDisk() string { return n.Data + ".backup" }

func (f *fault) backUp() {
	defer f.announce(nil, "is taken")()
	kept := f.newShot(f.ctx, f.random)
	var open struct{ Servers []string }
	err := await(f.ctx, func() error {
		_, err := f.tool(f.ctx, healTimeout, &open, "backup", "begin")
		if err != nil {
			f.tool(f.ctx, healTimeout, nil, "backup", "end") // only the answer may have been lost
		}
		return err
	})
	if err != nil {
		f.broke(ruleHeals, "%v", err)
		return
	}
	kept.remove()
	f.backup = &backup{kept, f.newShot(f.ctx, f.random)}
	for _, i := range f.random.Perm(len(f.servers())) {
		if n := f.servers()[i]; slices.Contains(open.Servers, n.Name) && wait.For(f.ctx, f.length()/8) {
			exec.Command("cp", "-a", n.Data, n.backupDisk()).Run() // files vanish under it, and the restore finds any other failure
		}
	}
	f.insist("backup", "end")
}

func (t *torture) restoreBackup(ctx context.Context) error {
	for _, n := range slices.Concat(t.mounts(), t.servers()) {
		n.kill()
	}
	for _, n := range t.servers() {
		if err := errors.Join(os.MkdirAll(n.backupDisk(), 0o700), os.RemoveAll(n.Data), os.Rename(n.backupDisk(), n.Data)); err != nil {
			return err
		}
		n.start()
	}
	var restored struct{ Uneven bool }
	if _, err := t.tool(ctx, checkTimeout, &restored, "restore", "--to", "backup"); (err != nil || restored.Uneven) && ctx.Err() == nil {
		t.broke(ruleFeatures, "the restore gave %+v, %v", restored, err)
	}
	if ctx.Err() != nil {
		return nil
	}
	if err := t.startAll(ctx, t.mounts()...); err != nil {
		return err
	}
	t.awaitWhole(ctx)
	t.backup.kept.expect("in the backup", readAll, t.backup.kept.contents())
	t.backup.later.expect("in the backup", readAll, "")
	t.say("the backup is restored")
	return nil
}
