package sim

import (
	"errors"
	"path"
	"slices"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client/trash"
)

// trashOn implements trash.Filesystem.
type trashOn struct{ m *Mount }

func (t trashOn) List(dir string, request api.ListTrashRequest) (reply *api.ListTrashReply, err error) {
	err = t.m.at(path.Join(".", dir), func(k *kernel, inode paddock.Inode) error {
		request.Dir = inode
		reply, err = k.client.ListTrash(k.ctx, root, request)
		return err
	})
	return reply, err
}

func (t trashOn) Restore(dir string, request api.RestoreRequest) error {
	return t.m.at(path.Join(".", dir), func(k *kernel, inode paddock.Inode) error {
		request.Dir = inode
		return k.client.Restore(k.ctx, root, request)
	})
}

func (t trashOn) attr(name string) (attr api.Attr, err error) {
	err = t.m.at(path.Join(".", name), func(k *kernel, inode paddock.Inode) error {
		attr, err = k.client.GetAttr(k.ctx, inode)
		return err
	})
	return attr, err
}

func (t trashOn) IsDir(name string) (bool, error) {
	attr, err := t.attr(name)
	return attr.IsDir(), err
}

func (t trashOn) Inode(name string) (uint64, error) {
	attr, err := t.attr(name)
	return uint64(attr.Inode), err
}

func (t trashOn) Subdirectories(dir string) ([]string, error) {
	names, err := t.m.List(path.Join(".", dir))
	names = slices.DeleteFunc(names, func(name string) bool {
		isDir, failure := t.IsDir(path.Join(dir, name))
		err = errors.Join(err, failure)
		return !isDir
	})
	return names, err
}

func (t trashOn) Open(dir string) (trash.Dir, error) { return dirOn{t, dir}, nil }

// dirOn implements trash.Dir.
type dirOn struct {
	on   trashOn
	path string
}

func (d dirOn) Purge(order api.PurgeOrder) (report api.PurgeReport, err error) {
	err = d.on.m.at(path.Join(".", d.path), func(k *kernel, inode paddock.Inode) error {
		report, err = k.client.PurgeTrash(k.ctx, root, inode, order, true)
		return err
	})
	return report, err
}

func (d dirOn) List(request api.ListTrashRequest) (*api.ListTrashReply, error) {
	return d.on.List(d.path, request)
}

func (d dirOn) Inode() (uint64, error)              { return d.on.Inode(d.path) }
func (d dirOn) Subdirectories() ([]string, error)   { return d.on.Subdirectories(d.path) }
func (d dirOn) Open(name string) (trash.Dir, error) { return d.on.Open(path.Join(d.path, name)) }
func (dirOn) Close() error                          { return nil }

var errUnsettled = errors.New("the policy is still being handed down")

func (t trashOn) set(dir string, keep time.Duration, isRepeat bool) error {
	return t.m.at(dir, func(k *kernel, inode paddock.Inode) error {
		settled, err := k.client.SetTrash(k.ctx, root, api.SetTrashRequest{Dir: inode, Keep: keep, IsRepeat: isRepeat})
		if err == nil && !settled {
			return errUnsettled
		}
		return err
	})
}

func (c *Cluster) setTrash(m *Mount, dir string, keep time.Duration) {
	c.Helper()
	var err error
	c.Await("the policy is handed down", time.Minute, func() bool {
		err = trashOn{m}.set(dir, keep, errors.Is(err, errUnsettled))
		return err == nil
	})
}

func (c *Cluster) trashed(m *Mount) (paths []string) {
	c.Helper()
	c.Must(trash.List(c.ctx, trashOn{m}, "/", func(e trash.Entry) { paths = append(paths, e.Path[1:]) }))
	return paths
}
