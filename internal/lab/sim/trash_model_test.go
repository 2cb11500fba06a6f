package sim

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client/trash"
)

const aDirectory = "a directory"

// A modelNode is one version of a file, or a directory. It stays in its parent when it is deleted.
type modelNode struct {
	parent        *modelNode
	name, content string
	deletedAt     int // zero while it lives
	wasSavedOver  bool
}

func (n *modelNode) path() string {
	if n.parent == nil {
		return n.name
	}
	return path.Join(n.parent.path(), n.name)
}

// A trashModel makes random changes below one directory, and remembers every node that there has been.
type trashModel struct {
	*Cluster
	mount  *Mount
	random *rand.Rand
	nodes  []*modelNode
	now    int
}

func (m *trashModel) live(test func(*modelNode) bool) []*modelNode {
	return slices.DeleteFunc(slices.Clone(m.nodes), func(n *modelNode) bool { return n.deletedAt != 0 || !test(n) })
}

func (m *trashModel) bury(n *modelNode, isSavedOver bool) {
	m.now++
	n.deletedAt, n.wasSavedOver = m.now, isSavedOver
}

func (m *trashModel) remove(n *modelNode) {
	for _, child := range m.live(func(child *modelNode) bool { return child.parent == n }) {
		m.remove(child)
	}
	if m.bury(n, false); n.content == aDirectory {
		m.Must(m.mount.Rmdir(n.path()))
	} else {
		m.Must(m.mount.Unlink(n.path()))
	}
}

func (m *trashModel) step() {
	dirs, all := m.live(func(n *modelNode) bool { return n.content == aDirectory }), m.live(func(*modelNode) bool { return true })
	fresh := &modelNode{parent: dirs[m.random.IntN(len(dirs))], name: fmt.Sprint(m.random.IntN(4)), content: fmt.Sprint("file ", len(m.nodes))}
	if (fresh.name < "2") != (m.random.IntN(20) == 0) { // a name seldom changes its kind
		fresh.content = aDirectory
	}
	taken, other := m.live(func(n *modelNode) bool { return n.path() == fresh.path() }), all[m.random.IntN(len(all))]
	canMove := (other.content == aDirectory) == (fresh.content == aDirectory) && !slices.Contains(taken, other)
	for above := fresh; above != nil; above = above.parent {
		canMove = canMove && above != other
	}
	if len(taken) > 0 {
		if taken[0].content == aDirectory || fresh.content == aDirectory || m.random.IntN(3) == 0 {
			m.remove(taken[0])
			return
		}
		m.bury(taken[0], true)
	}
	switch {
	case canMove && m.random.IntN(2) == 0:
		m.Must(m.mount.Rename(other.path(), fresh.path(), 0))
		other.parent, other.name = fresh.parent, fresh.name
		return
	case fresh.content == aDirectory:
		m.Must(m.mount.Mkdir(fresh.path()))
	default:
		m.Must(m.mount.WriteFile(fresh.path(), []byte(fresh.content)))
	}
	m.nodes = append(m.nodes, fresh)
}

// restored returns what each path must hold after a restore, and whether something is in the way of a version that is wanted.
func (m *trashModel) restored() (tree map[string]string, isBlocked bool) {
	versions := map[string][]*modelNode{}
	for _, n := range m.nodes {
		versions[n.path()] = append(versions[n.path()], n)
	}
	tree = map[string]string{}
	for i, at := range slices.Sorted(maps.Keys(versions)) {
		if i > 0 && tree[path.Dir(at)] != aDirectory {
			continue
		}
		all := versions[at]
		slices.SortFunc(all, func(a, b *modelNode) int { return a.deletedAt - b.deletedAt })
		newest := all[len(all)-1]
		if tree[at] = newest.content; all[0].deletedAt == 0 {
			removed := slices.DeleteFunc(slices.Clone(all[1:]), func(n *modelNode) bool { return n.wasSavedOver })
			tree[at], isBlocked = all[0].content, isBlocked || len(removed) > 0 && removed[len(removed)-1].content != aDirectory
		}
		isBlocked = isBlocked || tree[at] != aDirectory && slices.ContainsFunc(all, func(n *modelNode) bool { return n.content == aDirectory })
	}
	return tree, isBlocked
}

func (m *trashModel) read(at string, into map[string]string) {
	isDir, err := trashOn{m.mount}.IsDir(at)
	if m.Must(err); !isDir {
		content, err := m.mount.ReadFile(at)
		m.Must(err)
		into[at] = string(content)
		return
	}
	into[at] = aDirectory
	names, err := m.mount.List(at)
	m.Must(err)
	for _, name := range names {
		m.read(path.Join(at, name), into)
	}
}

var errCutShort = errors.New("the restore is interrupted")

// cutShort lets so many entries be restored.
type cutShort struct {
	trashOn
	left *atomic.Int64
}

func (c cutShort) Restore(dir string, request api.RestoreRequest) error {
	if c.left.Add(-1) < 0 {
		return errCutShort
	}
	return c.trashOn.Restore(dir, request)
}

func TestARestoreAfterAnyHistoryBringsBackEveryPathOrSaysSo(t *testing.T) {
	t.Parallel()
	scenario(t, Usual(), func(c *Cluster, a, _ *Mount) {
		c.setTrash(a, ".", 24*time.Hour)
		outcomes := map[bool]int{}
		for seed := range uint64(60) {
			top := &modelNode{name: fmt.Sprint("shot", seed), content: aDirectory}
			m := &trashModel{Cluster: c, mount: a, random: rand.New(rand.NewPCG(seed, 0)), nodes: []*modelNode{top}}
			c.Must(a.Mkdir(top.name))
			for range 30 {
				m.step()
			}
			if seed%4 != 0 {
				m.remove(top)
			}
			isInterrupted := seed%3 == 0
			if isInterrupted {
				short := cutShort{trashOn{a}, new(atomic.Int64)}
				short.left.Store(m.random.Int64N(6))
				trash.Restore(c.ctx, short, "/"+top.name, trash.Options{})
			}
			result, err := trash.Restore(c.ctx, trashOn{a}, "/"+top.name, trash.Options{})
			if !errors.Is(err, trash.ErrNotInTrash) {
				c.Must(err)
			}
			got := map[string]string{}
			m.read(top.name, got)
			// A second call cannot tell a file that the first brought back from a newer one.
			want, isBlocked := m.restored()
			if saysSo := len(result.Left) > 0; !maps.Equal(got, want) || isBlocked && !saysSo || saysSo && !isBlocked && !isInterrupted {
				c.Errorf("seed %d: got %q and left %v, want %q", seed, got, result.Left, want)
			}
			outcomes[isBlocked]++
		}
		if len(outcomes) < 2 {
			c.Errorf("the histories were all of one kind: %v", outcomes)
		}
		c.CheckOffline()
	})
}

func TestAnInterruptedRestoreUnderAnotherNameGoesOn(t *testing.T) {
	t.Parallel()
	scenario(t, Usual(), func(c *Cluster, a, _ *Mount) {
		c.setTrash(a, ".", time.Hour)
		for _, name := range []string{"shot/first", "shot/second"} {
			c.Must(a.Mkdir("shot"))
			c.publish(a, name)
			c.Must(a.RemoveAll("."))
		}
		short, options := cutShort{trashOn{a}, new(atomic.Int64)}, trash.Options{As: "old"}
		short.left.Store(1)
		if _, err := trash.Restore(c.ctx, short, "/shot", options); !errors.Is(err, errCutShort) {
			c.Fatalf("got %v", err)
		}
		result, err := trash.Restore(c.ctx, trashOn{a}, "/shot", options)
		if c.Must(err); len(result.Left) > 0 {
			c.Errorf("it left %v", result.Left)
		}
		for _, name := range []string{"/first", "/second"} {
			c.expectBytes(a, "old"+name, contentOf("shot"+name))
		}
	})
}

func TestARestoreNamesARemovedFileHoweverOftenItsSuccessorWasSaved(t *testing.T) {
	t.Parallel()
	scenario(t, Usual(), func(c *Cluster, a, _ *Mount) {
		c.setTrash(a, ".", time.Hour)
		c.publish(a, "scene")
		c.Must(a.Unlink("scene"))
		for range 2 {
			c.Must(a.WriteFile("scene", []byte("blank")))
		}
		if result, err := trash.Restore(c.ctx, trashOn{a}, "/", trash.Options{}); result.Left["/scene"] != trash.ErrNameTaken {
			c.Errorf("got %+v, %v", result, err)
		}
	})
}

func TestARestoreNamesWhatHasExpiredOfItsOwnRemovalOnly(t *testing.T) {
	t.Parallel()
	scenario(t, Usual(), func(c *Cluster, a, _ *Mount) {
		const brief = 10 * time.Second
		c.setTrash(a, ".", time.Hour)
		c.publish(a, "scene")
		for _, dir := range []string{"earlier", "renders"} {
			time.Sleep(brief)
			c.Must(a.Mkdir(dir))
			c.setTrash(a, dir, brief)
			c.publish(a, dir+"/frame")
			c.Must(a.RemoveAll(dir))
		}
		c.Must(a.Unlink("scene"))
		time.Sleep(2 * brief)
		result, err := trash.Restore(c.ctx, trashOn{a}, "/", trash.Options{})
		if c.Must(err); !maps.Equal(result.Left, map[string]error{"/renders": trash.ErrThinned}) {
			c.Errorf("it left %v", result.Left)
		}
	})
}
