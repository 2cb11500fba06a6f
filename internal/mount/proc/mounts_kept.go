package proc

import (
	"fmt"
	"os"
	"path"
	"strings"

	"golang.org/x/sys/unix"
)

// keptTables returns the tables of the mount namespaces that have no process, but whose files are mounted in this one. It adds them to seen.
func (table mountTable) keptTables(seen map[string]bool) (kept []mountTable) {
	const root, mountpoint = 3, 4
	if !strings.Contains(table.text, " mnt:[") {
		return nil
	}
	for line := range strings.Lines(table.text) {
		fields := strings.Split(line, " ")
		if len(fields) <= mountpoint || !strings.HasPrefix(fields[root], "mnt:[") || seen[fields[root]] {
			continue
		}
		var text string
		err := OnDisposableThread(func() (err error) {
			text, err = table.readKept(unescape(fields[mountpoint]))
			return err
		})
		if err == nil {
			kept, seen[fields[root]] = append(kept, mountTable{text: text}), true
		}
	}
	return kept
}

// readKept returns the table of the namespace whose file is at a path in this one. Its thread must end afterwards.
func (table mountTable) readKept(file string) (string, error) {
	root, err := unix.Open(path.Join("/proc", table.pid, "root"), unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return "", err
	}
	defer unix.Close(root)
	// The way must ask no filesystem anything, since that may be ours. And what the table's owner may have put there instead must not be opened.
	const resolveCached, tries = 0x20, 100
	found, err := -1, error(unix.EAGAIN)
	for try := 0; err == unix.EAGAIN && try < tries; try++ { // a change to any of the machine's mounts spoils one
		found, err = unix.Openat2(root, file, &unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_IN_ROOT | resolveCached})
	}
	if err != nil {
		return "", err
	}
	defer unix.Close(found)
	link := fmt.Sprint("/proc/thread-self/fd/", found)
	device, _, err := Identify(link)
	if namespaces, _, _ := Identify("/proc/self/ns/mnt"); err != nil || device != namespaces {
		return "", unix.EINVAL
	}
	namespace, err := os.Open(link)
	if err != nil {
		return "", err
	}
	defer namespace.Close()
	self, err := os.OpenRoot("/proc/thread-self") // the namespace may have another /proc
	if err != nil {
		return "", err
	}
	defer self.Close()
	if err := unix.Unshare(unix.CLONE_FS); err != nil {
		return "", err
	}
	if err := unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNS); err != nil {
		return "", err
	}
	text, err := self.ReadFile("mountinfo")
	return string(text), err
}
