package check

import (
	"syscall"

	"github.com/paddockfs/paddock/internal/fs/acl"
)

// acls is the rule that an inode's ACLs are ones that a call could have set. Nothing says whom a
// damaged one kept out, so its cure leaves only the owner in.
func (q *inquiry) acls(n *node) {
	record := &n.record
	if record.ACL != "" && (typeOf(record) == syscall.S_IFLNK || !isStoredAccessACL(record.ACL)) {
		f := q.find(BadRecord, func() {
			record.ACL = ""
			if typeOf(record) != syscall.S_IFLNK {
				record.Mode &^= syscall.S_IRWXG | syscall.S_IRWXO
			}
			q.save(n.id, record)
		}, "its ACL makes no sense")
		f.Inode, f.risky = n.id, true
	}
	if record.DefaultACL != "" && (!record.IsDir() || !isValidACL(record.DefaultACL)) {
		f := q.find(BadRecord, func() {
			record.DefaultACL = ""
			if record.IsDir() {
				record.DefaultACL = acl.Encode(acl.Entry{Tag: acl.Owner, Permissions: 7}, acl.Entry{Tag: acl.OwningGroup}, acl.Entry{Tag: acl.Other})
			}
			q.save(n.id, record)
		}, "its default ACL makes no sense")
		f.Inode, f.risky = n.id, record.IsDir()
	}
}

func isValidACL(list string) bool {
	parsed, err := acl.Parse(list)
	return err == nil && parsed == list
}

func isStoredAccessACL(list string) bool {
	_, rest := acl.Split(list)
	return isValidACL(list) && rest == list
}
