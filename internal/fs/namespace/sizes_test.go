package namespace

import (
	"slices"
	"syscall"
	"testing"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

func TestCountingAFileReadsNothingAndWritesOnlyInItsPartition(t *testing.T) {
	tr := newTree(t, "d/")
	dir := tr.resolve("d")
	isOfUsage := func(k kv.Key) bool {
		return slices.Contains([]schema.Table{schema.PendingUsage, schema.TotalUsage, schema.QuotaStates}, schema.TableOf(k))
	}
	expect := func(what string, additions int, rule func(*Call) error) {
		s := tr.watch(rule)
		written := slices.DeleteFunc(s.written, func(k kv.Key) bool { return !isOfUsage(k) })
		if len(written) != additions || slices.ContainsFunc(s.read, isOfUsage) ||
			slices.ContainsFunc(written, func(k kv.Key) bool { return k.Partition() != dir.Partition() }) {
			t.Errorf("%s read %q, and counted in %q", what, s.read, written)
		}
	}
	file := paddock.MakeInode(dir.Partition(), 1000)
	expect("a create", 1, func(c *Call) error {
		_, err := c.Make(&api.MakeRequest{Dir: dir, Name: "draft", Mode: syscall.S_IFREG | 0o644}, file)
		return err
	})
	expect("a publication", 1, func(c *Call) error {
		_, err := c.Publish(&api.PublishRequest{Inode: file, Writes: []api.Write{{Token: 1, Piece: schema.Piece{Arena: 1, Length: 1, Sums: schema.Sums([]byte{0})}}}})
		return err
	})
	expect("a rename in its directory", 0, func(c *Call) error {
		_, err := c.Rename(&api.RenameRequest{FromDir: dir, FromName: "draft", ToDir: dir, ToName: "final"})
		return err
	})
	expect("an unlink", 2, func(c *Call) error {
		_, err := c.Remove(&api.RemoveRequest{Dir: dir, Name: "final"})
		return err
	})
}
