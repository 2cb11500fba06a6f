package schema

import "slices"

// Each of an inode's links has a serial number, which a rename keeps and no other link of that inode ever gets.
// So a mount can tell a name that was renamed from one that was removed, when link(2) or a restore has made another.
//
// Serials begin at 1. A record from before format 6 has none stored, and its links are numbered in their order.

func (i *Inode) serialAt(index int) uint64 {
	if index < len(i.Serials) {
		return i.Serials[index]
	}
	return uint64(index) + 1
}

// SerialOf returns the serial of a link, or 0 if the inode has no such link.
func (i *Inode) SerialOf(link Link) uint64 {
	if index := slices.Index(i.Links, link); index >= 0 {
		return i.serialAt(index)
	}
	return 0
}

// SoleSerial returns the serial of the only link, or 0 if there are none or several.
func (i *Inode) SoleSerial() uint64 {
	if len(i.Links) != 1 {
		return 0
	}
	return i.serialAt(0)
}

// HasSerial reports whether the link with that serial still exists, under any name.
func (i *Inode) HasSerial(serial uint64) bool {
	for index := range i.Links {
		if i.serialAt(index) == serial {
			return true
		}
	}
	return false
}

// storeSerials must come before any change of the links' order or number.
func (i *Inode) storeSerials() {
	for index := len(i.Serials); index < len(i.Links); index++ {
		i.Serials = append(i.Serials, i.serialAt(index))
		i.LastSerial = max(i.LastSerial, i.Serials[index])
	}
	i.Serials = i.Serials[:len(i.Links)] // a damaged record may have too many
}

// AddLink gives the inode a new link.
func (i *Inode) AddLink(link Link) {
	i.storeSerials()
	if i.Scratch == NotScratch {
		i.HiddenFrom = 0
	}
	i.LastSerial++
	i.Links, i.Serials = append(i.Links, link), append(i.Serials, i.LastSerial)
}

// RenameLink gives a link another name, and keeps its serial. If a damaged record lacks that link, it gets a new one.
func (i *Inode) RenameLink(from, to Link) {
	if index := slices.Index(i.Links, from); index >= 0 {
		i.Links[index] = to
	} else {
		i.AddLink(to)
	}
}

// DropLink removes a link.
func (i *Inode) DropLink(link Link) {
	for index := slices.Index(i.Links, link); index >= 0; index = slices.Index(i.Links, link) {
		i.storeSerials()
		i.Links, i.Serials = slices.Delete(i.Links, index, index+1), slices.Delete(i.Serials, index, index+1)
	}
}

// KeepLinks removes every link but these, which the inode must have.
func (i *Inode) KeepLinks(links ...Link) {
	i.storeSerials()
	var serials []uint64
	for _, link := range links {
		serials = append(serials, i.SerialOf(link))
	}
	i.Links, i.Serials = links, serials
}
