package sim

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/meta/backup"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/store/host"
)

func (c *Cluster) beginBackup() *backup.Status {
	c.Helper()
	open, err := c.BeginBackup()
	c.Must(err)
	return open
}

func (c *Cluster) backupStatus() *backup.Status {
	c.Helper()
	status, err := control(c, backup.GetStatus, &wire.Empty{})
	c.Must(err)
	return status
}

func (c *Cluster) expectRestored(putBack func(), names ...string) {
	c.Helper()
	c.RestoreBackup(putBack)
	if c.blockStatus().Salvaged || c.backupStatus().Backup != 0 {
		c.Error("the restored filesystem asks for a repair, or has a backup open")
	}
	c.CheckOffline()
	c.remountAll()
	c.expect(c.Mounts[0], names...)
}

func TestABackupOutlastsDeletesMovesAndALossOfPower(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		kept, deleted := c.publishEverywhere(a, "kept"), c.publishEverywhere(b, "deleted")
		putBack := c.CopyBackup(c.beginBackup(),
			func() {
				for _, name := range deleted {
					c.Must(a.Unlink(name))
				}
				c.Await("status shows what is pinned", time.Minute, func() bool { return c.backupStatus().PinnedBytes > 0 })
			},
			func() { Together(c.Servers(), (*Node).CutPower)(); c.AwaitHealth() },
			func() {
				drained := c.copiesOf(a, kept[0])[0]
				c.Must(c.setState(drained.Name, schema.Draining))
				c.awaitDrained(drained)
			},
			func() { c.publish(a, "later") })
		c.expectRestored(putBack, slices.Concat(kept, deleted)...)
		if _, err := a.Stat("later"); !errors.Is(err, syscall.ENOENT) {
			c.Errorf("a file from after the beginning gave %v", err)
		}
		c.RemoveEverything()
	})
}

func TestABackupCanDoWithoutOneDiskOfEachKind(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, _ *Mount) {
		names := c.publishEverywhere(a, "frame")
		c.AwaitHealth()
		lost := c.copiesOf(a, names[0])[0]
		c.expectRestored(all(c.CopyBackup(c.beginBackup()), lost.Wipe, c.Metas[0].Wipe), names...)
	})
}

func TestABackupBeginsBesideDownServersOnlyIfItLacksNothing(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, _ *Mount) {
		c.publish(a, "frame")
		c.AwaitHealth()
		copies := c.copiesOf(a, "frame")
		restart := Together(copies, (*Node).Kill)
		if _, err := c.BeginBackup(); err == nil || !strings.Contains(err.Error(), "is down") {
			c.Fatalf("without any copy of a file, the beginning gave %v", err)
		}
		restart()
		c.AwaitHealth()
		restart = all(copies[0].Kill(), c.Metas[0].Kill())
		c.expectRestored(c.CopyBackup(c.beginBackup(), restart, c.AwaitHealth), "frame")
	})
}

func TestAnOpenBackupRefusesASecondAndARestoreAndItsEndFreesTheDisks(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, _ *Mount) {
		c.Must(a.WriteFile("frame", make([]byte, 8<<20)))
		open := c.beginBackup()
		if _, err := c.BeginBackup(); !errors.Is(err, syscall.EEXIST) {
			c.Errorf("a second backup gave %v", err)
		}
		c.publish(a, "later")
		if _, err := host.Restore(c.ctx, c.pool, Names(c.Metas), host.RestoreOptions{}); err == nil {
			c.Error("servers that were never stopped were restored")
		}
		c.expect(a, "later")
		restart := c.copiesOf(a, "frame")[0].Kill()
		c.CopyBackup(open)
		restart()
		c.RemoveEverything()
	})
}

func TestARestoreRefusesCopiesThatLackDataAndChangesNothing(t *testing.T) {
	pixels := bytes.Repeat([]byte("pixels"), 1<<20)
	for flaw, spoil := range map[string]func(*BlockServer){
		"not copied during it": (*BlockServer).Wipe,
		"cut short":            func(b *BlockServer) { b.Disk().Trim(4<<20, 1<<30) },
	} {
		t.Run(flaw, func(t *testing.T) {
			scenario(t, Usual(), func(c *Cluster, a, _ *Mount) {
				c.Must(a.WriteFile("plate", pixels))
				c.publish(a, "frame")
				copies, putBack := c.copiesOf(a, "plate"), c.CopyBackup(c.beginBackup())
				var mend func()
				c.startOn(func() {
					putBack()
					mend = copies[0].BackUp()
					spoil(copies[0])
					spoil(copies[1])
				})
				if _, err := c.restore(false); err == nil || !strings.Contains(err.Error(), flaw) || !strings.Contains(err.Error(), copies[1].Name) {
					c.Fatalf("the restore gave %v", err)
				}
				c.RestoreBackup(mend)
				c.remountAll()
				if got, err := a.ReadFile("plate"); err != nil || !bytes.Equal(got, pixels) {
					c.Errorf("with one whole copy, the file has %d bytes: %v", len(got), err)
				}
			})
		})
	}
}

func TestARestoreThatAcceptsALossAsksForARepair(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, _ *Mount) {
		c.publish(a, "frame")
		copies := c.copiesOf(a, "frame")
		c.startOn(all(c.CopyBackup(c.beginBackup()), copies[0].Wipe, copies[1].Wipe))
		if restored, err := c.restore(true); err != nil || !restored.Uneven {
			c.Errorf("the restore gave %+v, %v", restored, err)
		}
	})
}

func TestNoBackupBeginsWhileAFilesDisksAreNotMounted(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, _ *Mount) {
		c.publish(a, "frame")
		copies := c.copiesOf(a, "frame")
		restart := Together(copies, (*Node).Kill)
		mountDisks := all(copies[0].BackUp(), copies[1].BackUp())
		all(copies[0].Wipe, copies[1].Wipe, restart)()
		for range 2 { // before and after healing has looked at them
			if _, err := c.BeginBackup(); err == nil {
				c.Fatal("a backup began without the file")
			}
		}
		all(mountDisks, Together(copies, (*Node).Kill))()
		c.AwaitHealth()
		c.expectRestored(c.CopyBackup(c.beginBackup()), "frame")
	})
}

func TestNoBackupBeginsOnOldDisksThatHaveYetToBeChecked(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, _ *Mount) {
		c.publish(a, "earlier")
		var goBack []func()
		for _, b := range c.Blocks {
			goBack = append(goBack, b.BackUp())
		}
		c.publish(a, "frame")
		checks := make(chan struct{})
		defer close(checks)
		defer c.Watch(func(a Answer) {
			if a.Method == "block.Merge" {
				<-checks
			}
		})()
		restart := Together(nodesOf(c.Blocks), (*Node).Kill)
		all(goBack...)()
		restart()
		if _, err := c.BeginBackup(); err == nil || !strings.Contains(err.Error(), "catching up") {
			c.Fatalf("the beginning gave %v", err)
		}
	})
}

func TestABackupLeavesOutAMetadataServerThatItWouldFill(t *testing.T) {
	shape := Usual()
	shape.MetaDiskBytes = 2 << 20
	scenario(t, shape, func(c *Cluster, a, _ *Mount) {
		c.publish(a, "frame")
		c.Metas[2].tight.Store(true)
		putBack := c.CopyBackup(c.beginBackup(), func() {
			time.Sleep(5 * time.Second)
			c.publishEverywhere(a, "later")
		})
		c.expectRestored(putBack, "frame")
	})
}

func TestARestoreOfStoppedServersChecksEvenThoseThatWereAdded(t *testing.T) {
	pixels := bytes.Repeat([]byte("pixels"), 1<<20)
	for _, flaw := range []string{"empty", "older", "cut short", "down"} {
		t.Run(flaw, func(t *testing.T) {
			shape := Usual()
			shape.DeviceBytes = 256 << 20
			scenario(t, shape, func(c *Cluster, a, _ *Mount) {
				older := map[*BlockServer]func(){}
				for _, b := range c.Blocks {
					older[b] = b.BackUp()
				}
				// One piece at a time, so that both disks have them in one order and a cut takes the same from each.
				plate, err := a.Open("plate", os.O_WRONLY|os.O_CREATE)
				c.Must(err)
				for at := 0; at < len(pixels); at += 1 << 20 {
					c.Must(plate.Write(pixels[at:at+1<<20], int64(at)))
					c.Must(plate.Sync())
				}
				c.Must(plate.Close())
				copies := c.copiesOf(a, "plate")
				var mend func()
				c.startOn(func() {
					mend = all(copies[0].BackUp(), copies[1].BackUp())
					for _, b := range copies {
						map[string]func(){"empty": b.Wipe, "older": older[b], "cut short": func() { b.Disk().Trim(6<<20, 250<<20) }, "down": func() {}}[flaw]()
					}
				})
				if flaw == "down" {
					defer Together(copies, (*Node).Kill)()
					if _, err := c.restoreTo("", false, Names(copies)...); err == nil || !strings.Contains(err.Error(), copies[1].Name) {
						c.Fatalf("with no loss accepted, the restore gave %v", err)
					}
					if restored, err := c.restoreTo("", true, Names(copies)...); err != nil || len(restored.Awaited) != len(copies) {
						c.Errorf("the restore gave %+v, %v", restored, err)
					}
					return
				}
				if _, err := c.restoreTo("", false, Names(copies)...); err == nil || !strings.Contains(err.Error(), copies[1].Name) {
					c.Fatalf("the restore gave %v", err)
				}
				c.startOn(mend)
				if restored, err := c.restoreTo("", false, Names(copies)...); err != nil || len(restored.Awaited) > 0 {
					c.Fatalf("with whole copies, the restore gave %+v, %v", restored, err)
				}
				c.AwaitHealth()
				c.remountAll()
				c.expectBytes(a, "plate", pixels)
			})
		})
	}
}

func TestARestoreOfStoppedServersExcusesOnlyWhatWasGivenUp(t *testing.T) {
	for _, rotten := range [][]string{{"lost"}, {"lost", "kept"}} {
		scenario(t, Usual(), func(c *Cluster, a, _ *Mount) {
			c.publish(a, "lost")
			c.publish(a, "kept")
			copies := c.copiesOf(a, "lost")
			c.changeOwner(a, "lost", func(owner *schema.Owner) { owner.Lost = true })
			c.startOn(func() {
				for _, b := range copies {
					for _, name := range rotten {
						b.Disk().Rot(patternOf(name))
					}
				}
			})
			restored, err := c.restoreTo("", false)
			if len(rotten) == 1 && (err != nil || len(restored.Awaited) > 0) || len(rotten) > 1 && (err == nil || !strings.Contains(err.Error(), copies[0].Name)) {
				c.Errorf("with %v rotten, the restore gave %+v, %v", rotten, restored, err)
			}
		})
	}
}

func TestARestoreReadsEveryPiece(t *testing.T) {
	const pieces = 8000 // which take several pages
	for _, to := range []host.Point{host.ToBackup, host.ToLatest} {
		scenario(t, Usual(), func(c *Cluster, a, _ *Mount) {
			file, err := a.Open("cache", os.O_WRONLY|os.O_CREATE)
			c.Must(err)
			piece := func(i int) []byte { return fmt.Appendf(nil, "this is piece %d.", i) }
			for i := range pieces {
				c.Must(file.Write(piece(i), int64(i)<<20))
			}
			c.Must(file.Close())
			putBack := func() {}
			if to == host.ToBackup {
				putBack = c.CopyBackup(c.beginBackup())
			}
			var mends []func()
			c.startOn(func() {
				putBack()
				for _, b := range c.Blocks {
					mends = append(mends, b.BackUp())
					b.Disk().Rot(piece(pieces - 102))
				}
			})
			if _, err := c.restoreTo(to, false); err == nil || !strings.Contains(err.Error(), "damaged") {
				c.Fatalf("a restore to the %s gave %v", to, err)
			}
			c.startOn(all(mends[1:]...))
			_, err = c.restoreTo(to, false)
			c.Must(err)
		})
	}
}

func TestARestoreRefusesWhileAddedServersHaveTheOnlyCopiesAndAreDown(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, _ *Mount) {
		c.publish(a, "frame")
		copies := c.copiesOf(a, "frame")
		c.startOn(c.CopyBackup(c.beginBackup()))
		defer Together(copies, (*Node).Kill)()
		if _, err := c.restoreTo(host.ToBackup, false, Names(copies)...); err == nil || !strings.Contains(err.Error(), copies[0].Name+" does not answer") {
			c.Errorf("the restore gave %v", err)
		}
	})
}

func TestABackupSaysOnceItHasLostTooManyDisks(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, _ *Mount) {
		c.publish(a, "frame")
		copies := c.copiesOf(a, "frame")
		c.beginBackup()
		for i, b := range copies {
			defer b.Kill()()
			if got := c.backupStatus(); got.MayLackFiles != (i == len(copies)-1) {
				c.Errorf("without %d copies, the status is %+v", i+1, got)
			}
		}
	})
}

func TestABackupRemembersTheCopiesThatItLackedAtItsBeginning(t *testing.T) {
	scenario(t, Usual(), func(c *Cluster, a, _ *Mount) {
		c.publish(a, "frame")
		copies := c.copiesOf(a, "frame")
		copies[0].Kill()
		time.Sleep(5 * time.Second)
		c.beginBackup()
		c.Must(c.setState(copies[0].Name, schema.Abandoned))
		time.Sleep(time.Minute)
		defer copies[1].Kill()()
		if got := c.backupStatus(); !got.MayLackFiles {
			c.Errorf("without the only copy that was pinned, the status is %+v", got)
		}
	})
}
