package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/fs/access"
)

// A library is a Mount that calls Paddock's client directly. It has its own epoch and
// connections, but no process and no kernel, so one machine can load the servers
// far harder than it could through FUSE.
type library struct {
	ctx    context.Context
	name   string
	client *client.Client
	// dirs stands in for the kernel's cache of directories. A load never moves one, so all share it.
	dirs *sync.Map
}

// superuser is the caller of every call.
var superuser client.Caller

// StartClients returns n mounts without FUSE, named after config.Name, and a function that ends them.
func StartClients(ctx context.Context, config client.Config, n int) (mounts []Mount, release func(), err error) {
	const atOnce, patience = 64, time.Minute
	all, dirs := make([]*library, n), new(sync.Map)
	each := func(do func(context.Context, int) error) error {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), patience)
		defer cancel()
		var group errgroup.Group
		group.SetLimit(atOnce)
		for i := range all {
			group.Go(func() error { return do(ctx, i) })
		}
		return group.Wait()
	}
	release = func() {
		each(func(ctx context.Context, i int) error {
			if all[i] == nil {
				return nil
			}
			return all[i].client.Close(ctx)
		})
	}
	err = each(func(starting context.Context, i int) error {
		config := config
		config.Name = fmt.Sprintf("%s-%d", config.Name, i+1)
		c, err := client.Start(starting, config)
		if err == nil {
			all[i] = &library{ctx, config.Name, c, dirs}
		}
		return err
	})
	if err != nil {
		release()
		return nil, nil, err
	}
	for _, l := range all {
		mounts = append(mounts, l)
	}
	return mounts, release, nil
}

// split returns the directory that holds name, and the last part of name.
func (l *library) split(name string) (paddock.Inode, string, error) {
	dir, base := path.Split(name)
	if dir == "" {
		return paddock.Root, base, nil
	}
	if inode, known := l.dirs.Load(dir); known {
		return inode.(paddock.Inode), base, nil
	}
	attr, err := l.lookup(dir[:len(dir)-1])
	if err == nil {
		l.dirs.Store(dir, attr.Inode)
	}
	return attr.Inode, base, err
}

func (l *library) lookup(name string) (api.Attr, error) {
	dir, base, err := l.split(name)
	if err != nil {
		return api.Attr{}, err
	}
	return l.client.Lookup(l.ctx, superuser, dir, base)
}

func (l *library) Name() string { return l.name }

func (l *library) Mkdir(name string) error {
	dir, base, err := l.split(name)
	if err == nil {
		_, err = l.client.Make(l.ctx, superuser, api.MakeRequest{Dir: dir, Name: base, Mode: syscall.S_IFDIR | 0o755})
	}
	return err
}

func (l *library) Rmdir(name string) error {
	dir, base, err := l.split(name)
	if err != nil {
		return err
	}
	l.dirs.Delete(name + "/")
	return l.client.Rmdir(l.ctx, superuser, dir, base, 0)
}

func (l *library) Size(name string) (int64, error) {
	attr, err := l.lookup(name)
	return int64(attr.Size), err
}

func (l *library) Access(name string) error {
	attr, err := l.lookup(name)
	if err != nil {
		return err
	}
	return l.client.May(superuser, &attr, access.Read)
}

func (l *library) Open(name string, flags int) (File, error) {
	handle, err := againIfStale(func() (*client.Handle, error) { return l.open(name, flags) })
	return &libraryFile{ctx: l.ctx, handle: handle}, err
}

// againIfStale tries once more, as the kernel would, if the file was replaced after its look-up. A server's error only wraps its errno.
func againIfStale(open func() (*client.Handle, error)) (*client.Handle, error) {
	if handle, err := open(); !errors.Is(err, syscall.ESTALE) {
		return handle, err
	}
	return open()
}

func (l *library) open(name string, flags int) (*client.Handle, error) {
	dir, base, err := l.split(name)
	if err != nil {
		return nil, err
	}
	if flags&syscall.O_CREAT != 0 {
		return l.client.Create(l.ctx, superuser, dir, base, 0o644, flags)
	}
	attr, err := l.client.Lookup(l.ctx, superuser, dir, base)
	if err != nil {
		return nil, err
	}
	return l.client.Open(l.ctx, superuser, attr.Inode, flags)
}

func (l *library) Rename(from, to string) (err error) {
	var request api.RenameRequest
	if request.FromDir, request.FromName, err = l.split(from); err != nil {
		return err
	}
	if request.ToDir, request.ToName, err = l.split(to); err != nil {
		return err
	}
	return l.client.Rename(l.ctx, superuser, request)
}

func (l *library) Unlink(name string) error {
	dir, base, err := l.split(name)
	if err != nil {
		return err
	}
	return l.client.Unlink(l.ctx, superuser, dir, base)
}

func (l *library) List(name string) (names []string, err error) {
	inode, _, err := l.split(name + "/")
	if err != nil {
		return nil, err
	}
	dir, err := l.client.OpenDir(l.ctx, superuser, inode)
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	const dots = 2
	for {
		entries, err := dir.Read(l.ctx, uint64(dots+len(names)))
		if len(entries) == 0 || err != nil {
			return names, err
		}
		for _, entry := range entries {
			names = append(names, entry.Name)
		}
	}
}

func (l *library) FreeBytes() (uint64, error) {
	space, err := l.client.Space(l.ctx)
	if err != nil {
		return 0, err
	}
	return (space.CapacityBytes - min(space.UsedBytes, space.CapacityBytes)) / uint64(max(space.Copies, 1)), nil
}

type libraryFile struct {
	ctx    context.Context
	handle *client.Handle
	offset uint64
}

func (f *libraryFile) Read(p []byte) (int, error) {
	n, err := f.ReadAt(p, int64(f.offset))
	f.offset += uint64(n)
	return n, err
}

func (f *libraryFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.handle.ReadAt(f.ctx, p, uint64(offset))
	if n < len(p) && err == nil {
		err = io.EOF
	}
	return n, err
}

func (f *libraryFile) Write(p []byte) (int, error) {
	if err := f.handle.WriteAt(f.ctx, p, f.offset); err != nil {
		return 0, err
	}
	f.offset += uint64(len(p))
	return len(p), nil
}

func (f *libraryFile) Close() error { return f.handle.Close(f.ctx) }
