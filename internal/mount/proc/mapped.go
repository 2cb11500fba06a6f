package proc

import (
	"slices"

	"golang.org/x/sys/unix"
)

// MappersOn returns, for each process that is seen to have any, its shared and private maps of each of the device's files.
func MappersOn(device uint64) (all []Maps) {
	for _, process := range UserProcesses() {
		table, _ := process.maps()
		byFile := map[File][]sharedMap{}
		for _, m := range table.on(device) {
			byFile[m.File] = append(byFile[m.File], m)
		}
		for _, ranges := range byFile {
			all = append(all, Maps{process, table.living, ranges})
		}
	}
	return all
}

// Process returns the first thread of the process that has them.
func (ms Maps) Process() Thread { return ms.process }

// File returns the one that they are of.
func (ms Maps) File() File { return ms.ranges[0].File }

// LinkTo returns a path in /proc that leads to the file, through a descriptor or a map of one of the processes, and says which.
func LinkTo(file File, processes []Thread) (link string, through Thread) {
	for _, process := range processes {
		if (Process{PID: uint32(process)}).HasDescriptor(func(d Descriptor) bool { link = d.path(); return d.File == file }) == Yes {
			return link, process
		}
		table, _ := process.maps()
		maps := table.on(file.Device)
		if i := slices.IndexFunc(maps, func(m sharedMap) bool { return m.File == file }); i >= 0 {
			return table.link(maps[i]), process
		}
	}
	return "", 0
}

// Evict drops those of the file's pages that it can without its filesystem, and reports whether none is left.
func (d Descriptor) Evict() (isEmpty bool) {
	fd, err := d.Copy()
	if err != nil {
		return false
	}
	defer unix.Close(fd)
	var stat unix.Statx_t
	err = unix.Statx(fd, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &stat)
	if err == nil && d.File != (File{unix.Mkdev(stat.Dev_major, stat.Dev_minor), stat.Ino}) {
		return false // its number has been used again
	}
	// A new map of a FUSE file that is open for direct I/O first drops every page, even from other maps.
	if page, err := unix.Mmap(fd, 0, 1, unix.PROT_NONE, unix.MAP_PRIVATE); err == nil {
		_ = unix.Munmap(page)
	}
	_ = unix.Fadvise(fd, 0, 0, unix.FADV_DONTNEED) // the pages show what has come of it
	var pages unix.Cachestat_t
	return unix.Cachestat(uint(fd), new(unix.CachestatRange), &pages, 0) == nil && pages.Cache == 0
}
