package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/lab/simnet"
)

func TestAServerThatNobodyCanCallGivesWay(t *testing.T) {
	for server := range 3 {
		t.Run(fmt.Sprint("meta", server+1), func(t *testing.T) {
			scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
				time.Sleep(5 * time.Second)
				epochs := []paddock.Epoch{a.Client().Epoch(), b.Client().Epoch()}
				defer c.Net.ClosePort(simnet.Everyone, c.Metas[server].Name)()
				c.within(c.Shape.Lease, "saving in every partition", func() { c.expect(b, c.publishEverywhere(a, "closed")...) })
				time.Sleep(3 * c.Shape.Lease)
				if slices.ContainsFunc(epochs, c.isFenced) {
					t.Error("a healthy mount was fenced")
				}
			})
		})
	}
}

func TestAFollowerThatComesAndGoesUnseatsNobody(t *testing.T) {
	shape := Usual()
	shape.Meta, shape.Replicas = 5, 5
	scenario(t, shape, func(c *Cluster, _, _ *Mount) {
		time.Sleep(10 * time.Second)
		usual := c.leaders()
		follower := c.Metas[slices.IndexFunc(c.Metas, func(m *MetaServer) bool { return !slices.Contains(usual, m.Name) })]
		for _, leader := range usual {
			mend := c.Net.Partition([]string{follower.Name}, []string{leader})
			time.Sleep(2 * time.Second)
			if mend(); !slices.Equal(c.leaders(), usual) {
				t.Fatalf("the leaders were %v, and are %v", usual, c.leaders())
			}
		}
	})
}

func TestAHungLeaderGivesWayToASlowServer(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, _ *Mount) {
		hung := c.Leader(paddock.Control)
		for _, m := range c.Metas {
			if m != hung {
				m.Slow(sluggish)
			}
		}
		c.publishSteadily(a, 15*time.Second)
		defer hung.Stall()()
		c.within(c.Shape.Lease, "saving in every partition", func() { c.publishEverywhere(a, "hung") })
	})
}

func TestAFollowerThatIsCutFromItsLeaderAloneCatchesUp(t *testing.T) {
	shape := Usual()
	shape.Partitions, shape.Grace = 1, 3*time.Second
	scenario(t, shape, func(c *Cluster, a, _ *Mount) {
		time.Sleep(5 * time.Second)
		leader := c.Leader(paddock.Control)
		follower := c.Metas[slices.IndexFunc(c.Metas, func(m *MetaServer) bool { return m != leader })]
		defer c.Net.ClosePort(leader.Name, follower.Name)()
		c.publishSteadily(a, 4*shape.Grace)
		settled := c.partitions()[0]
		c.publishSteadily(a, 4*shape.Grace)
		views := c.views()
		if now := c.partitions()[0]; now.Term != settled.Term || views[now.Leader].MemberAt(follower.Name).CatchingUp {
			t.Errorf("the partition was %+v, and its leader now says %+v", settled, *views[now.Leader])
		}
		if len(views.Cuts()) != 1 {
			t.Errorf("status has the cuts %v", views.Cuts())
		}
	})
}
