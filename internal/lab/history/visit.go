package history

import (
	"os"
	"path"
)

// A visit is a worker in a room.
type visit struct {
	*worker
	room *room
}

func (v *visit) path(name string) string { return path.Join(v.room.dir, name) }

func (v *visit) makeDirs(names ...string) error {
	for _, name := range names {
		dir := v.path(name)
		if err := v.do(verbMkdir, dir, func() error { return v.mount.FS.Mkdir(dir) }); err != nil {
			return v.must(dir, err)
		}
	}
	return nil
}

func (v *visit) record(c Call) {
	if c.Mount, c.Worker = v.mount.Name, v.id; c.Subject == "" {
		c.Subject = v.room.dir
	}
	v.room.calls.Add(1)
	if c.Unknown {
		v.room.unknowns.Add(1)
	}
	v.load.note(func(r *Record) { r.Calls = append(r.Calls, c) })
}

// change records one system call that changes the room.
func (v *visit) change(c Call, call func(FS) error) {
	c.Began = v.load.Now()
	err := v.do(c.Verb, v.path(c.Name), func() error { return call(v.mount.FS) })
	c.Ended = v.load.Now()
	c.Tied, c.Errno = c.Ended, refusal(err)
	c.Unknown = err != nil && c.Errno == 0
	v.record(c)
}

// stat records what stat(2) says. An observation that failed says nothing, and is left out.
func (v *visit) stat(c Call, name string) (found bool) {
	c.Began = v.load.Now()
	err := v.do(c.Verb, v.path(name), func() error {
		info, err := v.mount.FS.Stat(v.path(name))
		c.Size, c.Mode = info.Size, info.Mode
		return err
	})
	if c.Ended, c.Errno = v.load.Now(), refusal(err); err == nil || c.Errno != 0 {
		v.record(c)
	}
	return err == nil
}

// readShared reads a file that is known to exist, and that others may be writing.
func (v *visit) readShared(name string, offset int64) (c Call, data []byte, ok bool) {
	f, err := v.open(v.path(name), os.O_RDONLY)
	if v.must(f.path, err) != nil {
		return c, nil, false
	}
	defer f.close()
	data, ok = f.readFrom(offset)
	return Call{Subject: f.path, Verb: verbRead, Began: f.opened, Ended: v.load.Now()}, data, ok
}

// A writer records edits, which are confirmed only by the fsync or close that follows them.
type writer struct {
	v       *visit
	file    *openFile
	pending []Call
	failed  bool
}

func (v *visit) openWriter(name string, flags int) (*writer, bool) {
	f, err := v.open(v.path(name), flags)
	return &writer{v: v, file: f}, v.must(f.path, err) == nil
}

func (w *writer) write(content Stamp, offset int64) {
	w.edit(Call{Verb: verbWrite, Stamp: content, Size: offset}, func() error { return w.file.write(content.bytes(), offset) })
}

func (w *writer) truncate(size int64) {
	w.edit(Call{Verb: verbTruncate, Size: size}, func() error { return w.file.truncate(size) })
}

func (w *writer) edit(c Call, call func() error) {
	c.Subject, c.Began, c.Tied = w.file.path, w.v.load.Now(), w.file.tied
	w.pending = append(w.pending, c)
	w.failed = call() != nil || w.failed
}

func (w *writer) sync()  { w.settle(w.file.sync()) }
func (w *writer) close() { w.settle(w.file.close()) }

func (w *writer) settle(err error) {
	w.failed = w.failed || err != nil
	for _, c := range w.pending {
		c.Ended, c.Unknown = w.v.load.Now(), w.failed
		w.v.record(c)
	}
	w.pending = nil
}
