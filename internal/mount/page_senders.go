package mount

import (
	"os"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// process_vm_writev(2) pins up to 1,024 pages of another process's map, and then fills them, as a direct read does (vfs/pinned.go).
// Any process may be that sender, so only a load shows one, a look at the map's users, or a search for the holder of pages that could not be reclaimed.
// From then on recalls of the file wait for senders, and reclaim its pages.

// noteSender ignores mounts. One that fills a map sees for itself that the bytes stay (page_targets.go).
func (fs *filesystem) noteSender(inode paddock.Inode, sender proc.Thread) {
	program := func(t proc.Thread) string { return (&proc.Caller{Thread: t, Files: fs.threads}).Program() }
	if program(sender) == program(proc.Thread(os.Getpid())) {
		return
	}
	for _, f := range fs.files.all() {
		if !f.stores || f.Inode() != inode {
			continue
		}
		for process := range f.senders.Range {
			if process.(proc.Thread).Leader() == 0 {
				f.senders.Delete(process)
			}
		}
		f.senders.Store(sender.Leader(), nil)
		f.sentTo.Store(true)
	}
}

// senders returns the processes that have been seen to send to a map of the file, and whether any has.
func (fs *filesystem) senders(inode paddock.Inode) (processes []proc.Thread, ever bool) {
	for _, f := range fs.files.all() {
		if f.sentTo.Load() && f.Inode() == inode {
			ever = true
			for process := range f.senders.Range {
				processes = append(processes, process.(proc.Thread))
			}
		}
	}
	return processes, ever
}

func (k *evicter) IsBeingSentTo(inode paddock.Inode) bool {
	known, isSentTo := k.senders(inode)
	return isSentTo && k.anyOf(append(known, k.storers(inode)...), inode, func(reader *directReader, _ proc.Sources) bool {
		return reader.Process.HasSender()
	})
}
