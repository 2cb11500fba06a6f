package snapdir

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client/snapshots"
)

// forExec is the kernel's FMODE_EXEC, among the flags of an open.
const forExec = 0x20

// A handle is an open file or directory.
type handle struct {
	// file is nil for .snapshots itself.
	file *snapshots.File

	mu sync.Mutex
	// entries has all that have been fetched, so that an offset is an index.
	entries []fuse.DirEntry
	more    bool
	// report is that of the latest diff, if any.
	report *report
}

type handles struct {
	last atomic.Uint64
	open sync.Map
}

func (t *handles) add(h *handle) uint64 {
	number := t.last.Add(1)
	t.open.Store(number, h)
	return number
}

// get is given only numbers that the kernel has open.
func (t *handles) get(number uint64) *handle {
	h, _ := t.open.Load(number)
	return h.(*handle)
}

func (fs *filesystem) Open(cancel <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	switch {
	case !isOurs(in.NodeId):
		return fs.live.Open(cancel, in, out)
	case in.Flags&unix.O_ACCMODE != unix.O_RDONLY || in.Flags&unix.O_TRUNC != 0:
		return fuse.EROFS
	}
	out.OpenFlags = fuse.FOPEN_KEEP_CACHE | fuse.FOPEN_NOFLUSH
	return fs.open(cancel, in, out)
}

func (fs *filesystem) OpenDir(cancel <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	if !isOurs(in.NodeId) {
		return fs.live.OpenDir(cancel, in, out)
	}
	r := fs.live.Begin(cancel, &in.InHeader)
	r.OpenDir()
	if status := r.End(nil); in.NodeId == topNode {
		out.Fh = fs.handles.add(&handle{})
		return status
	}
	return fs.open(cancel, in, out)
}

func (fs *filesystem) open(cancel <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	return fs.on(cancel, &in.InHeader, syscall.EISDIR, func(r Request, n snapshots.Node) error {
		f, err := n.Open(r.Ctx, r.Caller, in.Flags&forExec != 0)
		if err == nil {
			out.Fh = fs.handles.add(&handle{file: f, more: true})
		}
		return err
	})
}

func (fs *filesystem) Release(cancel <-chan struct{}, in *fuse.ReleaseIn) {
	if isOurs(in.NodeId) {
		fs.handles.open.Delete(in.Fh)
	} else {
		fs.live.Release(cancel, in)
	}
}

func (fs *filesystem) ReleaseDir(in *fuse.ReleaseIn) {
	if isOurs(in.NodeId) {
		h := fs.handles.get(in.Fh)
		fs.handles.open.Delete(in.Fh)
		h.mu.Lock()
		defer h.mu.Unlock()
		h.report.stop()
	} else {
		fs.live.ReleaseDir(in)
	}
}

func (fs *filesystem) Read(cancel <-chan struct{}, in *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	if !isOurs(in.NodeId) {
		return fs.live.Read(cancel, in, buffer)
	}
	r, into := fs.live.Begin(cancel, &in.InHeader), buffer[:min(len(buffer), int(in.Size))]
	n, err := r.Read(in, into, func() (int, error) { return fs.handles.get(in.Fh).file.ReadAt(r.Ctx, into, in.Offset) })
	if err != nil {
		return nil, r.End(err)
	}
	return fuse.ReadResultData(into[:n]), r.End(nil)
}

func (fs *filesystem) Lseek(cancel <-chan struct{}, in *fuse.LseekIn, out *fuse.LseekOut) fuse.Status {
	if !isOurs(in.NodeId) {
		return fs.live.Lseek(cancel, in, out)
	}
	r := fs.live.Begin(cancel, &in.InHeader)
	var err error
	out.Offset, err = fs.handles.get(in.Fh).file.Find(r.Ctx, in.Offset, in.Whence == unix.SEEK_DATA)
	return r.End(err)
}

func (fs *filesystem) ReadDir(cancel <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	if !isOurs(in.NodeId) {
		return fs.live.ReadDir(cancel, in, out)
	}
	r, h := fs.live.Begin(cancel, &in.InHeader), fs.handles.get(in.Fh)
	h.mu.Lock()
	defer h.mu.Unlock()
	var err error
	if h.file == nil && (in.Offset == 0 || h.entries == nil) {
		h.entries, err = fs.listTop(r.Ctx)
	}
	for err == nil && h.more && in.Offset >= uint64(len(h.entries)) {
		err = h.fetch(r.Ctx)
	}
	for at := in.Offset; err == nil && at < uint64(len(h.entries)); at++ {
		entry := h.entries[at]
		if entry.Off = at + 1; !out.AddDirEntry(entry) {
			break
		}
	}
	return r.End(err)
}

func dots(self, parent uint64) []fuse.DirEntry {
	return []fuse.DirEntry{{Name: ".", Ino: self, Mode: syscall.S_IFDIR}, {Name: "..", Ino: parent, Mode: syscall.S_IFDIR}}
}

func (fs *filesystem) listTop(ctx context.Context) ([]fuse.DirEntry, error) {
	listed, err := snapshots.List(ctx, fs.live.Client)
	if err != nil {
		return nil, err
	}
	entries := dots(topNumber, uint64(paddock.Root))
	for _, s := range slices.Backward(listed) {
		entries = append(entries, fuse.DirEntry{Name: s.Name, Ino: numberOf(snapshots.Node{Snapshot: s.Number, Inode: paddock.Root}), Mode: syscall.S_IFDIR})
	}
	return entries, nil
}

// fetch adds a page of the directory's entries.
func (h *handle) fetch(ctx context.Context) error {
	dir, after := h.file.Node, ""
	if h.entries != nil {
		after = h.entries[len(h.entries)-1].Name
	}
	page, err := dir.List(ctx, after)
	switch {
	case err != nil:
		return err
	case h.entries == nil && dir.Inode == paddock.Root:
		h.entries = dots(numberOf(dir), topNumber)
	case h.entries == nil:
		h.entries = dots(numberOf(dir), numberOf(dir.Beside(page.Parent)))
	}
	for _, entry := range page.Entries {
		h.entries = append(h.entries, fuse.DirEntry{Name: entry.Name, Ino: numberOf(dir.Beside(entry.Inode)), Mode: entry.Type})
	}
	h.more = page.More
	return nil
}
