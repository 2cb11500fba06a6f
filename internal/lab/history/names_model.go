package history

import (
	"slices"
	"syscall"
)

// A directory is what each of sharedNames refers to.
type directory [len(sharedNames)]entry

// An entry is a file, or the box. The zero entry is a missing name.
type entry struct {
	File Stamp
	Mode uint32
}

const newFileMode = 0o644

func (d *directory) at(name string) *entry { return &d[slices.Index(sharedNames[:], name)] }

func (e *entry) exists() bool { return *e != entry{} }

func namesModel([]*Call) model { return modelOf(directory{}, directory.step) }

// step returns the directory after the call, and whether the call's answer is right for it.
func (d directory) step(c *Call) (directory, bool) {
	legal := d.apply(c)
	return d, legal
}

func (d *directory) apply(c *Call) bool {
	e := d.at(c.Name)
	if c.Name == boxedName && !d.at(boxName).exists() {
		// ESTALE is what Linux says when it twice finds the box, and twice loses it.
		return c.gave(syscall.ENOENT) || c.gave(syscall.ESTALE)
	}
	switch c.Verb {
	case verbCreate, verbLink, verbMkdir:
		if e.exists() {
			return c.gave(syscall.EEXIST)
		}
		fallthrough
	case verbPublish:
		*e = entry{c.Stamp, newFileMode}
		return c.gave(0)
	case verbTouch:
		if !e.exists() {
			*e = entry{c.Stamp, newFileMode}
		}
		return c.gave(0)
	case verbRename, verbRenameIf:
		return rename(c, e, d.at(c.To))
	}
	if !e.exists() {
		return c.gave(syscall.ENOENT)
	}
	return d.applyToExisting(c, e)
}

func (d *directory) applyToExisting(c *Call, e *entry) bool {
	switch c.Verb {
	case verbRmdir:
		if d.at(boxedName).exists() {
			return c.gave(syscall.ENOTEMPTY)
		}
		*e = entry{}
	case verbUnlink:
		*e = entry{}
	case verbChmod:
		e.Mode = c.Mode
	case verbStat:
		return c.gave(0) && c.Size == int64(e.File.length()) && c.Mode == e.Mode
	case verbRead:
		return c.gave(0) && (slices.Equal(c.Saw, []Stamp{e.File}) || len(c.Saw) == 0 && e.File.length() == 0)
	}
	return c.gave(0)
}

func rename(c *Call, from, to *entry) bool {
	switch {
	case c.Verb == verbRenameIf && to.exists() && c.gave(syscall.EEXIST):
		return true // Linux looks up the two names one after the other, so this says nothing of from.
	case !from.exists():
		return c.gave(syscall.ENOENT)
	case c.Verb == verbRenameIf && to.exists():
		return false
	case from.File != to.File:
		*from, *to = entry{}, *from
	}
	return c.gave(0)
}
