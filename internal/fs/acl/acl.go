// Package acl reads and writes POSIX access control lists, in the form that Linux gives their extended attributes.
//
// A list is a string, so that the records which hold one can be copied and compared. The empty string is no list.
package acl

import (
	"encoding/binary"
	"iter"
	"math"
	"syscall"
)

// The extended attributes that stand for an inode's lists.
const (
	AccessName  = "system.posix_acl_access"
	DefaultName = "system.posix_acl_default"
)

// IsName reports whether an extended attribute is one of those.
func IsName(name string) bool { return name == AccessName || name == DefaultName }

// A Tag says whom an entry is for.
type Tag uint16

// The tags, in the order that a list has them.
const (
	Owner Tag = 1 << iota
	User
	OwningGroup
	Group
	// Mask limits the three tags before it.
	Mask
	Other

	required = Owner | OwningGroup | Other
	named    = User | Group
)

const (
	header     = "\x02\x00\x00\x00"
	entryBytes = 8
	noID       = math.MaxUint32
	// MaxEntries fill the smallest page, which is all the room that the kernel gives a list from FUSE.
	MaxEntries = (4096 - len(header)) / entryBytes
)

// An Entry gives the permissions R_OK, W_OK and X_OK. Only a User or Group has an ID.
type Entry struct {
	Tag         Tag
	ID          uint32
	Permissions uint32
}

// Entries yields a list's entries. It accepts any string.
func Entries(list string) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for at := len(header); at+entryBytes <= len(list); at += entryBytes {
			word := binary.LittleEndian.Uint64([]byte(list[at : at+entryBytes]))
			if !yield(Entry{Tag: Tag(word), Permissions: uint32(word) >> 16, ID: uint32(word >> 32)}) {
				return
			}
		}
	}
}

// Encode returns the list of those entries.
func Encode(entries ...Entry) string {
	if len(entries) == 0 {
		return ""
	}
	list := []byte(header)
	for _, e := range entries {
		if e.Tag&named == 0 {
			e.ID = noID
		}
		list = binary.LittleEndian.AppendUint64(list, uint64(e.Tag)|uint64(e.Permissions)<<16|uint64(e.ID)<<32)
	}
	return string(list)
}

// Parse returns the list in the value of an extended attribute. Like Linux, it lets IDs repeat and come in any order.
func Parse(value string) (string, error) {
	switch {
	case value == "":
		return "", nil
	case len(value)%entryBytes != len(header):
		return "", syscall.EINVAL
	case value[:len(header)] != header:
		return "", syscall.EOPNOTSUPP
	case len(value)/entryBytes > MaxEntries:
		return "", syscall.E2BIG
	}
	var entries []Entry
	var last, seen Tag
	for e := range Entries(value) {
		if !e.isValid() || e.Tag < last || e.Tag == last && e.Tag&named == 0 {
			return "", syscall.EINVAL
		}
		entries, last, seen = append(entries, e), e.Tag, seen|e.Tag
	}
	if seen != 0 && seen&required != required || seen&named != 0 && seen&Mask == 0 {
		return "", syscall.EINVAL
	}
	return Encode(entries...), nil
}

func (e Entry) isValid() bool {
	switch e.Tag {
	case User, Group:
		return e.Permissions <= 7 && e.ID != noID
	case Owner, OwningGroup, Mask, Other:
		return e.Permissions <= 7
	}
	return false
}
