package client

import (
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/schema"
	"github.com/paddockfs/paddock/internal/store"
)

const (
	// youngFor is how long after a change a file is taken for output.
	youngFor = 2 * time.Second
	// inputDirs bounds the directories that are known to hold inputs.
	inputDirs = 1 << 13
)

// consider caches the answer to a look-up if it is worth it. Attr is nil for a missing name.
//
// Caching output does harm: it is looked at once or twice, and its delete must then
// recall it, from a mount that may have died. So a file's name has to prove itself, by
// getting the same answer twice. After that its neighbours are taken on trust,
// until this mount makes or removes something among them.
func (c *Client) consider(dir paddock.Inode, entry store.Key, attr *api.Attr) {
	onPath := attr != nil && attr.IsDir()
	if !onPath && !c.isInput(dir, entry, attr) {
		return
	}
	c.cache.Want(schema.InodeKey(dir), true)
	c.cache.Want(entry, onPath)
	if attr != nil {
		c.cache.Want(schema.InodeKey(attr.Inode), onPath)
	}
}

func (c *Client) isInput(dir paddock.Inode, entry store.Key, attr *api.Attr) bool {
	var answer uint64
	if attr != nil {
		answer = uint64(attr.Inode) ^ uint64(attr.Ctime)
	}
	repeats := c.cache.Repeats(entry, answer)
	if attr != nil && !isSettled(attr) {
		return false
	}
	if repeats {
		c.inputs.Add(dir, struct{}{})
	}
	return repeats || c.inputs.Contains(dir)
}

func isSettled(attr *api.Attr) bool { return time.Since(time.Unix(0, attr.Ctime)).Abs() > youngFor }
