package fusedev

import "golang.org/x/sys/unix"

// Remount gives a mount the flags among words, and takes away the others.
func Remount(mountpoint string, words []string) error {
	flags := uintptr(unix.MS_REMOUNT)
	for _, word := range words {
		flags |= mountFlags[word]
	}
	return unix.Mount("", mountpoint, "", flags, "")
}
