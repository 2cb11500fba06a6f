package posix

import (
	"fmt"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/fs/acl"
)

// list draws an ACL for the users and their groups. It is mostly valid, and lets most of them in.
func (d *dice) list() (entries []acl.Entry) {
	add := func(tag acl.Tag, id uint32, odds, in int) {
		if d.IntN(in) < odds {
			entries = append(entries, acl.Entry{Tag: tag, ID: id, Permissions: pick(d, 7, d.Uint32N(8))})
		}
	}
	add(acl.Owner, 0, 1, 1)
	for uid := range uint32(4) {
		add(acl.User, uid, 1, 4)
	}
	add(acl.OwningGroup, 0, 1, 1)
	for gid := range uint32(5) {
		add(acl.Group, gid, 1, 4)
	}
	add(acl.Mask, 0, min(2*len(entries), 9), 10)
	add(acl.Other, 0, 1, 1)
	return entries
}

func (d *dice) acl() call {
	path, name, entries := d.existing(unix.S_IFMT), pick(d, acl.AccessName, acl.DefaultName), d.list()
	if name == acl.DefaultName {
		path = pick(d, path, d.existing(unix.S_IFDIR), filepath.Dir(path))
	}
	set := on(path, fmt.Sprint("setxattr ", name, " ", entries), func(p string) error { return unix.Lsetxattr(p, name, []byte(acl.Encode(entries...)), 0) })
	return pick(d, set, set, set, on(path, "getfacl", getACLs),
		on(path, "removexattr "+name, func(p string) error { return unix.Lremovexattr(p, name) }))
}

func getACLs(path string) (text string) {
	for _, name := range []string{acl.AccessName, acl.DefaultName} {
		into := make([]byte, 1024)
		n, err := unix.Lgetxattr(path, name, into)
		text += fmt.Sprint(slices.Collect(acl.Entries(string(into[:max(n, 0)]))), err)
	}
	return text
}

func keepsACLs(dir string) bool {
	_, err := unix.Getxattr(dir, acl.AccessName, nil)
	return err != unix.EOPNOTSUPP
}
