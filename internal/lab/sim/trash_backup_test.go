package sim

import (
	"testing"
	"time"

	"github.com/paddockfs/paddock/internal/client/trash"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

func (c *Cluster) expectOutOfTrash(m *Mount, names ...string) {
	c.Helper()
	for _, name := range names {
		_, err := trash.Restore(c.ctx, trashOn{m}, "/"+name, trash.Options{})
		c.Must(err)
	}
	c.expect(m, names...)
}

func TestTheTrashOfAnOldBackupIsKeptAnewAndThenExpires(t *testing.T) {
	t.Parallel()
	scenario(t, Usual(), func(c *Cluster, a, _ *Mount) {
		const keep = time.Minute
		c.Must(a.Mkdir("shows"))
		c.Must(a.Mkdir("shows/lantern"))
		c.setTrash(a, "shows/lantern", keep)
		files := c.publishEverywhere(a, "shows/lantern/shot")
		c.Must(a.RemoveAll("shows"))
		c.unmountAll()
		putBack := c.CopyBackup(c.beginBackup())
		time.Sleep(2 * keep)
		c.RestoreBackup(putBack)
		c.remountAll()
		c.Must(a.Rmdir("shows")) // which has no policy, and must be kept for what is in its trash
		time.Sleep(keep / 3)
		c.expectOutOfTrash(a, files[1:]...)
		c.Await("the rest has expired", keep, func() bool { return len(c.trashed(a)) == 0 })
	})
}

func TestABackupBeginsOnceARottenFileIsInTheTrash(t *testing.T) {
	t.Parallel()
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		c.setTrash(a, ".", time.Hour)
		c.publish(a, "sound")
		c.publish(a, "rotten")
		copies := c.copiesOf(a, "rotten")
		c.Must(a.Unmount())
		restart := Together(copies, (*Node).Kill)
		for _, server := range copies {
			server.Disk().Rot(contentOf("rotten")[:32])
		}
		restart()
		time.Sleep(10 * time.Second)
		if _, err := c.BeginBackup(); err == nil {
			c.Fatal("a backup began without a file")
		}
		c.Must(b.Unlink("rotten"))
		c.AwaitHealth()
		c.CopyBackup(c.beginBackup())
		Together(c.Servers(), (*Node).Kill)()
		c.AwaitHealth()
		c.beginBackup()
	})
}

func TestNoBackupBeginsWithoutTheDiskThatHasATrashedFile(t *testing.T) {
	t.Parallel()
	scenario(t, Usual(), func(c *Cluster, a, _ *Mount) {
		c.setTrash(a, ".", time.Hour)
		c.publish(a, "frame")
		copies := c.copiesOf(a, "frame")
		c.Must(a.Unlink("frame"))
		c.Must(a.Unmount())
		restart := Together(copies, (*Node).Kill)
		copies[0].Disk().Rot(contentOf("frame")[:32])
		copies[1].Wipe()
		restart()
		time.Sleep(10 * time.Second)
		if _, err := c.BeginBackup(); err == nil {
			c.Error("a backup began without the file")
		}
	})
}

func TestTheTrashOutlastsAStoppedFarmAndThenExpires(t *testing.T) {
	t.Parallel()
	const keep = 2 * time.Minute
	for _, before := range []time.Duration{0, keep / 2} {
		scenario(t, Usual(), func(c *Cluster, a, _ *Mount) {
			c.setTrash(a, ".", keep)
			files := c.publishEverywhere(a, "shot")
			c.Must(a.RemoveAll("."))
			c.unmountAll()
			time.Sleep(before)
			restart := Together(c.Servers(), (*Node).Kill)
			time.Sleep(2 * keep)
			restart()
			c.remountAll()
			time.Sleep(keep / 3)
			c.expectOutOfTrash(a, files[1:]...)
			c.Await("the rest has expired", keep, func() bool { return len(c.trashed(a)) == 0 })
		})
	}
}

func TestADeleteGivesUpNoServerThatHasTheOnlyCopyOfATrashedFile(t *testing.T) {
	t.Parallel()
	for _, isForced := range []bool{false, true} {
		scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
			c.setTrash(a, ".", time.Hour)
			c.publish(a, "first")
			copies := c.copiesOf(a, "first")
			putBack := copies[1].BackUp()
			c.publish(a, "frame")
			c.Must(a.Unmount())
			time.Sleep(5 * time.Second) // for the arena to be taken back
			bringBack := copies[0].Kill()
			restart := copies[1].Kill()
			putBack()
			restart()
			c.Must(c.setState(copies[0].Name, schema.Removing))
			time.Sleep(30 * time.Second)
			c.Must(b.Unlink("frame"))
			copies[1].Kill()() // so that it is proved for its own sake too
			time.Sleep(30 * time.Second)
			c.expectStillNeeded(copies[0])
			if isForced {
				c.Must(c.setState(copies[0].Name, schema.Abandoned))
				c.awaitForgotten(copies[0], time.Minute)
			} else {
				bringBack()
				c.expectOutOfTrash(b, "frame")
			}
		})
	}
}
