package history

import (
	"fmt"
	"os"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// Every worker fights over the same few names, in two directories that are likely
// to be in different partitions. A file is finished before it gets one of these
// names, so its bytes tell which file it is.
var sharedNames = [...]string{"a/0", "a/1", "a/2", "b/0", "b/1", boxName, boxedName}

const (
	// The box is a directory that comes and goes, and has room for one file.
	boxName   = "b/box"
	boxedName = boxName + "/0"

	privatePrefix = "private-"
)

func fileNames() []string { return sharedNames[:5] }

func namesWorkload() *workload {
	return &workload{name: "names", workers: 2, furnish: furnishNames, step: stepNames, audit: auditNames, model: namesModel}
}

// Inputs are names that all read again and again, as caches like, while one worker seldom changes them.
// Having one changer is also what makes chmod(2), a look-up and then a change, a single step.
func inputsWorkload() *workload {
	return &workload{name: "inputs", workers: 1, furnish: furnishNames, step: stepInputs, audit: auditNames, model: namesModel}
}

func furnishNames(v *visit) error { return v.makeDirs("a", "b") }

func stepNames(v *visit) {
	name, other := pick(v.worker, fileNames()...), pick(v.worker, fileNames()...)
	pick(v.worker,
		func() { v.publish(name) },
		func() { v.publish(name) },
		func() { v.link(name, other) },
		func() { v.create(pick(v.worker, verbCreate, verbTouch), name) },
		func() { v.rename(verbRename, name, other) },
		func() { v.rename(verbRenameIf, name, other) },
		func() { v.unlink(name) },
		func() { v.unlink(name) },
		func() { v.look(name) },
		func() { v.look(name) },
		func() { v.read(name, v.random.IntN(4) == 0) },
		v.stepBox,
		v.stepBox,
	)()
}

func (v *visit) stepBox() {
	box := v.path(boxName)
	pick(v.worker,
		func() { v.change(Call{Verb: verbMkdir, Name: boxName}, func(fs FS) error { return fs.Mkdir(box) }) },
		func() { v.change(Call{Verb: verbRmdir, Name: boxName}, func(fs FS) error { return fs.Rmdir(box) }) },
		func() { v.create(verbCreate, boxedName) },
		func() { v.unlink(boxedName) },
	)()
}

func stepInputs(v *visit) {
	// The changer is quiet in every other stretch of Hold, so that caches fill.
	isBusyTime := v.load.Now()/v.load.config.Hold%2 == 0
	if name := pick(v.worker, "a/0", "b/0"); v.isChanger() && (v.random.IntN(16) == 0 || isBusyTime && v.random.IntN(3) == 0) {
		pick(v.worker, v.publish, v.publish, v.unlink, v.chmod)(name)
	}
	for range 3 {
		v.look(pick(v.worker, "a/0", "b/0"))
	}
}

func (v *visit) isChanger() bool {
	return uint64(v.place) == v.room.number%uint64(len(v.load.config.Mounts))
}

func auditNames(v *visit) {
	for _, name := range fileNames() {
		v.read(name, false)
	}
	v.stat(Call{Verb: verbStat, Name: boxedName}, boxedName)
	v.list("a")
	v.list("b")
}

// writePrivate finishes a file under a name that only this worker uses.
func (v *visit) writePrivate() (private string, content Stamp, ok bool) {
	content = v.stamp(v.length())
	private = v.path(fmt.Sprint(pick(v.worker, "a/", "b/"), privatePrefix, uint64(content)))
	return private, content, v.writeNew(private, content) == nil
}

func (v *visit) publish(name string) {
	if private, content, ok := v.writePrivate(); ok {
		v.change(Call{Verb: verbPublish, Name: name, Stamp: content}, func(fs FS) error { return fs.Rename(private, v.path(name), 0) })
	}
}

func (v *visit) link(names ...string) {
	private, content, ok := v.writePrivate()
	if !ok {
		return
	}
	for _, name := range names {
		if !v.troubled {
			v.change(Call{Verb: verbLink, Name: name, Stamp: content}, func(fs FS) error { return fs.Link(private, v.path(name)) })
		}
	}
	if !v.troubled {
		v.must(private, v.do(verbUnlink, private, func() error { return v.mount.FS.Unlink(private) }))
	}
}

func (v *visit) create(verb Verb, name string) {
	flags := os.O_RDONLY | os.O_CREATE
	if verb == verbCreate {
		flags |= os.O_EXCL
	}
	v.change(Call{Verb: verb, Name: name, Stamp: v.stamp(0)}, func(fs FS) error {
		f, err := fs.Open(v.path(name), flags)
		if err != nil {
			return err
		}
		return f.Close()
	})
}

func (v *visit) rename(verb Verb, from, to string) {
	var flags uint32
	if verb == verbRenameIf {
		flags = unix.RENAME_NOREPLACE
	}
	v.change(Call{Verb: verb, Name: from, To: to}, func(fs FS) error { return fs.Rename(v.path(from), v.path(to), flags) })
}

func (v *visit) unlink(name string) {
	v.change(Call{Verb: verbUnlink, Name: name}, func(fs FS) error { return fs.Unlink(v.path(name)) })
}

func (v *visit) chmod(name string) {
	mode := 0o600 | v.random.Uint32N(0o100)
	v.change(Call{Verb: verbChmod, Name: name, Mode: mode}, func(fs FS) error { return fs.Chmod(v.path(name), mode) })
}

func (v *visit) look(name string) {
	switch v.random.IntN(5) {
	case 0:
		v.list(path.Dir(name))
	case 1, 2:
		v.read(name, false)
	default:
		v.stat(Call{Verb: verbStat, Name: name}, name)
	}
}

// read takes effect when it opens the file. If it lingers, the file may lose its name before it is read.
func (v *visit) read(name string, linger bool) {
	f, err := v.open(v.path(name), os.O_RDONLY)
	c := Call{Verb: verbRead, Name: name, Errno: refusal(err), Began: f.opened, Ended: f.tied}
	if err != nil {
		if c.Errno != 0 {
			v.record(c)
		}
		return
	}
	defer f.close()
	if linger {
		v.linger(v.load.config.Hold)
	}
	if data, ok := f.readFrom(0); ok {
		if c.Saw, err = sequenceIn(data); err != nil {
			v.broke(Whole, "%s: %v", f.path, err)
		}
		v.record(c)
	}
}

// list records each name apart, because POSIX does not make a listing one step.
func (v *visit) list(dir string) {
	var listed []string
	began := v.load.Now()
	if v.must(v.path(dir), v.do("list", v.path(dir), func() (err error) {
		listed, err = v.mount.FS.List(v.path(dir))
		return err
	})) != nil {
		return
	}
	ended := v.load.Now()
	for _, name := range sharedNames {
		if path.Dir(name) == dir {
			c := Call{Verb: verbFind, Name: name, Errno: unix.ENOENT, Began: began, Ended: ended}
			if i := slices.Index(listed, path.Base(name)); i >= 0 {
				c.Errno, listed = 0, slices.Delete(listed, i, i+1)
			}
			v.record(c)
		}
	}
	if slices.ContainsFunc(listed, func(name string) bool { return !strings.HasPrefix(name, privatePrefix) }) {
		v.broke(Linearizable, "%s also lists %q", v.path(dir), listed)
	}
}
