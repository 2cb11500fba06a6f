package check_test

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/lab/sim"
	"github.com/paddockfs/paddock/internal/meta/check"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// A farm is a simulated cluster with a small tree that has one of everything.
type farm struct {
	*sim.Cluster
	mount  *sim.Mount
	router *route.Router
	pool   *wire.Pool
	random *rand.ChaCha8
	// files has the bytes of every regular file, and inodes the number of every path.
	files  map[string][]byte
	inodes map[string]paddock.Inode
}

var root client.Caller

func withFarm(t *testing.T, seed uint64, test func(*farm)) {
	shape := sim.Usual()
	shape.Seed, shape.Meta, shape.Replicas, shape.Mounts, shape.LogLevel = seed, 1, 1, 1, slog.LevelError+1
	shape.NoCache = true // or every rmdir would wait for a grant to end
	withFarmOf(t, shape, test)
}

func withFarmOf(t *testing.T, shape sim.Shape, test func(*farm)) {
	sim.Run(t, shape, func(c *sim.Cluster) {
		f := &farm{Cluster: c, mount: c.Mounts[0], random: rand.NewChaCha8([32]byte{}), files: map[string][]byte{}}
		f.router, f.pool = c.Admin()
		f.plantTree()
		f.inodes = map[string]paddock.Inode{"": paddock.Root}
		f.walk("", paddock.Root, func(name string, attr api.Attr) { f.inodes[name] = attr.Inode })
		test(f)
	})
}

func (f *farm) plantTree() {
	for _, dir := range []string{"a", "a/b", "a/b/c", "d", "empty"} {
		f.Must(f.mount.Mkdir(dir))
	}
	f.write("top", 0, 10)
	f.write("a/small", 0, 3000)
	f.write("a/sibling", 0, 3000)
	f.write("a/nothing", 0, 0)
	f.write("a/b/large", 0, schema.MaxPieceBytes+5000)
	f.write("a/b/c/deep", 0, 700)
	f.write("d/patched", 0, 9000)
	f.write("d/patched", 4000, 100)
	f.write("d/sparse", 50_000, 100)
	f.write("d/linked", 0, 2000)
	f.Must(f.mount.Link("d/linked", "a/alias"))
	f.files["a/alias"] = f.files["d/linked"]
	link, err := f.mount.Client().Make(f.Context(), root, api.MakeRequest{Dir: paddock.Root, Name: "symlink", Mode: syscall.S_IFLNK, Target: "top"})
	f.Must(err)
	top, err := f.mount.Client().Lookup(f.Context(), root, paddock.Root, link.Target)
	f.Must(err)
	f.Must(f.mount.Client().SetXattr(f.Context(), root, api.SetXattrRequest{Inode: top.Inode, Name: "user.take", Value: []byte("3")}))
}

func (f *farm) write(name string, offset, length int) {
	f.Helper()
	contents := append(f.files[name], make([]byte, max(0, offset+length-len(f.files[name])))...)
	f.random.Read(contents[offset : offset+length])
	f.files[name] = contents
	file, err := f.mount.Open(name, os.O_WRONLY|os.O_CREATE)
	f.Must(err)
	if length > 0 {
		f.Must(file.Write(contents[offset:offset+length], int64(offset)))
	}
	f.Must(file.Close())
}

func (f *farm) walk(dir string, inode paddock.Inode, visit func(name string, attr api.Attr)) {
	f.Helper()
	names, err := f.mount.List(path.Join(".", dir))
	f.Must(err)
	for _, name := range names {
		attr, err := f.mount.Client().Lookup(f.Context(), root, inode, name)
		f.Must(err)
		if visit(path.Join(dir, name), attr); attr.Mode&syscall.S_IFMT == syscall.S_IFDIR {
			f.walk(path.Join(dir, name), attr.Inode, visit)
		}
	}
}

// unmount returns once all that follows from it is done, so that nothing races with the damage.
func (f *farm) unmount() (remount func()) {
	f.Helper()
	f.Must(f.mount.Client().Close(f.Context()))
	restart := f.mount.Kill()
	time.Sleep(2 * time.Second)
	return func() {
		restart()
		f.AwaitMounts()
	}
}

func (f *farm) fsck(options check.Options) *check.Report {
	f.Helper()
	report, err := check.Fsck(f.Context(), f.router, f.pool, options)
	f.Must(err)
	return report
}

func (f *farm) scrubOnce() *check.Report {
	f.Helper()
	report, err := check.ScrubOnce(f.Context(), f.router, check.Options{})
	f.Must(err)
	return report
}

func (f *farm) expectClean() {
	f.Helper()
	if report := f.fsck(check.Options{VerifyData: true}); report.Problems > 0 || report.DamagedFiles > 0 {
		f.Fatalf("the filesystem is not clean:%s", findingsOf(report))
	}
}

func findingsOf(report *check.Report) (text string) {
	for _, finding := range report.Findings {
		text += "\n\t" + finding.String()
	}
	return text
}

// expectUnchanged reads every file by its path, but for those at or below the victims.
func (f *farm) expectUnchanged(victims ...string) {
	f.Helper()
files:
	for name, want := range f.files {
		for _, victim := range victims {
			if name == victim || strings.HasPrefix(name, victim+"/") {
				continue files
			}
		}
		if got, err := f.mount.ReadFile(name); err != nil || !bytes.Equal(got, want) {
			f.Errorf("%s has changed: %d bytes, not the same %d; error %v", name, len(got), len(want), err)
		}
	}
}

// pathsNow says where each inode can now be reached.
func (f *farm) pathsNow() map[paddock.Inode]string {
	paths := map[paddock.Inode]string{}
	f.walk("", paddock.Root, func(name string, attr api.Attr) { paths[attr.Inode] = name })
	return paths
}

// rows returns every row of the tables, in all partitions.
func (f *farm) rows(tables ...schema.Table) (rows []kv.Pair) {
	for p := range paddock.Partition(f.Shape.Partitions) {
		var found []kv.Pair
		f.Tamper(p, func(tx kv.Tx) {
			found = nil
			for _, table := range tables {
				found = append(found, tx.Scan(table.In(p), 1000)...)
			}
		})
		rows = append(rows, found...)
	}
	return rows
}

var fileTables = []schema.Table{schema.Inodes, schema.Entries, schema.ChangeTimes, schema.Subdirectories, schema.Extents, schema.Xattrs, schema.Owners}

func (f *farm) put(k kv.Key, record schema.Record) { f.putBytes(k, schema.Encode(record)) }

func (f *farm) putBytes(k kv.Key, value []byte) {
	f.Tamper(k.Partition(), func(tx kv.Tx) { tx.Put(k, value) })
}

func (f *farm) remove(keys ...kv.Key) {
	for _, k := range keys {
		f.Tamper(k.Partition(), func(tx kv.Tx) { tx.Delete(k) })
	}
}

func (f *farm) add(k kv.Key, delta int64) {
	f.Tamper(k.Partition(), func(tx kv.Tx) { tx.Add(k, delta) })
}

func get[T any](f *farm, k kv.Key) (record *T) {
	f.Tamper(k.Partition(), func(tx kv.Tx) { record = schema.Get[T](tx, k) })
	return record
}

func edit[T any](f *farm, k kv.Key, change func(*T)) {
	record := get[T](f, k)
	change(record)
	f.put(k, any(record).(schema.Record))
}

func (f *farm) inodeKey(name string) kv.Key { return schema.InodeKey(f.inodes[name]) }

func (f *farm) link(name string) schema.Link {
	return schema.Link{Dir: f.inodes[strings.TrimPrefix(path.Dir(name), ".")], Name: path.Base(name)}
}

func (f *farm) entryKey(name string) kv.Key {
	return schema.EntryKey(f.link(name).Dir, path.Base(name))
}

// extent returns the file's first.
func (f *farm) extent(name string) (row schema.Row[schema.Extent]) {
	id := f.inodes[name]
	f.Tamper(id.Partition(), func(tx kv.Tx) { row = schema.Scan[schema.Extent](tx, schema.Extents.Of(id), 1)[0] })
	return row
}

func (f *farm) piece(name string) schema.Piece { return f.extent(name).Record.Piece }

func (f *farm) ownerKey(name string) kv.Key {
	piece := f.piece(name)
	return schema.OwnerKey(f.inodes[name].Partition(), piece.Arena, piece.Offset)
}

// copies returns the block servers that hold the file's first piece.
func (f *farm) copies(name string) (servers []*sim.BlockServer) {
	for _, server := range get[schema.Arena](f, schema.ArenaKey(f.piece(name).Arena)).Listed() {
		var n int
		fmt.Sscanf(server, "block%d", &n)
		servers = append(servers, f.Blocks[n-1])
	}
	return servers
}

func (f *farm) rot(name string, servers ...*sim.BlockServer) {
	for _, server := range servers {
		if server.Disk().Rot(f.files[name][:16]) == 0 {
			f.Fatalf("%s does not have %s", server.Name, name)
		}
	}
}

func (f *farm) discard(name string, servers ...*sim.BlockServer) {
	piece := f.piece(name)
	for _, server := range servers {
		call(f, server, block.Discard, &block.DiscardRequest{Arenas: []block.ArenaRanges{{Arena: piece.Arena, Ranges: []block.Range{{From: piece.Offset, To: piece.End()}}}}})
	}
}

func call[Request, Reply any](f *farm, server *sim.BlockServer, method wire.Method[Request, Reply], request *Request) *Reply {
	f.Helper()
	reply, err := method.Call(context.Background(), f.pool.To(server.Name), request)
	f.Must(err)
	return reply
}

// vanish removes every trace of a file from the metadata, and leaves its bytes where they are.
func (f *farm) vanish(name string) {
	p := f.inodes[name].Partition()
	charge := get[schema.Inode](f, f.inodeKey(name)).Charged
	f.Tamper(p, func(tx kv.Tx) { schema.PendingKey(p, charge.Dir).Add(tx, charge.Usage().Negated()) })
	f.remove(f.ownerKey(name), f.extent(name).Key, f.entryKey(name), f.inodeKey(name))
	f.add(schema.InodeCount.Key(p), -1)
	f.add(schema.OwnedBytes.Key(p), -int64(len(f.files[name])))
}

// sharePiece makes the thief's one extent refer to the victim's piece, which is as long, and removes every trace of its own.
func (f *farm) sharePiece(thief, victim string) {
	f.remove(f.ownerKey(thief))
	edit(f, f.extent(thief).Key, func(e *schema.Extent) { e.Piece = f.piece(victim) })
	f.files[thief] = f.files[victim]
}
