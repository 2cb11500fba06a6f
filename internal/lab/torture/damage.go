package torture

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"regexp"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/cluster"
	"github.com/paddockfs/paddock/internal/meta/check"
	"github.com/paddockfs/paddock/internal/wait"
)

var damageLine = regexp.MustCompile(`the store is damaged.*`)

// damage flips a bit in one of a metadata server's logs or tables. The server must notice, unless
// it has no more use for the file, and the cluster is not whole again until it has.
func (f *fault) damage() {
	n, suffix := pick(f.random, f.withRole(cluster.RoleMeta)), pick(f.random, []string{".log", ".sst", ".sst"})
	release := f.seize(n)
	var path string
	ended := f.announce(nil, "a %s file of %s", suffix, n.Name)
	n.spoiled = true
	f.onDisk(n, func() (err error) {
		path, err = f.damageFile(n, suffix)
		return err
	})
	n.start()
	damaged := n.life
	ended()
	release()
	err := await(f.ctx, func() error {
		if _, err := os.Stat(path); err == nil && !damageLine.Match(n.logOf(damaged)) {
			return fmt.Errorf("%s has not noticed the damage in %s", n.Name, path)
		}
		return nil
	})
	if err != nil {
		f.broke(ruleHeals, "%v", err)
	}
}

// checkStores blames a metadata server for damage that no fault did. It heals, so nothing else would show it.
func (t *torture) checkStores(ctx context.Context) {
	for _, n := range t.withRole(cluster.RoleMeta) {
		if line := damageLine.Find(n.logOf(n.first)); line != nil && !n.spoiled && ctx.Err() == nil {
			t.broke(ruleRepairable, "no fault damaged %s, but it says: %s", n.Name, line)
		}
	}
}

// damageFile returns the file that it chose, if the server had any.
func (f *fault) damageFile(n *node, suffix string) (path string, _ error) {
	paths, _ := filepath.Glob(filepath.Join(n.Data, "store", "*", "*"+suffix))
	if len(paths) == 0 {
		return "", nil
	}
	path = pick(f.random, paths)
	info, err := os.Stat(path)
	if err != nil || info.Size() < 2 {
		return "", err
	}
	return path, flipBits(path, f.random.Int64N(info.Size()/2))
}

// flipBits flips a bit at each of the offsets that is not in a hole.
func flipBits(path string, offsets ...int64) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	for _, offset := range offsets {
		if data, err := file.Seek(offset, unix.SEEK_DATA); err != nil || data != offset {
			continue
		}
		b := []byte{0}
		if _, err := file.ReadAt(b, offset); err != nil {
			return err
		}
		if _, err := file.WriteAt([]byte{b[0] ^ 1}, offset); err != nil {
			return err
		}
	}
	return nil
}

const (
	rottenBits = 2000
	// labelBytes are spared, since a server rightly refuses a disk whose label is damaged.
	labelBytes = 4096
)

// rot flips bits all over a block server's disk, in its data and its journal alike. Readers must
// not notice. It is over once a whole pass of the scrubber finds every copy sound again.
func (f *fault) rot() {
	n := pick(f.random, f.withRole(cluster.RoleBlock))
	defer f.rotten.begin()()
	release := f.seize(n)
	ended := f.announce(nil, "%s", n.Name)
	f.onDisk(n, func() error {
		path := filepath.Join(n.Data, block.FileName)
		info, err := os.Stat(path)
		if err != nil || info.Size() <= labelBytes {
			return err
		}
		offsets := make([]int64, 1+f.random.IntN(rottenBits))
		for i := range offsets {
			offsets[i] = labelBytes + f.random.Int64N(info.Size()-labelBytes)
		}
		return flipBits(path, offsets...)
	})
	n.start()
	ended()
	release()
	wait.For(f.ctx, 3*f.lease()) // the scrubber cannot see what has yet to be published
	if err := await(f.ctx, f.checkSound); err != nil {
		f.broke(ruleHeals, "%v", err)
	}
}

func (f *fault) checkSound() error {
	_, err := f.scrubWhole()
	return err
}

// scrubWhole fails unless the cluster is whole, and a pass of the scrubber then sees all of it and finds nothing.
func (f *fault) scrubWhole() (found check.Report, _ error) {
	if err := f.checkWhole(f.ctx); err != nil {
		return found, err
	}
	if _, err := f.tool(f.ctx, healTimeout, &found, "scrub", "--once"); err != nil {
		return found, err
	}
	if found.Problems > 0 || len(found.Unexamined) > 0 {
		return found, fmt.Errorf("the scrubber could not examine %v, and found %s", found.Unexamined, describe(&found))
	}
	return found, nil
}

func onlyBadCopies(found *check.Report) bool { return found.Kinds[check.BadCopy] == found.Problems }
