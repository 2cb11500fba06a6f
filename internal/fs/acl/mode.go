package acl

// An access list shares three entries with its inode's mode. Only the mode stores their
// permissions, so that chmod(2) need not know of lists, and the two cannot disagree.

// shiftOf returns where in a mode the permissions of a tag lie, beside a list that has a Mask.
func shiftOf(tag Tag) (shift int, shared bool) {
	switch tag {
	case Owner:
		return 6, true
	case Mask:
		return 3, true
	}
	return 0, tag == Other
}

// Split returns the mode's permissions that a valid access list sets, and what is left to store. That is nothing if it has no Mask.
func Split(list string) (permissions uint32, rest string) {
	var entries []Entry
	var group uint32
	masked := false
	for e := range Entries(list) {
		if shift, shared := shiftOf(e.Tag); shared {
			permissions, e.Permissions = permissions|e.Permissions<<shift, 0
		} else if e.Tag == OwningGroup {
			group = e.Permissions
		}
		entries, masked = append(entries, e), masked || e.Tag == Mask
	}
	if !masked {
		return permissions | group<<3, ""
	}
	return permissions, Encode(entries...)
}

// Join is the inverse of Split, but gives no list for no rest.
func Join(mode uint32, rest string) string {
	var entries []Entry
	for e := range Entries(rest) {
		if shift, shared := shiftOf(e.Tag); shared {
			e.Permissions = mode >> shift & 7
		}
		entries = append(entries, e)
	}
	return Encode(entries...)
}

// OfMode returns the list that says just what the mode does.
func OfMode(mode uint32) string {
	return Encode(Entry{Tag: Owner, Permissions: mode >> 6 & 7}, Entry{Tag: OwningGroup, Permissions: mode >> 3 & 7}, Entry{Tag: Other, Permissions: mode & 7})
}
