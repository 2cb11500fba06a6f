package sim

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"path"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client/trash"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/meta/check"
	"github.com/paddockfs/paddock/internal/meta/reclaim"
)

// describeTree returns what a restore must bring back of each path.
func (c *Cluster) describeTree(m *Mount, files []string) map[string]api.Attr {
	c.Helper()
	attrs := map[string]api.Attr{}
	for _, name := range files {
		for ; name != "."; name = path.Dir(name) {
			attr, err := trashOn{m}.attr(name)
			c.Must(err)
			attr.Ctime, attr.Writer = 0, 0
			attr.Serial = 0 // no program sees it
			attrs[name] = attr
		}
	}
	return attrs
}

func TestATreeComesBackWholeThoughEachStepMeetsAFault(t *testing.T) {
	for name, fault := range map[string]func(*Cluster, *Mount){
		"a leader is killed": func(c *Cluster, _ *Mount) {
			defer c.Leader(paddock.Control).Kill()()
			time.Sleep(2 * time.Second)
		},
		"the power is cut":    func(c *Cluster, _ *Mount) { Together(c.Nodes(), (*Node).CutPower)() },
		"the mount is killed": func(_ *Cluster, m *Mount) { m.Kill()() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
				// interrupt leaves the step done, undone or half done.
				interrupt := func(after time.Duration, step func() error) {
					done := inBackground(step)
					time.Sleep(after)
					fault(c, a)
					<-done
					c.AwaitMounts()
					c.AwaitHealth()
				}
				restore := func(m *Mount) error {
					_, err := trash.Restore(c.ctx, trashOn{m}, "/show", trash.Options{})
					return err
				}
				c.Must(a.Mkdir("show"))
				files := c.publishEverywhere(a, "show/shot")
				interrupt(15*time.Millisecond, func() error { return trashOn{a}.set("show", time.Hour, false) })
				c.setTrash(b, "show", time.Hour)

				before := c.describeTree(b, files)
				interrupt(60*time.Millisecond, func() error { return a.RemoveAll(".") })
				c.Must(b.RemoveAll("."))
				c.repack()
				c.CheckOffline()
				c.remountAll()
				c.Must(restore(a))
				if after := c.describeTree(b, files); !maps.Equal(before, after) {
					c.Fatalf("got %+v, want %+v", after, before)
				}

				c.Must(b.RemoveAll("."))
				interrupt(50*time.Millisecond, func() error { return restore(a) })
				if err := restore(b); !errors.Is(err, trash.ErrNotInTrash) {
					c.Must(err)
				}
				if c.expect(b, files...); len(c.trashed(b)) > 0 {
					c.Fatalf("%q are left", c.trashed(b))
				}
				c.CheckOffline()
			})
		})
	}
}

func TestTheTrashExpiresUnderAnotherLeaderAndNoSooner(t *testing.T) {
	t.Parallel()
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		const keep = 40 * time.Second
		c.setTrash(a, ".", keep)
		files, began := c.publishEverywhere(a, "shot"), time.Now()
		c.Must(a.WriteFile(files[0], []byte("newer")))
		c.Must(a.Rename(files[1], files[2], 0))
		for _, name := range []string{files[0], files[2]} {
			result, err := trash.Restore(c.ctx, trashOn{b}, "/"+name, trash.Options{})
			if c.Must(err); result.Left["/"+name] != trash.ErrNameTaken {
				c.Fatalf("over a newer file: %+v", result)
			}
			_, err = trash.Restore(c.ctx, trashOn{b}, "/"+name, trash.Options{As: "old"})
			c.Must(err)
			c.expectBytes(a, path.Dir(name)+"/old", contentOf(name))
		}
		c.Must(a.RemoveAll("."))
		entries, stored := len(c.trashed(b)), c.LiveBytes()
		c.Leader(paddock.Control).Kill()()
		time.Sleep(time.Until(began.Add(keep * 3 / 4)))
		sum, err := reclaim.SumTrash(c.ctx, c.router, c.Shape.Partitions)
		if c.Must(err); int(sum.Entries) != entries || 2*sum.Bytes != stored || c.LiveBytes() != stored {
			c.Fatalf("of %d entries in %d bytes, the trash has %+v", entries, stored, sum)
		}
		c.Await("it has expired", time.Minute, func() bool { return c.LiveBytes() == 0 && len(c.trashed(b)) == 0 })
		c.CheckOffline()
	})
}

func TestTheTrashKeepsItsTimeOnFullBlockServers(t *testing.T) {
	t.Parallel()
	shape := Usual()
	shape.Block, shape.DeviceBytes, shape.LogLevel = 2, 160<<20, slog.LevelError
	scenario(t, shape, func(c *Cluster, a, b *Mount) {
		c.setTrash(a, ".", time.Hour)
		dirs, content := c.dirsInEachPartition(a, "shot"), bytes.Repeat([]byte("frame"), 200_000)
		var deleted []string
		for {
			name := fmt.Sprint(dirs[len(deleted)%len(dirs)], "/", len(deleted))
			if err := a.WriteFile(name, content); errors.Is(err, syscall.ENOSPC) {
				break
			} else if c.Must(err); len(deleted)*len(content) > int(shape.DeviceBytes) {
				c.Fatal("the disks took more than they hold")
			}
			c.Must(a.Unlink(name))
			deleted = append(deleted, name)
		}
		time.Sleep(time.Minute)
		sum, err := reclaim.SumTrash(c.ctx, c.router, c.Shape.Partitions)
		if c.Must(err); int(sum.Entries) != len(deleted) || int(sum.Bytes) != len(deleted)*len(content) {
			c.Fatalf("of %d files, the trash has %+v", len(deleted), sum)
		}
		_, err = trash.Restore(c.ctx, trashOn{b}, "/"+deleted[0], trash.Options{})
		c.Must(err)
		c.expectBytes(a, deleted[0], content)
	})
}

func TestTheTrashKeepsItsTimeOnAFullMetadataServer(t *testing.T) {
	t.Parallel()
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		c.setTrash(a, ".", time.Hour)
		files := c.publishEverywhere(a, "shot")
		defer c.Metas[0].Fill()()
		time.Sleep(5 * time.Second)
		if err := a.WriteFile("more", nil); !errors.Is(err, syscall.ENOSPC) {
			c.Errorf("a create gave %v", err)
		}
		c.Must(a.RemoveAll("."))
		time.Sleep(time.Minute)
		c.expectOutOfTrash(b, files...)
	})
}

func TestTheTrashWeighsAFileWhoseOtherNameWentLater(t *testing.T) {
	t.Parallel()
	scenario(t, Usual(), func(c *Cluster, a, _ *Mount) {
		dirs, content := c.dirsInEachPartition(a, "shot"), []byte("frame")
		for _, dir := range dirs {
			c.setTrash(a, dir, time.Hour)
			c.Must(a.WriteFile("scratch", content))
			c.Must(a.Link("scratch", dir+"/frame"))
			c.Must(a.Unlink(dir + "/frame"))
			c.Must(a.Unlink("scratch"))
		}
		c.Await("the trash has their weight", time.Minute, func() bool {
			sum, err := reclaim.SumTrash(c.ctx, c.router, c.Shape.Partitions)
			return err == nil && int(sum.Bytes) == len(dirs)*len(content)
		})
	})
}

func TestFsckKeepsAFileWhoseTrashEntryOrLinkIsLost(t *testing.T) {
	t.Parallel()
	scenario(t, Usual(), func(c *Cluster, a, _ *Mount) {
		c.setTrash(a, ".", time.Hour)
		inodes := map[string]paddock.Inode{}
		for _, name := range []string{"no entry", "no link", "condemned"} {
			c.publish(a, name)
			inodes[name] = c.inodeOf(a, name)
			c.Must(a.Unlink(name))
		}
		c.Tamper(paddock.Control, func(tx kv.Tx) {
			for _, row := range tx.Scan(schema.TrashOf(paddock.Root, "no entry"), 1) {
				tx.Delete(row.Key)
			}
			if record := schema.Get[schema.Inode](tx, schema.InodeKey(inodes["no link"])); record != nil {
				record.Trash = nil
				schema.Put(tx, schema.InodeKey(inodes["no link"]), record)
			}
			schema.Put(tx, schema.UnlinkedKey(inodes["condemned"]), &schema.Unlinked{Time: 1})
		})
		c.CheckOffline(check.DanglingEntry, check.Unreachable, check.StrayLink, check.WronglyCondemned)
		c.remountAll()
		for _, name := range []string{"no entry", "no link"} {
			c.expectBytes(a, fmt.Sprint("lost+found/#", inodes[name]), contentOf(name))
		}
		_, err := trash.Restore(c.ctx, trashOn{a}, "/", trash.Options{})
		c.Must(err)
		c.expect(a, "condemned")
		found := fmt.Sprint("lost+found/#", inodes["no link"])
		if c.Must(a.Unlink(found)); !slices.Contains(c.trashed(a), found) {
			c.Error("lost+found has no trash")
		}
	})
}

func TestFsckMendsTheRecordsOfUnkeptDeletes(t *testing.T) {
	t.Parallel()
	scenario(t, Usual(), func(c *Cluster, a, _ *Mount) {
		c.publishEverywhere(a, "shot")
		c.Must(a.RemoveAll("."))
		c.CheckOffline()
		last := paddock.Partition(c.Shape.Partitions - 1)
		c.Tamper(paddock.Control, func(tx kv.Tx) { tx.Put(schema.UnkeptKey(paddock.Root), []byte("garbage")) })
		c.Tamper(last, func(tx kv.Tx) { tx.Max(schema.UnkeptKey(paddock.MakeInode(last, 1<<30)), 1) })
		c.CheckOffline(check.BadRecord, check.MissingInode)
	})
}

func TestFsckTakesANamedDirectoryOutOfTheTrash(t *testing.T) {
	t.Parallel()
	scenario(t, Usual(), func(c *Cluster, a, _ *Mount) {
		c.setTrash(a, ".", time.Hour)
		c.Must(a.Mkdir("shot"))
		entry := &schema.Entry{Inode: c.inodeOf(a, "shot"), Type: syscall.S_IFDIR}
		c.Must(a.Rmdir("shot"))
		c.Tamper(paddock.Control, func(tx kv.Tx) {
			schema.Put(tx, schema.EntryKey(paddock.Root, "earlier"), entry)
			tx.Add(schema.SubdirectoriesKey(paddock.Root), 1)
		})
		c.CheckOffline(check.MissingLink, check.StrayLink)
		if c.remountAll(); len(c.trashed(a)) > 0 {
			c.Errorf("the trash has %q", c.trashed(a))
		}
	})
}

func TestSettingAPolicyWaitsForNoMove(t *testing.T) {
	t.Parallel()
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		for _, dir := range []string{"show", "other"} {
			c.Must(a.Mkdir(dir))
		}
		c.setTrash(a, "show", time.Hour)
		var stop atomic.Bool
		var tasks errgroup.Group
		for task := range 8 {
			here, there := fmt.Sprint(task), fmt.Sprint("show/", task)
			c.Must(b.Mkdir(here))
			tasks.Go(func() (err error) {
				for ; err == nil && !stop.Load(); here, there = there, here {
					err = b.Rename(here, there, 0)
				}
				return err
			})
		}
		trashOn{a}.set("other", time.Hour, false)
		time.Sleep(time.Second)
		for range 10 {
			if err := (trashOn{a}).set("other", time.Hour, true); err != nil {
				c.Error(err)
			}
		}
		stop.Store(true)
		c.Must(tasks.Wait())
	})
}

func TestOnePartitionsRenewalKeepsTheTrashOfAll(t *testing.T) {
	t.Parallel()
	scenario(t, Usual(), func(c *Cluster, a, _ *Mount) {
		const keep = 2 * time.Minute
		c.setTrash(a, ".", keep)
		files, last := c.publishEverywhere(a, "shot"), paddock.Partition(c.Shape.Partitions-1)
		c.Must(a.RemoveAll("."))
		time.Sleep(keep * 3 / 4)
		c.Tamper(last, func(tx kv.Tx) { schema.TrashRenewedAt.Set(tx, last, schema.Undated) })
		time.Sleep(keep / 2)
		c.expectOutOfTrash(a, files[1:]...)
		c.Await("the rest has expired", keep, func() bool { return len(c.trashed(a)) == 0 })
	})
}

func (c *Cluster) purge(m *Mount, at string) (trash.Purged, error) {
	return trash.Purge(c.ctx, trashOn{m}, at, false, func(uint64) {})
}

func TestAPurgeFreesAllOnFullDisks(t *testing.T) {
	t.Parallel()
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		c.setTrash(a, ".", time.Hour)
		c.publishEverywhere(a, "shot")
		c.Must(a.RemoveAll("."))
		entries, stored := len(c.trashed(b)), c.LiveBytes()
		for _, m := range c.Metas {
			defer m.Fill()()
		}
		for _, server := range c.Blocks {
			defer server.Fill()()
		}
		time.Sleep(5 * time.Second)
		purged, err := c.purge(b, "/")
		if c.Must(err); int(purged.Entries) != entries || 2*purged.Bytes != stored || len(purged.Left) > 0 {
			c.Errorf("of %d entries in %d bytes: %+v", entries, stored, purged)
		}
		c.Await("the room is back", time.Minute, func() bool { return c.LiveBytes() == 0 })
	})
}

func TestARestoreBesideAPurgeIsWholeOrSaysThatItIsNot(t *testing.T) {
	t.Parallel()
	scenario(t, Usual(), func(c *Cluster, a, b *Mount) {
		c.setTrash(a, ".", time.Hour)
		for turn := range 12 {
			show := fmt.Sprint("show", turn)
			c.Must(a.Mkdir(show))
			files := c.publishEverywhere(a, show+"/shot")
			c.Must(a.RemoveAll(show))
			entries := len(c.trashed(a))
			var purged trash.Purged
			done := inBackground(func() (err error) {
				time.Sleep(time.Duration(turn*turn) * time.Millisecond)
				purged, err = c.purge(b, "/"+show)
				return err
			})
			restored, err := trash.Restore(c.ctx, trashOn{a}, "/"+show, trash.Options{})
			c.Must(<-done)
			if err == nil && len(restored.Left) == 0 {
				c.expect(a, files...)
			}
			if left := len(c.trashed(a)); restored.Restored+int(purged.Entries)+left != entries {
				c.Errorf("of %d entries, %d are left after %+v and %+v", entries, left, restored, purged)
			}
			_, err = c.purge(b, "/")
			c.Must(err)
		}
		c.CheckOffline()
	})
}

func TestARestoreOfAnOlderFormatsDeletesDoubtsWhatChangedAtThatTime(t *testing.T) {
	t.Parallel()
	scenario(t, Usual(), func(c *Cluster, a, _ *Mount) {
		for _, how := range []string{"left off", "turned on", "turned on before the upgrade", "deleted since"} {
			c.Must(a.Mkdir(how))
			c.Must(a.Mkdir(how + "/scratch"))
			c.publish(a, how+"/scratch/cache")
			c.publish(a, how+"/scratch/log")
			c.publish(a, how+"/plate")
			c.setTrash(a, how+"/scratch", 0)
			c.setTrash(a, how, time.Hour)
			show, scratch := c.inodeOf(a, how), c.inodeOf(a, how+"/scratch")
			c.Must(a.Unlink(how + "/plate"))
			isOld := how != "deleted since"
			if isOld {
				c.Must(a.Unlink(how + "/scratch/cache"))
				c.Tamper(scratch.Partition(), func(tx kv.Tx) { tx.Delete(schema.UnkeptKey(scratch)) })
				c.Tamper(show.Partition(), func(tx kv.Tx) {
					for _, row := range schema.Scan[schema.TrashEntry](tx, schema.TrashEntries.Of(show), 1) {
						row.Record.RecordsUnkept = false
						schema.Put(tx, row.Key, row.Record)
					}
				})
			}
			switch how {
			case "turned on":
				c.setTrash(a, how+"/scratch", time.Hour)
			case "turned on before the upgrade":
				c.Tamper(scratch.Partition(), func(tx kv.Tx) {
					record := schema.Get[schema.Inode](tx, schema.InodeKey(scratch))
					record.Trash = &schema.TrashState{Keep: time.Hour}
					schema.Put(tx, schema.InodeKey(scratch), record)
				})
			}
			result, err := trash.Restore(c.ctx, trashOn{a}, "/"+how, trash.Options{})
			if c.Must(err); slices.Contains(result.Unknown, "/"+how+"/scratch") != isOld || !isOld && len(result.Unknown) > 0 || len(result.Left) > 0 {
				c.Errorf("%s: %+v", how, result)
			}
		}
	})
}
