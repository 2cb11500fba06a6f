package sim

import (
	"context"
	"errors"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/client/delegation"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

// A kernel does for one client what Linux would: it walks paths, splits writes,
// keeps the writes of one inode apart, and makes them under a delegation if the file could be mapped.
type kernel struct {
	ctx     context.Context
	client  *client.Client
	cluster *Cluster
	// acquired has the delegation.Mode, by inode, of each delegation that has not been given back.
	acquired sync.Map

	mu     sync.Mutex
	random *rand.Rand
	locks  map[paddock.Inode]chan struct{}
	calls  uint64
	// underWay has a channel for each call on a path, which closes when it returns.
	underWay map[chan struct{}]bool
}

func newKernel(ctx context.Context, joined *client.Client, c *Cluster) *kernel {
	k := &kernel{ctx: ctx, client: joined, cluster: c, random: c.fork(),
		locks: map[paddock.Inode]chan struct{}{}, underWay: map[chan struct{}]bool{}}
	joined.OnRejoin(k.drain, func(context.Context) bool { return false })
	joined.OnDelegationRecall(k.recall)
	return k
}

func (k *kernel) enter() (leave func()) {
	returned := make(chan struct{})
	k.mu.Lock()
	defer k.mu.Unlock()
	k.underWay[returned] = true
	return func() {
		k.mu.Lock()
		defer k.mu.Unlock()
		delete(k.underWay, returned)
		close(returned)
	}
}

// drain waits for the calls that are under way. Calls on open files need no waiting for, since they are tied to an epoch.
func (k *kernel) drain(ctx context.Context) error {
	k.mu.Lock()
	calls := slices.Collect(maps.Keys(k.underWay))
	k.mu.Unlock()
	for _, returned := range calls {
		select {
		case <-returned:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// at runs fn on what a path leads to. If that has vanished it walks once more, as Linux does.
func (m *Mount) at(name string, fn func(*kernel, paddock.Inode) error) (err error) {
	k := m.kernel.Load()
	if k == nil {
		return syscall.ENOTCONN
	}
	defer k.enter()()
	for range 2 {
		var inode paddock.Inode
		if inode, err = k.walk(name); err == nil {
			err = fn(k, inode)
		}
		if !errors.Is(err, syscall.ESTALE) {
			break
		}
	}
	return k.answer(err)
}

func (m *Mount) inParent(name string, fn func(k *kernel, dir paddock.Inode, base string) error) error {
	return m.at(path.Dir(name), func(k *kernel, dir paddock.Inode) error { return fn(k, dir, path.Base(name)) })
}

// answer hides whatever a client says after it was killed.
func (k *kernel) answer(err error) error {
	if k.ctx.Err() != nil {
		return syscall.ENOTCONN
	}
	return err
}

func (k *kernel) walk(name string) (inode paddock.Inode, err error) {
	inode = paddock.Root
	for part := range strings.SplitSeq(name, "/") {
		if part != "." && err == nil {
			inode, err = k.lookUp(inode, part)
		}
	}
	return inode, err
}

func (k *kernel) lookUp(dir paddock.Inode, name string) (paddock.Inode, error) {
	answer, err := k.client.Walk(k.ctx, root, dir, name)
	return answer.Inode, err
}

func (k *kernel) open(dir paddock.Inode, name string, flags int) (*client.Handle, error) {
	if flags&os.O_CREATE != 0 {
		return k.client.Create(k.ctx, root, dir, name, 0o644, flags)
	}
	inode, err := k.lookUp(dir, name)
	if err != nil {
		return nil, err
	}
	return k.client.Open(k.ctx, root, inode, flags)
}

func (k *kernel) list(inode paddock.Inode) (names []string, err error) {
	dir, err := k.client.OpenDir(k.ctx, root, inode)
	if err != nil {
		return nil, err
	}
	for {
		entries, err := dir.Read(k.ctx, uint64(len(names)))
		if err != nil {
			return nil, err
		}
		if len(entries) == 0 {
			return names[2:], nil // all but "." and ".."
		}
		for _, entry := range entries {
			names = append(names, entry.Name)
		}
	}
}

// lock takes the inode's lock, which is a channel so that virtual time passes while others wait.
func (k *kernel) lock(inode paddock.Inode) (unlock func()) {
	k.mu.Lock()
	lock := k.locks[inode]
	if lock == nil {
		lock = make(chan struct{}, 1)
		k.locks[inode] = lock
	}
	k.mu.Unlock()
	lock <- struct{}{}
	return func() { <-lock }
}

// newCall names a write(2), and returns the randomness that splits it.
func (k *kernel) newCall(returned func() bool) (*client.Call, *rand.Rand) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.calls++
	return &client.Call{Thread: 1, Serial: k.calls, Returned: func() bool { return returned() }}, rand.New(rand.NewPCG(k.random.Uint64(), 0))
}

type openFile struct {
	*kernel
	handle *client.Handle
	flags  int
}

func (f *openFile) Read(into []byte, offset int64) (int, error) {
	n, err := f.handle.ReadAt(f.ctx, into, uint64(offset))
	return n, f.answer(err)
}

// Write hands the bytes over in parts, and does not always say which is the last.
func (f *openFile) Write(data []byte, offset int64) error {
	defer f.lock(f.handle.Inode())()
	if f.flags&syscall.O_ACCMODE == os.O_RDWR {
		if err := f.acquire(f.handle.Inode(), delegation.Exclusive); err != nil {
			return f.answer(err)
		}
	}
	var returned atomic.Bool
	defer returned.Store(true)
	call, random := f.newCall(returned.Load)
	for part := (client.Part{Offset: uint64(offset), Append: f.flags&os.O_APPEND != 0, Call: call}); ; {
		length := min(len(data), 1+random.IntN(2*len(data)), 1<<20)
		if part.Data, data = data[:length], data[length:]; len(data) == 0 && random.IntN(2) == 0 {
			part.Call = nil
		}
		if err := f.handle.WritePart(f.ctx, part); err != nil || len(data) == 0 {
			return f.answer(err)
		}
		if part.Offset += uint64(length); random.IntN(8) == 0 {
			time.Sleep(time.Duration(random.Float64() * float64(f.cluster.Shape.Dawdle)))
		}
	}
}

func (f *openFile) Truncate(size int64) error {
	defer f.lock(f.handle.Inode())()
	_, err := f.handle.Truncate(f.ctx, uint64(size))
	return f.answer(err)
}

func (f *openFile) TryLock() error {
	return f.answer(f.handle.TryLock(f.ctx, schema.Lock{Flock: true, Exclusive: true, Last: math.MaxInt64}))
}

func (f *openFile) Sync() error { return f.flush(f.handle.Sync) }

func (f *openFile) Close() error {
	if f.flags&syscall.O_ACCMODE == os.O_RDONLY {
		f.mapNowAndThen(f.handle.Inode())
		return f.flush(f.handle.Close)
	}
	return f.flush(func(ctx context.Context) error {
		f.giveBack(f.handle.Inode())
		return f.handle.Close(ctx)
	})
}

func (f *openFile) flush(publish func(context.Context) error) error {
	if f.flags&syscall.O_ACCMODE != os.O_RDONLY {
		defer f.lock(f.handle.Inode())()
	}
	return f.answer(publish(f.ctx))
}
