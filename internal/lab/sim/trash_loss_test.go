package sim

import (
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/client/trash"
	"github.com/paddockfs/paddock/internal/meta/check"
	"github.com/paddockfs/paddock/internal/net/route"
)

func TestStatusTellsOfALostFileThatIsBackFromTheTrash(t *testing.T) {
	t.Parallel()
	for _, rotsInTheTrash := range []bool{false, true} {
		scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
			c.setTrash(a, ".", time.Hour)
			c.publish(a, "rotten")
			copies := c.copiesOf(a, "rotten")
			c.Must(a.Unmount())
			if rotsInTheTrash {
				c.Must(b.Unlink("rotten"))
			}
			restart := Together(copies, (*Node).Kill)
			for _, server := range copies {
				server.Disk().Rot(contentOf("rotten")[:32])
			}
			restart()
			time.Sleep(10 * time.Second)
			if rotsInTheTrash {
				c.unmountAll()
				_, err := check.Fsck(c.ctx, c.router, c.pool, check.Options{Repair: true, VerifyData: true})
				c.Must(err)
				c.remountAll()
			} else {
				c.Must(b.Unlink("rotten"))
			}
			c.AwaitHealth()
			_, err := trash.Restore(c.ctx, trashOn{b}, "/rotten", trash.Options{})
			c.Must(err)
			state, err := route.Call(c.ctx, c.router, paddock.Control, check.Scrub, &check.ScrubRequest{})
			if c.Must(err); !state.FoundLoss {
				c.Errorf("no loss is on record (it rotted in the trash: %t)", rotsInTheTrash)
			}
		})
	}
}

func TestARestoreThatIsRunAgainMissesNoOlderVersion(t *testing.T) {
	t.Parallel()
	scenario(t, Usual(), func(c *Cluster, a, _ *Mount) {
		c.setTrash(a, ".", time.Hour)
		for _, name := range []string{"back", "back", "missing", "taken"} {
			c.publish(a, name)
			c.Must(a.Unlink(name))
		}
		c.expectOutOfTrash(a, "back")
		c.publish(a, "taken")
		result, err := trash.Restore(c.ctx, trashOn{a}, "/", trash.Options{})
		if c.Must(err); result.Restored != 1 || len(result.Left) != 1 || result.Left["/taken"] != trash.ErrNameTaken {
			c.Errorf("got %+v", result)
		}
	})
}
