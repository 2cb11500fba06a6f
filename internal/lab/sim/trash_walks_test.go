package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client/trash"
)

func TestAPolicyIsHandedDownBesideAnAbsentSet(t *testing.T) {
	shape := Usual()
	shape.Meta, shape.Partitions = 6, 2
	shape.Sets = [][]string{{"meta1", "meta2", "meta3"}, {"meta4", "meta5", "meta6"}}
	scenario(t, shape, func(c *Cluster, a, _ *Mount) {
		dirIn := func(p paddock.Partition, name string) {
			for c.Must(a.Mkdir(name)); c.inodeOf(a, name).Partition() != p; c.Must(a.Mkdir(name)) {
				c.Must(a.Rmdir(name))
			}
		}
		for _, name := range []string{"show", "shot", "shot/plates", "shot/plates/left"} {
			dirIn(0, name)
		}
		for n := range 20 {
			dirIn(1, fmt.Sprint("shot/layer", n))
		}
		c.publish(a, "shot/plates/left/frame", "shot/layer7/frame")
		c.setTrash(a, "show", time.Hour)
		restart := Together(nodesOf(c.Metas[3:]), (*Node).Kill)
		c.Must(a.Rename("shot", "show/shot", 0))
		time.Sleep(3 * time.Second)
		c.Must(a.Unlink("show/shot/plates/left/frame"))
		restart()
		c.AwaitHealth()
		time.Sleep(5 * time.Second)
		c.Must(a.Unlink("show/shot/layer7/frame"))
		if got := slices.Sorted(slices.Values(c.trashed(a))); !slices.Equal(got, []string{"show/shot/layer7/frame", "show/shot/plates/left/frame"}) {
			t.Errorf("the trash has %v", got)
		}
	})
}

// meddled does something before the first entry is restored.
type meddled struct {
	trashOn
	meddle func()
}

func (m meddled) Restore(dir string, request api.RestoreRequest) error {
	m.meddle()
	return m.trashOn.Restore(dir, request)
}

func TestARestoreFindsADirectoryThatTakesAFilledOnesName(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		c.mkdirs("show", "show/current", "show/wip")
		c.setTrash(a, "show", time.Hour)
		for _, name := range []string{"show/wip/frame", "show/edit"} {
			c.publish(a, name)
			c.Must(a.Unlink(name))
		}
		c.publish(a, "show/notes")
		fs := meddled{trashOn{a}, sync.OnceFunc(func() {
			time.Sleep(time.Second) // for current to be filled
			c.Must(b.Rename("show/current", "show/previous", 0))
			c.Must(b.Rename("show/wip", "show/current", 0))
		})}
		_, err := trash.Restore(c.ctx, fs, "/show", trash.Options{})
		c.Must(err)
		c.expectBytes(a, "show/current/frame", contentOf("show/wip/frame"))
	})
}

func TestARestoreFindsADirectoryThatIsRenamedMeanwhile(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		c.mkdirs("show", "show/wip")
		c.setTrash(a, "show", time.Hour)
		for _, name := range []string{"show/edit", "show/wip/frame"} {
			c.publish(a, name)
			c.Must(a.Unlink(name))
		}
		c.publish(a, "show/notes") // so that the edit need not come back last
		fs := meddled{trashOn{a}, sync.OnceFunc(func() { c.Must(b.Rename("show/wip", "show/final", 0)) })}
		result, err := trash.Restore(c.ctx, fs, "/show", trash.Options{})
		if c.Must(err); result.Restored != 2 {
			t.Errorf("it gave %+v", result)
		}
		c.expectBytes(a, "show/final/frame", contentOf("show/wip/frame"))
	})
}

func TestAServersPartitionsShareTheInquiryThatExpiryNeeds(t *testing.T) {
	shape := Usual()
	shape.Partitions = 32
	scenario(t, shape, func(c *Cluster, a, _ *Mount) {
		const seconds = 10
		c.setTrash(a, ".", time.Second)
		var dirs []string
		for n := range shape.Partitions {
			dirs = append(dirs, fmt.Sprint("shot", n))
		}
		c.mkdirs(dirs...)
		asked := c.overhear("reclaim.Renewal")
		for began := time.Now(); time.Since(began) < seconds*time.Second; time.Sleep(time.Second / 2) {
			for _, dir := range dirs {
				c.Must(errors.Join(a.WriteFile(dir+"/lock", []byte("x")), a.Unlink(dir+"/lock")))
			}
		}
		if calls := len(asked()); calls == 0 || calls > 60*shape.Meta*seconds {
			t.Errorf("the servers asked %d times in %d s", calls, seconds)
		}
		c.Await("the trash is empty", time.Minute, func() bool { return len(c.trashed(a)) == 0 })
	})
}

// A dodger takes show/wip/shot to show/final/shot just while show/wip is listed, so many times. No listing then has it.
type dodger struct {
	trashOn
	other *Mount
	turn  chan struct{}
	left  int
}

func (d *dodger) Subdirectories(dir string) ([]string, error) {
	d.turn <- struct{}{}
	defer func() { <-d.turn }()
	if d.left == 0 || dir != "/show/wip" {
		return d.trashOn.Subdirectories(dir)
	}
	d.left--
	away := d.other.Rename("show/wip/shot", "show/final/shot", 0)
	names, err := d.trashOn.Subdirectories(dir)
	return names, errors.Join(away, err, d.other.Rename("show/final/shot", "show/wip/shot", 0))
}

func (d *dodger) Open(dir string) (trash.Dir, error) { return dodgedDir{dirOn{d.trashOn, dir}, d}, nil }

type dodgedDir struct {
	dirOn
	by *dodger
}

func (d dodgedDir) Subdirectories() ([]string, error)   { return d.by.Subdirectories(d.path) }
func (d dodgedDir) Open(name string) (trash.Dir, error) { return d.by.Open(d.path + "/" + name) }

func TestARestoreFindsADirectoryThatIsRenamedPastItsWalksOrSaysSo(t *testing.T) {
	for _, trial := range []struct {
		deleted string
		dodges  int
		isFound bool
	}{{"shot/frame", 4, true}, {"shot/layer/frame", 2, true}, {"shot/frame", 100, false}, {"", 100, true}} {
		t.Run(fmt.Sprint(trial), func(t *testing.T) {
			scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
				c.mkdirs("show", "show/final", "show/wip", "show/wip/shot")
				c.setTrash(a, "show", time.Hour)
				if strings.Contains(trial.deleted, "layer") {
					c.mkdirs("show/wip/shot/layer")
				}
				names := []string{"show/edit"}
				if trial.deleted != "" {
					names = append(names, "show/wip/"+trial.deleted)
				}
				for _, name := range names {
					c.publish(a, name)
					c.Must(a.Unlink(name))
				}
				result, err := trash.Restore(c.ctx, &dodger{trashOn{a}, b, make(chan struct{}, 1), trial.dodges}, "/show", trash.Options{})
				switch c.Must(err); {
				case trial.isFound && len(result.Left) == 0:
					c.expect(a, names...)
				case trial.isFound || result.Left["/show/wip"] != trash.ErrMoving:
					t.Errorf("it gave %+v", result)
				}
				c.CheckOffline()
			})
		})
	}
}
