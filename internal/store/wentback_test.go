package store

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/paddockfs/paddock/internal/store/host"
)

// onThreeSets is onTwoSets with one more.
func onThreeSets(t *testing.T, test func(t *testing.T, c *cluster)) {
	simulate(t, 9, 3, func(t *testing.T, c *cluster) {
		c.config.Replicas, c.config.Sets = 3, [][]string{{"meta1", "meta2", "meta3"}, {"meta4", "meta5", "meta6"}, {"meta7", "meta8", "meta9"}}
		c.boot()
		time.Sleep(3 * time.Second)
		test(t, c)
	})
}

func (c *cluster) isolate(servers []*server) (mend func()) {
	var mends []func()
	for _, s := range servers {
		mends = append(mends, c.net.Isolate(s.name))
	}
	return func() {
		for _, mend := range mends {
			mend()
		}
	}
}

// copyDisks returns a function that stops the servers, and puts back their disks and an empty block server.
func (c *cluster) copyDisks(servers []*server) (putBack func() (later []*vfs.MemFS)) {
	c.crash(servers...)
	var copies []*vfs.MemFS
	for _, s := range servers {
		copies = append(copies, s.copyDisk())
	}
	c.start(servers...)
	return func() (later []*vfs.MemFS) {
		time.Sleep(3 * time.Second)
		c.crash(servers...)
		c.stopWitness()
		for i, s := range servers {
			later, s.fs = append(later, s.fs), copies[i]
		}
		c.startWitness()
		return later
	}
}

func TestOneOutsiderThatWentBackTooOrIsEmptyProvesNothing(t *testing.T) {
	t.Parallel()
	for _, empty := range []int{0, 1, 2} {
		onThreeSets(t, func(t *testing.T, c *cluster) {
			back := c.servers[:max(4, 3+empty)]
			c.put(key(0, "k"), "old")
			putBack := c.copyDisks(back)
			c.put(key(0, "k"), "new")
			putBack()
			for _, s := range back[3:][:empty] {
				s.fs = vfs.NewCrashableMem()
			}
			mend := c.isolate(c.servers[len(back):])
			c.start(back...)
			time.Sleep(20 * time.Second)
			c.expectSilence()
			mend()
			c.expectStandingBy(back[:3])
		})
	}
}

func TestServersThatWentBackStandByWheneverAnOutsiderIsHeard(t *testing.T) {
	t.Parallel()
	trial := func(t *testing.T, c *cluster, back []*server, restarts, meant bool) {
		wiser := c.servers[len(back):]
		c.put(key(0, "k"), "old")
		putBack := c.copyDisks(back)
		c.put(key(0, "k"), "new")
		later := putBack()
		mend := c.isolate(wiser)
		if restarts {
			c.crash(wiser...)
		}
		c.start(back...)
		c.expect(key(0, "k"), "old") // nobody within reach knows better
		time.Sleep(time.Minute)
		if mend(); restarts {
			c.start(wiser...)
		}
		c.expectStandingBy(back)

		// They do not forget it with the outsiders.
		c.crash(c.servers...)
		c.start(back...)
		c.expectStandingBy(back)

		want := "old"
		if !meant {
			c.crash(back...)
			for i, s := range back {
				s.fs = later[i]
			}
			want = "new"
			c.start(back...)
		}
		// The later disks may be taken for old too, since some witnesses have the marks of the minute in between.
		if meant && len(c.config.Sets) == 0 {
			c.mustRestore()
		}
		c.start(wiser...)
		time.Sleep(10 * time.Second)
		if len(c.config.Sets) > 0 && slices.ContainsFunc(back, c.standsBy) {
			_, err := host.Restore(within(t, 20*time.Second), c.admin, c.founders(), host.RestoreOptions{KeepLaterSets: true})
			c.must(err)
		}
		c.expect(key(0, "k"), want)
		c.awaitHealth()
	}
	for name, meant := range map[string]bool{"meant": true, "by mistake": false} {
		t.Run("sets, "+name, func(t *testing.T) {
			onThreeSets(t, func(t *testing.T, c *cluster) { trial(t, c, c.servers[:6], meant, meant) })
		})
		t.Run("nine servers, "+name, func(t *testing.T) {
			simulate(t, 9, 1, func(t *testing.T, c *cluster) {
				c.config.Replicas = 3
				c.boot()
				trial(t, c, c.servers[:7], !meant, meant)
			})
		})
	}
}

func (c *cluster) standsBy(s *server) bool {
	return slices.ContainsFunc(c.status(s).Members, func(m MemberStatus) bool { return m.Name == s.name && m.StandingBy })
}
