package sim

import (
	"math/rand/v2"
	"os"
	"path"
	"sync/atomic"
	"syscall"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/lab/history"
)

// A Mount is a client, with system calls to use it by. It is a history.FS.
type Mount struct {
	*Node
	remount func()                 // undoes Unmount
	kernel  atomic.Pointer[kernel] // nil unless the client is running
}

var root client.Caller

func (c *Cluster) newMount(name string) *Mount {
	m := &Mount{}
	m.Node = &Node{Name: name, cluster: c, role: paddock.RoleMount, program: m}
	return m
}

func (m *Mount) prepare(l *life) func() error {
	c, ctx := m.cluster, l.ctx
	config := client.Config{Name: m.Name, Meta: Names(c.Metas), Network: l.network,
		Patience: c.Shape.Patience, NoCache: c.Shape.NoCache, Resume: !c.Shape.Hold, Log: l.log}
	return func() error {
		joined, err := client.Start(ctx, config)
		if err != nil {
			return err
		}
		m.mu.Lock()
		if ctx.Err() == nil {
			m.kernel.Store(newKernel(ctx, joined, c))
		}
		m.mu.Unlock()
		<-ctx.Done()
		joined.Abandon()
		return nil
	}
}

func (m *Mount) detach(*rand.Rand) { m.kernel.Store(nil) }

// Client returns the running client, or nil.
func (m *Mount) Client() *client.Client {
	if k := m.kernel.Load(); k != nil {
		return k.client
	}
	return nil
}

// Unmount stops the mount cleanly, and leaves it stopped.
func (m *Mount) Unmount() error {
	err := m.Client().Close(m.cluster.ctx)
	m.remount = m.Kill()
	return err
}

// Open implements history.FS.
func (m *Mount) Open(name string, flags int) (history.File, error) {
	var file history.File
	err := m.inParent(name, func(k *kernel, dir paddock.Inode, base string) error {
		if flags&syscall.O_ACCMODE == os.O_WRONLY && k.drawsMap() {
			flags ^= os.O_WRONLY ^ os.O_RDWR
		}
		handle, err := k.open(dir, base, flags)
		if err == nil {
			file = &openFile{k, handle, flags}
		}
		return err
	})
	return file, err
}

// Stat implements history.FS.
func (m *Mount) Stat(name string) (info history.Info, err error) {
	err = m.inParent(name, func(k *kernel, dir paddock.Inode, base string) error {
		attr, err := k.client.Walk(k.ctx, root, dir, base)
		info = history.Info{Size: int64(attr.Size), Mode: attr.Mode & 0o777}
		return err
	})
	return info, err
}

// List implements history.FS.
func (m *Mount) List(name string) (names []string, err error) {
	err = m.at(name, func(k *kernel, inode paddock.Inode) (err error) {
		names, err = k.list(inode)
		return err
	})
	return names, err
}

// Mkdir implements history.FS.
func (m *Mount) Mkdir(name string) error {
	return m.inParent(name, func(k *kernel, dir paddock.Inode, base string) error {
		_, err := k.client.Make(k.ctx, root, api.MakeRequest{Dir: dir, Name: base, Mode: syscall.S_IFDIR | 0o755})
		return err
	})
}

// Rmdir implements history.FS.
func (m *Mount) Rmdir(name string) error {
	return m.inParent(name, func(k *kernel, dir paddock.Inode, base string) error {
		return k.client.Rmdir(k.ctx, root, dir, base, 0)
	})
}

// Unlink implements history.FS.
func (m *Mount) Unlink(name string) error {
	return m.inParent(name, func(k *kernel, dir paddock.Inode, base string) error { return k.client.Unlink(k.ctx, root, dir, base) })
}

// Rename implements history.FS.
func (m *Mount) Rename(from, to string, flags uint32) error {
	return m.inParent(from, func(k *kernel, dir paddock.Inode, base string) error {
		toDir, err := k.walk(path.Dir(to))
		if err != nil {
			return err
		}
		return k.client.Rename(k.ctx, root, api.RenameRequest{FromDir: dir, FromName: base, ToDir: toDir, ToName: path.Base(to), Flags: flags})
	})
}

// Link implements history.FS.
func (m *Mount) Link(from, to string) error {
	return m.inParent(to, func(k *kernel, dir paddock.Inode, base string) error {
		inode, err := k.walk(from)
		if err == nil {
			_, err = k.client.Link(k.ctx, root, inode, dir, base)
		}
		return err
	})
}

// Chmod implements history.FS.
func (m *Mount) Chmod(name string, mode uint32) error {
	return m.at(name, func(k *kernel, inode paddock.Inode) error {
		_, err := k.client.SetAttr(k.ctx, root, api.SetAttrRequest{Inode: inode, Set: api.SetMode, Mode: mode})
		return err
	})
}

// WriteFile creates or replaces a file's bytes with one write.
func (m *Mount) WriteFile(name string, data []byte) error {
	f, err := m.Open(name, os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
	if err != nil {
		return err
	}
	if err := f.Write(data, 0); err != nil {
		f.Close()
		return err
	}
	return f.Close()
}

// ReadFile returns all of a file.
func (m *Mount) ReadFile(name string) (data []byte, err error) {
	f, err := m.Open(name, os.O_RDONLY)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	for buffer := make([]byte, 128<<10); ; {
		n, err := f.Read(buffer, int64(len(data)))
		if n == 0 || err != nil {
			return data, err
		}
		data = append(data, buffer[:n]...)
	}
}

// RemoveAll removes all that a directory holds.
func (m *Mount) RemoveAll(dir string) error {
	names, err := m.List(dir)
	for _, name := range names {
		name = path.Join(dir, name)
		if err = m.Unlink(name); paddock.Errno(err) == syscall.EISDIR {
			if err = m.RemoveAll(name); err == nil {
				err = m.Rmdir(name)
			}
		}
		if err != nil {
			break
		}
	}
	return err
}
