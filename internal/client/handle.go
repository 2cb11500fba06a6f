package client

import (
	"cmp"
	"context"
	"errors"
	"math"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/access"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

const (
	// OpenToExecute is the flag with which Linux opens a program that it is about to run.
	OpenToExecute = 0x20
	// OpenToKeep needs no permission, and is for a handle that only keeps its file from being freed. It is O_PATH.
	OpenToKeep = 0x200000
)

// A Handle is an open file, as open(2) makes one. It is safe for concurrent use.
//
// A handle that can write belongs to one epoch. If that is fenced, or a publication
// of the file fails, every later call on the handle fails too.
type Handle struct {
	file   *file
	draft  *draft // nil if the handle cannot write
	opener Caller
	flags  int
	ahead  readAhead
	heard  uint64      // of the mount's losses, whose mutex guards it
	wrote  atomic.Bool // or truncated
	// unfinished says that it has created, truncated or written the file since the file's last sync.
	// mayStore says that a map which is made through it may store without a request. Both are guarded by file.mu.
	unfinished, mayStore bool
	// writesProgram says that it is counted in draft.programWriters.
	writesProgram atomic.Bool
	// metLock says that its latest question about an exclusive lock, or try for one, found another in the way.
	metLock atomic.Bool
	writer  writer
	// These say that a close has failed whose caller got the error, or did not. See closeFailed.
	closedAloud, closedDeaf atomic.Bool
	// owner is the name under which it takes fcntl locks of its own. See ActsAs.
	owner atomic.Pointer[uint64]
}

// Open opens a regular file. Of open(2)'s flags it heeds the access mode, O_TRUNC,
// O_APPEND, OpenToExecute and OpenToKeep. The handle sees all that was published before the call.
func (c *Client) Open(ctx context.Context, who Caller, inode paddock.Inode, flags int) (*Handle, error) {
	under := c.latest() // a reader does not mind if it has ended
	if Wants(flags)&access.Write != 0 {
		var err error
		under, err = c.live(ctx)
		if err = cmp.Or(err, c.mayChange(who)); err != nil {
			return nil, err
		}
	}
	if Wants(flags) == access.Read {
		if err := c.checkNoCopy(ctx, who, func(move refusedMove) bool { return move.source == inode }); err != nil {
			return nil, err
		}
	}
	if err := c.files.admit(who, inode); err != nil {
		return nil, err
	}
	if Wants(flags)&access.Write != 0 {
		if err := c.outlastTornDraft(ctx, inode); err != nil {
			return nil, err
		}
	}
	f, asked := c.files.hold(c, inode), time.Now()
	if err := outlastExit(ctx, func() error { return f.open(ctx, under, who, Wants(flags)) }); err != nil {
		c.files.release(f)
		return nil, err
	}
	f.checked(asked)
	h := newHandle(f, under, who, flags)
	if h.draft != nil {
		if err := h.draft.awaitVersion(ctx); err != nil {
			h.Release()
			return nil, err
		}
	}
	if flags&OpenToExecute != 0 {
		err := f.beginRun(ctx)
		if err == nil {
			err = f.open(ctx, under, who, Wants(flags)) // a writer may have ended meanwhile
		}
		if err != nil {
			h.Release()
			return nil, err
		}
	}
	if flags&syscall.O_TRUNC != 0 {
		if _, err := h.Truncate(ctx, 0); err != nil {
			h.Release()
			return nil, err
		}
	}
	return h, nil
}

// Wants returns the permissions that open(2) needs for its flags.
func Wants(flags int) (want uint32) {
	if flags&OpenToExecute != 0 {
		return access.Execute
	}
	if flags&OpenToKeep != 0 {
		return 0
	}
	if flags&syscall.O_ACCMODE != syscall.O_WRONLY {
		want |= access.Read
	}
	if flags&syscall.O_ACCMODE != syscall.O_RDONLY || flags&syscall.O_TRUNC != 0 {
		want |= access.Write
	}
	return want
}

// An OccupiedError is an ESTALE: the name must be looked up again, because of what has it.
type OccupiedError struct{ By api.Attr }

func (OccupiedError) Error() string { return "the name is not a file's" }
func (OccupiedError) Unwrap() error { return syscall.ESTALE }

// Create is open(2) with O_CREAT. Without O_EXCL it opens the file that has the name
// already. If that is neither a file nor a directory, it fails with an OccupiedError.
func (c *Client) Create(ctx context.Context, who Caller, dir paddock.Inode, name string, permissions uint32, flags int) (*Handle, error) {
	for vanished := paddock.Inode(0); ; {
		made, found, err := c.makeOrFind(ctx, who, dir, name, permissions, flags)
		if found == 0 {
			return made, err
		}
		h, err := c.Open(ctx, who, found, flags)
		if !errors.Is(err, syscall.ESTALE) || found == vanished {
			return h, err
		}
		vanished = found // removed since it was found, so the name has changed
	}
}

// makeOrFind returns a handle on a new file, or else the file that has the name.
func (c *Client) makeOrFind(ctx context.Context, who Caller, dir paddock.Inode, name string, permissions uint32, flags int) (made *Handle, found paddock.Inode, err error) {
	under, err := c.live(ctx)
	if err = cmp.Or(err, c.mayChange(who), c.files.admit(who, 0)); err != nil {
		return nil, 0, err
	}
	c.habits.wrote(dir)
	defer c.files.creating(dir.Partition())()
	reply, err := c.sendCreate(ctx, under, who, &api.MakeRequest{
		Dir: dir, Name: name, Mode: syscall.S_IFREG | permissions&0o7777, Umask: who.Umask,
		OrFind: flags&syscall.O_EXCL == 0, Acquire: c.willAcquire(flags), ToWrite: Wants(flags)&access.Write != 0})
	if err != nil {
		return nil, 0, err
	}
	switch kind := reply.Attr.Mode & syscall.S_IFMT; {
	case kind == syscall.S_IFDIR:
		return nil, 0, syscall.EISDIR
	case kind != syscall.S_IFREG:
		return nil, 0, OccupiedError{reply.Attr}
	case reply.Found:
		return nil, reply.Attr.Inode, nil
	}
	f := c.files.hold(c, reply.Attr.Inode)
	f.see(&reply.Attr)
	made = newHandle(f, under, who, flags)
	if made.draft != nil {
		made.noteCreated(schema.Link{Dir: dir, Name: name})
		made.draft.noteAdmission(reply.MayBeFull)
	}
	return made, 0, nil
}

func newHandle(f *file, under *life, who Caller, flags int) *Handle {
	h := &Handle{file: f, opener: who, flags: flags, heard: f.client.losses.count()}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.heldUnder = under
	if Wants(flags)&access.Write != 0 {
		h.draft, f.written = f.draftUnder(under), true
		h.draft.handles = append(h.draft.handles, h)
		h.writer = writer(f.client.losses.writers.Add(1))
	}
	if h.draft != nil && flags&syscall.O_ACCMODE == syscall.O_RDWR {
		f.mappable = append(f.mappable, h)
	}
	return h
}

// Inode returns the number of the handle's file.
func (h *Handle) Inode() paddock.Inode { return h.file.inode }

// IsOnlyWriter reports whether the handle can write, and no other of its epoch can.
func (h *Handle) IsOnlyWriter() bool {
	h.file.mu.Lock()
	defer h.file.mu.Unlock()
	return h.draft != nil && len(h.draft.handles) == 1
}

// Attr returns the file's attributes as its reads see them. They may lag other mounts by a moment.
func (h *Handle) Attr(ctx context.Context) (api.Attr, error) { return h.file.recent(ctx) }

// LastAttr is Attr, but never asks a server.
func (h *Handle) LastAttr() api.Attr {
	h.file.mu.Lock()
	defer h.file.mu.Unlock()
	return h.file.visible()
}

// OpenAttr is the LastAttr of any handle that the file has now, if it has one.
func (c *Client) OpenAttr(inode paddock.Inode) (attr api.Attr, open bool) {
	f := c.files.find(inode)
	if f == nil {
		return attr, false
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.visible(), f.attr.Inode == inode // an open that is under way has none yet
}

// ReadAt is pread(2). It fills less than all of into only at the end of the file.
func (h *Handle) ReadAt(ctx context.Context, into []byte, offset uint64) (int, error) {
	return h.read(ctx, into, offset, publishedFirst)
}

// ReadDelegated is ReadAt for a caller that has acquired a delegation, and keeps it meanwhile.
func (h *Handle) ReadDelegated(ctx context.Context, into []byte, offset uint64) (int, error) {
	return h.read(ctx, into, offset, leftOut)
}

func (h *Handle) read(ctx context.Context, into []byte, offset uint64, appends appendsAre) (int, error) {
	if err := h.Err(); err != nil {
		return 0, err
	}
	n, err := h.file.read(ctx, into, offset, &h.ahead, appends)
	if err == nil {
		err = h.file.confirmLocks(ctx)
	}
	if err != nil {
		return 0, err
	}
	h.file.client.metrics.readBytes.Add(float64(n))
	return n, h.Err()
}

// WriteAt is one whole pwrite(2), or an append if the handle was opened with O_APPEND.
func (h *Handle) WriteAt(ctx context.Context, data []byte, offset uint64) error {
	return h.WritePart(ctx, Part{Data: data, Offset: offset, Append: h.flags&syscall.O_APPEND != 0, Author: h.opener})
}

// WritePart takes some or all of one call's bytes. Other mounts see them once
// they are published: by Sync or Close, or within a few seconds of the call's end.
func (h *Handle) WritePart(ctx context.Context, part Part) (err error) {
	switch {
	case h.draft == nil:
		return syscall.EBADF
	case part.Offset > math.MaxInt64-uint64(len(part.Data)),
		part.Append && h.LastAttr().Size > math.MaxInt64-uint64(len(part.Data)):
		return syscall.EFBIG
	}
	h.wrote.Store(true)
	if !part.Mapped {
		part.through, part.writer = h, h.writer
	}
	err = h.writeUnlessRun(ctx, part)
	if err != nil {
		h.draft.awaitWithdrawal()
	}
	if err == nil && !part.Mapped {
		h.draft.noteWrite()
	}
	if err != nil && !part.Mapped {
		h.told(ctx)
	}
	return err
}

// Truncate is ftruncate(2).
func (h *Handle) Truncate(ctx context.Context, size uint64) (api.Attr, error) {
	return h.SetAttr(ctx, h.opener, api.SetAttrRequest{Set: api.SetSize, Size: size})
}

// SetAttr is Client.SetAttr with the rights of a file that is open for writing, and under its epoch.
func (h *Handle) SetAttr(ctx context.Context, who Caller, request api.SetAttrRequest) (api.Attr, error) {
	if h.draft == nil {
		return api.Attr{}, syscall.EBADF
	}
	if err := h.Publish(ctx); err != nil {
		return api.Attr{}, err
	}
	h.wrote.Store(true)
	c := h.file.client
	request.Inode = h.Inode()
	request.Set |= api.ThroughOpenFile
	request.Acquire = request.Set&api.SetSize != 0 && c.willAcquire(h.flags)
	if request.Set&api.SetSize != 0 {
		return h.truncate(ctx, h.draft.life, who, request)
	}
	return c.sendSetAttr(ctx, h.draft.life, who, request)
}

// Sync is fsync(2). It publishes every write to the file, through any handle of this mount, that has returned.
//
// It also fails, once, if such writes have been dropped since the handle was opened. So it does if they were
// dropped before that with nobody to tell, unless the handle has written, and so started from what was published.
func (h *Handle) Sync(ctx context.Context) error { return h.sync(ctx, false) }

// SyncWrite is Sync for a write that fails if this does. As after a Flush, it can then overwrite nothing later.
// Under O_DSYNC every Sync is taken for one, since the kernel does not say which are.
func (h *Handle) SyncWrite(ctx context.Context) error { return h.sync(ctx, true) }

func (h *Handle) sync(ctx context.Context, ofWrite bool) error {
	err := h.publish(ctx, (*file).sync, (*draft).sync)
	if err != nil && (ofWrite || h.flags&syscall.O_DSYNC != 0) && h.draft != nil {
		h.draft.desert()
		h.told(ctx)
	}
	counts := forAll
	if ofWrite {
		counts = forWrite
	} else if h.wrote.Load() {
		counts = forNobody
	}
	inTurn := h.file.takesTurns(h.LastAttr().Turns)
	spared := func(l *loss) bool { return inTurn && l.sparesTurn(nil) }
	return cmp.Or(err, h.file.client.losses.report(ctx, h.Inode(), &h.heard, counts, spared))
}

// Publish is Sync without its report of earlier losses, and without its word that the file is whole.
func (h *Handle) Publish(ctx context.Context) error {
	return h.publish(ctx, (*file).flush, (*draft).flush)
}

func (h *Handle) publish(ctx context.Context, ofReader func(*file, context.Context) error, ofWriter func(*draft, context.Context) error) error {
	if h.draft == nil {
		return ofReader(h.file, ctx)
	}
	err := ofWriter(h.draft, ctx)
	if err != nil {
		h.told(ctx)
		h.outlastStores(ctx)
	}
	return err
}

// Flush publishes if the handle can write, and otherwise does nothing. It is what the last close(2) does, so
// if it is given up, the writes are published later only if they cannot overwrite another node's.
func (h *Handle) Flush(ctx context.Context) error {
	h.noteFinished()
	return h.FlushFor(ctx, func() Closer { return Listens })
}

// FlushFor is Flush for a close that need not be the last, so the file counts as being written until Release.
// Its caller may never get the error, as when it is exiting. A loss is then kept for the next Sync.
func (h *Handle) FlushFor(ctx context.Context, closer func() Closer) error {
	if h.draft == nil {
		return nil
	}
	if h.file.dirty() {
		h.draft.life.delegations.ReturnUnlent(h.Inode())
	}
	err := h.draft.finish(ctx)
	if err == nil {
		h.draft.life.delegations.AwaitRelease(ctx, h.Inode())
		return nil
	}
	by := closer()
	if by != StandsBy {
		h.draft.desert()
	}
	h.closeFailed(ctx, by)
	h.outlastStores(ctx)
	return err
}

// Close is close(2) of the only descriptor. It releases the handle whatever comes of flushing it.
func (h *Handle) Close(ctx context.Context) error {
	defer h.Release()
	return h.Flush(ctx)
}

// Release ends the handle without waiting. What it leaves unpublished is published in the background.
func (h *Handle) Release() {
	c := h.file.client
	h.ahead.stop(c)
	h.releaseLocks()
	if h.flags&OpenToExecute != 0 {
		h.file.endRun()
	}
	if h.closedAloud.Load() && !h.closedDeaf.Load() {
		h.told(c.ctx)
	}
	if h.draft != nil {
		h.draft.life.delegations.ReturnUnlent(h.Inode())
	}
	h.file.unmap(h)
	if h.writesProgram.Load() {
		h.draft.programWriters.Add(-1)
	}
	h.file.mayHaveEndedWrites()
	if h.draft == nil || !h.draft.dropHandle(h) {
		c.files.release(h.file)
		return
	}
	c.spawn(func() {
		defer c.files.release(h.file)
		h.draft.publishUnasked()
	})
}

// Err returns why the handle is of no more use, or nil.
func (h *Handle) Err() error {
	if h.draft == nil {
		return h.file.client.lockers.lostOn(h.Inode(), func(l *locker) bool { return l.handle.Load() == h })
	}
	h.file.mu.Lock()
	defer h.file.mu.Unlock()
	return h.draft.failure()
}
