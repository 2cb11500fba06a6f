package namespace

import (
	"slices"
	"strings"
	"testing"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/kv"
)

// A keysOnly transaction refuses to scan values.
type keysOnly struct {
	kv.Tx
	kv.KeyScanner
	t *testing.T
}

func (k keysOnly) Scan(r kv.Range, limit int) []kv.Pair {
	k.t.Error("it reads the values")
	return k.Tx.Scan(r, limit)
}

func TestListingAttributesCopiesNoneOfTheirValues(t *testing.T) {
	tr, names := newTree(t), strings.Fields("user.a user.b user.c")
	for _, name := range names {
		do(tr, (*Call).SetXattr, api.SetXattrRequest{Inode: paddock.Root, Name: name, Value: make([]byte, maxXattrBytes)})
	}
	tr.update(func(tx kv.Tx) {
		call := &Call{Tx: keysOnly{tx, tx.(kv.KeyScanner), t}}
		if listed, err := call.ListXattrs(&api.XattrRequest{Inode: paddock.Root}); err != nil || !slices.Equal(listed.Names, names) {
			t.Errorf("got %v, %v", listed, err)
		}
	})
}
