package usage

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
)

const (
	rememberedParents = 1 << 16
	// A parent is used for parentLife after it was read. One that is in use is read again halfway, so that no call waits for that.
	parentLife = 2 * time.Second
)

// A level is an inode on the way up to the root.
type level struct {
	id paddock.Inode
	// record is nil if it is gone or damaged.
	record *schema.Inode
	// used is set only by weigh, and only if it isLimited.
	used schema.Usage
}

// parent is the directory that the inode counts in, or zero.
func (l level) parent() paddock.Inode {
	if l.record == nil || len(l.record.Links) == 0 {
		return 0
	}
	return l.record.Links[0].Dir
}

func (l level) isNamed() bool { return l.record != nil && (l.parent() != 0 || l.id == paddock.Root) }

// isLimited is false of a directory in the trash, which keeps its quota for when it is restored.
func (l level) isLimited() bool { return l.isNamed() && l.record.Quota != nil }

func (l level) state() schema.QuotaState {
	if l.record == nil {
		return 0
	}
	return l.record.Quota.StateAt(l.used)
}

func limitsOf(record *schema.Inode) schema.Quota {
	if record == nil || record.Quota == nil {
		return schema.Quota{}
	}
	return *record.Quota
}

func (l level) limits() api.LimitsReply {
	quota := limitsOf(l.record)
	return api.LimitsReply{
		Bytes: api.Limit{Used: uint64(max(l.used.Bytes, 0)), Max: quota.Bytes},
		Files: api.Limit{Used: uint64(max(l.used.Inodes(), 0)), Max: quota.Files},
	}
}

func (k *Keeper) read(ctx context.Context, id paddock.Inode) (at level, err error) {
	if at.id = id; k.exists(id) {
		err = k.view(ctx, id.Partition(), func(tx kv.Tx) { at.record = schema.Decoded[schema.Inode](kv.Peek(tx, schema.InodeKey(id))) })
	}
	return at, err
}

func (k *Keeper) totalOf(ctx context.Context, at level) (total schema.Usage, err error) {
	if at.isNamed() && k.exists(at.parent()) {
		err = k.view(ctx, at.parent().Partition(), func(tx kv.Tx) { total = schema.TotalKey(at.parent(), at.id).Peek(tx) })
	}
	return total, err
}

// weigh is read, with the total if there is a quota to compare it with.
func (k *Keeper) weigh(ctx context.Context, id paddock.Inode) (level, error) {
	at, err := k.read(ctx, id)
	if err == nil && at.isLimited() {
		at.used, err = k.totalOf(ctx, at)
	}
	return at, err
}

// climb weighs an inode and all that lie above it, the nearest first. The steps need not hold at one moment.
func (k *Keeper) climb(ctx context.Context, id paddock.Inode) (levels []level, _ error) {
	for seen := map[paddock.Inode]bool{0: true}; !seen[id]; {
		at, err := k.weigh(ctx, id)
		if err != nil {
			return nil, err
		}
		k.parents.remember(at)
		levels, seen[id], id = append(levels, at), true, at.parent()
	}
	return levels, nil
}

// pathOf joins the names of what climb has returned, or of its first levels.
func pathOf(levels []level) string {
	var names []string
	for _, at := range slices.Backward(levels) {
		if at.parent() != 0 {
			names = append(names, at.record.Links[0].Name)
		}
	}
	return "/" + strings.Join(names, "/")
}

// parents spares the calls that lie outside every full quota from reading other partitions to find that out.
type parents struct {
	*lru.Cache[paddock.Inode, *parentage]
}

type parentage struct {
	parent paddock.Inode
	quota  schema.Quota
	// readAt is zero if the last read failed.
	readAt       time.Time
	isRefreshing atomic.Bool
}

func newParents() parents {
	cache, _ := lru.New[paddock.Inode, *parentage](rememberedParents) // fails only for a size below 1
	return parents{cache}
}

func (p parents) remember(at level) {
	if at.record != nil && at.record.IsDir() {
		p.Add(at.id, &parentage{parent: at.parent(), quota: limitsOf(at.record), readAt: time.Now()})
	}
}

// parentOf returns what the inode's parent lately was. If that cannot be read in time it returns the last that it knew, or zero,
// and does so until it can, so that no call waits long for a partition that only has its ancestors.
func (t *term) parentOf(ctx context.Context, id paddock.Inode) paddock.Inode {
	known, ok := t.parents.Get(id)
	if !ok {
		return t.readParent(ctx, id, &parentage{})
	}
	age := time.Since(known.readAt)
	if age > parentLife && !known.readAt.IsZero() {
		return t.readParent(ctx, id, known)
	}
	if age > parentLife/2 && known.isRefreshing.CompareAndSwap(false, true) {
		go t.readParent(t.ctx, id, known)
	}
	return known.parent
}

func (t *term) readParent(ctx context.Context, id paddock.Inode, known *parentage) paddock.Inode {
	ctx, cancel := context.WithTimeout(ctx, climbPatience)
	defer cancel()
	at, err := t.read(ctx, id)
	switch {
	case err != nil:
		t.parents.Add(id, &parentage{parent: known.parent, quota: known.quota})
		return known.parent
	case at.record == nil:
		t.parents.Remove(id)
	}
	t.parents.remember(at)
	return at.parent()
}

// lineage returns an inode and those that lately lay above it, the nearest first.
func (t *term) lineage(ctx context.Context, id paddock.Inode) (line []paddock.Inode) {
	for seen := map[paddock.Inode]bool{0: true}; !seen[id]; id = t.parentOf(ctx, id) {
		if seen[id], line = true, append(line, id); id == paddock.Root {
			break
		}
	}
	return line
}

// quotaOf returns what a directory's limits lately were.
func (t *term) quotaOf(ctx context.Context, dir paddock.Inode) schema.Quota {
	if t.told.of(dir) == 0 {
		return schema.Quota{}
	}
	t.parentOf(ctx, dir)
	if known, ok := t.parents.Get(dir); ok && known.quota == (schema.Quota{}) && !known.readAt.IsZero() {
		t.readParent(ctx, dir, known) // the quota is newer than that
	}
	if known, ok := t.parents.Get(dir); ok {
		return known.quota
	}
	return schema.Quota{}
}

// isReadable is false of a directory whose partition is absent, or did not answer when it was last asked for it.
func (t *term) isReadable(dir paddock.Inode) bool {
	known, ok := t.parents.Peek(dir)
	return t.exists(dir) && t.knownAway(dir.Partition()) == nil && (!ok || !known.readAt.IsZero())
}
