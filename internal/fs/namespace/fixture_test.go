package namespace

import (
	"errors"
	"path"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/lab/storetest"
)

const partitions = 3

// A tree is a filesystem in a real store. Calls on it are root's, and each takes a nanosecond.
type tree struct {
	*testing.T
	db            kv.DB
	clock, serial atomic.Int64
}

func newTree(t *testing.T, paths ...string) *tree {
	t.Parallel()
	tr := &tree{T: t, db: storetest.Start(t, partitions)}
	tr.serial.Store(1)
	tr.update(func(tx kv.Tx) { Format(tx, api.Caller{}, 0) })
	for _, p := range paths {
		tr.must(tr.create(p))
	}
	return tr
}

func (tr *tree) must(err error) {
	tr.Helper()
	if err != nil {
		tr.Fatal(err)
	}
}

func (tr *tree) expect(what string, got, want error) {
	tr.Helper()
	if !errors.Is(got, want) {
		tr.Errorf("%s: got %v, want %v", what, got, want)
	}
}

func (tr *tree) update(fn func(kv.Tx)) {
	tr.Helper()
	tr.must(tr.db.Update(tr.Context(), paddock.Control, func(tx kv.Tx) error { fn(tx); return nil }))
}

// run takes a rule through all its steps.
func run[Request, Reply any](tr *tree, rule func(*Call, *Request) (Reply, error), request Request) (Reply, error) {
	return runSteps(tr, rule, request, func(*spy) {})
}

// runSteps is run, and shows each step that was not the last to between.
func runSteps[Request, Reply any](tr *tree, rule func(*Call, *Request) (Reply, error), request Request, between func(*spy)) (reply Reply, _ error) {
	for cursor := uint64(0); ; {
		var call Call
		var verdict error
		err := tr.db.Update(tr.Context(), paddock.Control, func(tx kv.Tx) error {
			call = Call{Tx: &spy{Tx: tx}, Now: tr.clock.Add(1), Cursor: cursor}
			if reply, verdict = rule(&call, &request); verdict == ErrUnfinished {
				return nil
			}
			return verdict
		})
		if err != nil || verdict == nil {
			return reply, err
		}
		cursor = call.Cursor
		between(call.Tx.(*spy))
	}
}

func try[Request, Reply any](tr *tree, rule func(*Call, *Request) (Reply, error), request Request) error {
	_, err := run(tr, rule, request)
	return err
}

func do[Request, Reply any](tr *tree, rule func(*Call, *Request) (Reply, error), request Request) Reply {
	tr.Helper()
	reply, err := run(tr, rule, request)
	tr.must(err)
	return reply
}

func (tr *tree) resolve(p string) paddock.Inode {
	tr.Helper()
	id := paddock.Root
	for name := range strings.FieldsFuncSeq(p, func(r rune) bool { return r == '/' }) {
		id = do(tr, (*Call).Lookup, api.LookupRequest{Dir: id, Name: name})
	}
	return id
}

func (tr *tree) split(p string) (paddock.Inode, string) {
	tr.Helper()
	dir, name := path.Split(strings.TrimSuffix(p, "/"))
	return tr.resolve(dir), name
}

func (tr *tree) stat(id paddock.Inode) *api.Attr {
	tr.Helper()
	return do(tr, (*Call).GetAttr, api.InodeRequest{Inode: id})
}

// create makes a file, or a directory if the path ends in a slash.
func (tr *tree) create(p string) error {
	dir, name := tr.split(p)
	if strings.HasSuffix(p, "/") {
		return tr.make(api.MakeRequest{Dir: dir, Name: name, Mode: syscall.S_IFDIR | 0o755})
	}
	return tr.make(api.MakeRequest{Dir: dir, Name: name, Mode: syscall.S_IFREG | 0o644})
}

func (tr *tree) make(r api.MakeRequest) error {
	serial, p := uint64(tr.serial.Add(1)), r.Dir.Partition()
	if r.Mode&syscall.S_IFMT == syscall.S_IFDIR {
		p = paddock.Partition(serial % partitions)
	}
	return try(tr, func(c *Call, r *api.MakeRequest) (*api.MakeReply, error) {
		return c.Make(r, paddock.MakeInode(p, serial))
	}, r)
}

func (tr *tree) remove(p string) error {
	dir, name := tr.split(p)
	return try(tr, (*Call).Remove, api.RemoveRequest{Dir: dir, Name: name, IsDir: strings.HasSuffix(p, "/")})
}

func (tr *tree) renaming(from, to string, flags uint32) api.RenameRequest {
	r := api.RenameRequest{Flags: flags}
	r.FromDir, r.FromName = tr.split(from)
	r.ToDir, r.ToName = tr.split(to)
	return r
}

func (tr *tree) free(id paddock.Inode) {
	for done := false; !done; {
		tr.update(func(tx kv.Tx) { done = Free(tx, id) })
	}
}

// paths lists the tree beneath dir, and checks each directory's link count and "..".
func (tr *tree) paths(dir, parent paddock.Inode, prefix string) (paths []string) {
	list, links := do(tr, (*Call).List, api.ListRequest{Dir: dir}), uint32(2)
	for _, e := range list.Entries {
		if e.Type != syscall.S_IFDIR {
			paths = append(paths, prefix+e.Name)
			continue
		}
		links++
		paths = append(append(paths, prefix+e.Name+"/"), tr.paths(e.Inode, dir, prefix+e.Name+"/")...)
	}
	if got := tr.stat(dir).Links; got != links || list.Parent != parent {
		tr.Errorf("/%s has %d links and parent %d, want %d and %d", prefix, got, list.Parent, links, parent)
	}
	return paths
}

func (tr *tree) String() string { return strings.Join(tr.paths(paddock.Root, paddock.Root, ""), " ") }

func (tr *tree) table(table schema.Table) (pairs []kv.Pair) {
	tr.update(func(tx kv.Tx) {
		pairs = nil
		for p := range paddock.Partition(partitions) {
			pairs = append(pairs, tx.Scan(table.In(p), 1<<20)...)
		}
	})
	return pairs
}

// A spy notes what a rule reads and writes.
type spy struct {
	kv.Tx
	read, written []kv.Key
	scans         int
}

func (s *spy) Get(k kv.Key) []byte { s.read = append(s.read, k); return s.Tx.Get(k) }
func (s *spy) Scan(r kv.Range, limit int) []kv.Pair {
	s.scans++
	return s.Tx.Scan(r, limit)
}
func (s *spy) Peek(k kv.Key) []byte   { return kv.Peek(s.Tx, k) }
func (s *spy) Put(k kv.Key, v []byte) { s.written = append(s.written, k); s.Tx.Put(k, v) }
func (s *spy) Delete(k kv.Key)        { s.written = append(s.written, k); s.Tx.Delete(k) }
func (s *spy) Add(k kv.Key, n int64)  { s.written = append(s.written, k); s.Tx.Add(k, n) }
func (s *spy) Max(k kv.Key, n int64)  { s.written = append(s.written, k); s.Tx.Max(k, n) }
func (s *spy) MaxTime(k kv.Key, n int64) {
	s.written = append(s.written, k)
	s.Tx.MaxTime(k, n)
}

// watch runs fn as one transaction, and returns what it did.
func (tr *tree) watch(fn func(*Call) error) (s *spy) {
	tr.Helper()
	tr.must(tr.db.Update(tr.Context(), paddock.Control, func(tx kv.Tx) error {
		s = &spy{Tx: tx}
		return fn(&Call{Tx: s, Now: tr.clock.Add(1)})
	}))
	return s
}
