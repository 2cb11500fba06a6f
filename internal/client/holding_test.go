package client_test

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/client"
	"github.com/paddockfs/paddock/internal/lab/sim"
	"github.com/paddockfs/paddock/internal/meta/grant"
	"github.com/paddockfs/paddock/internal/net/route"
)

// heldDir has mount1 make a directory and a file in it.
func (b bench) heldDir(name string) paddock.Inode {
	b.Must(b.Mounts[0].Mkdir(name))
	b.Must(b.Mounts[0].WriteFile(name+"/f", []byte("first")))
	_, err := b.Mounts[0].Stat(name + "/f")
	b.Must(err)
	dir, err := b.client.Walk(b.Context(), root, paddock.Root, name)
	b.Must(err)
	return dir.Inode
}

// expectTrue compares what mount1 says of a directory and of names in it with what its server does.
func (b bench) expectTrue(dir paddock.Inode, names ...string) {
	b.Helper()
	router, _ := b.Admin()
	for _, name := range names {
		got, err := b.client.Lookup(b.Context(), root, dir, name)
		want, wantErr := route.Call(b.Context(), router, dir.Partition(), api.Lookup, &api.LookupRequest{Dir: dir, Name: name})
		if paddock.Errno(err) != paddock.Errno(wantErr) || err == nil && got != *want {
			b.Fatalf("the mount has %s as %+v, %v, and its server as %+v, %v", name, got, err, want, wantErr)
		}
	}
	got, err := b.client.GetAttr(b.Context(), dir)
	b.Must(err)
	want, err := route.Call(b.Context(), router, dir.Partition(), api.GetAttr, &api.InodeRequest{Inode: dir})
	if b.Must(err); got != *want {
		b.Fatalf("the mount has the directory as %+v, and its server as %+v", got, want)
	}
}

func TestAFileInANewDirectoryCostsOnlyItsChanges(t *testing.T) {
	run(t, func(b bench) {
		ctx, dir := b.Context(), b.heldDir("shot")
		time.Sleep(time.Second)
		look := func(name string, want syscall.Errno) {
			_, err := b.client.Walk(ctx, root, dir, name)
			b.expectErrno("a look-up of "+name, err, want)
		}
		counts := b.count(func() { // as a kernel asks
			for n := range 10 {
				part, final := fmt.Sprint(n, ".part"), fmt.Sprint(n)
				_, err := b.client.GetAttr(ctx, dir)
				b.Must(err)
				look(part, syscall.ENOENT)
				h, err := b.client.Create(ctx, root, dir, part, 0o644, os.O_WRONLY|os.O_EXCL)
				b.Must(err)
				_, err = b.client.GetAttr(ctx, h.Inode())
				b.Must(err)
				b.Must(h.WriteAt(ctx, noise(100), 0))
				b.Must(h.FlushFor(ctx, func() client.Closer { return client.Listens }))
				h.Release()
				look(part, 0)
				look(final, syscall.ENOENT)
				b.Must(b.client.Rename(ctx, root, api.RenameRequest{FromDir: dir, FromName: part, ToDir: dir, ToName: final}))
				look(final, 0)
				b.Must(b.client.Unlink(ctx, root, dir, final))
			}
		})
		maps.DeleteFunc(counts, func(method string, _ int) bool {
			return method == grant.Poll.Name || method == api.Hail.Name || method == "block.Write"
		})
		if want := map[string]int{"Make": 10, "Publish": 10, "Rename": 10, "Remove": 10}; !maps.Equal(counts, want) {
			t.Errorf("the calls were %v; want %v", counts, want)
		}
	})
}

func TestANewDirectoryIsAskedForWhenItsNameIsFirstLookedUp(t *testing.T) {
	run(t, func(b bench) {
		ctx := b.Context()
		var dir api.Attr
		for i, step := range []struct {
			holds int
			do    func() error
		}{
			{0, func() (err error) {
				dir, err = b.client.Make(ctx, root, api.MakeRequest{Dir: paddock.Root, Name: "shot", Mode: syscall.S_IFDIR | 0o755})
				return err
			}},
			{1, func() error { _, err := b.client.Walk(ctx, root, paddock.Root, "shot"); return err }},
			{0, func() error { return b.Mounts[1].WriteFile("shot/f", noise(1)) }},
			{0, func() error { _, err := b.client.Walk(ctx, root, dir.Inode, "f"); return err }},
		} {
			counts := b.count(func() {
				b.Must(step.do())
				time.Sleep(time.Second)
			})
			if counts[grant.Hold.Name] != step.holds {
				t.Errorf("step %d made the calls %v, and should ask for %d holdings", i, counts, step.holds)
			}
		}
	})
}

func TestAHeldDirectoryShowsAnotherMountsChange(t *testing.T) {
	changes := map[string]func(other *sim.Mount) error{
		"a create":     func(m *sim.Mount) error { return m.WriteFile("shot/g", noise(1)) },
		"an overwrite": func(m *sim.Mount) error { return m.WriteFile("shot/f", []byte("a second")) },
		"a chmod":      func(m *sim.Mount) error { return m.Chmod("shot/f", 0o600) },
		"a link":       func(m *sim.Mount) error { return m.Link("shot/f", "elsewhere") },
		"an unlink":    func(m *sim.Mount) error { return m.Unlink("shot/f") },
		"a mkdir":      func(m *sim.Mount) error { return m.Mkdir("shot/g") },
		"its chmod":    func(m *sim.Mount) error { return m.Chmod("shot", 0o700) },
	}
	for name, change := range changes {
		for _, fault := range []string{"no fault", "a restart", "a pause"} {
			t.Run(name+" after "+fault, func(t *testing.T) {
				run(t, func(b bench) {
					dir, resume := b.heldDir("shot"), func() {}
					if asked := b.count(func() { b.expectTrue(dir, "f", "g") }); asked[api.Lookup.Name] != 0 {
						t.Fatal("the directory is not held")
					}
					switch fault {
					case "a restart":
						b.Metas[0].Kill()()
					case "a pause":
						resume = b.Net.Isolate("mount1")
					}
					b.Must(change(b.Mounts[1]))
					resume()
					b.expectTrue(dir, "f", "g")
				})
			})
		}
	}
}

func TestADeadWritersDirectoryHoldsUpNoReaderAndNoOtherDirectory(t *testing.T) {
	run(t, func(b bench) {
		b.heldDir("shot")
		b.Must(b.Mounts[1].Mkdir("other"))
		b.Must(b.Mounts[1].WriteFile("other/f", noise(1)))
		b.client.Abandon()
		b.Metas[0].Kill()()
		_, err := b.Mounts[1].List("other")
		b.Must(err)
		began := time.Now()
		b.expectPublished("shot/f", []byte("first"))
		if b.Must(b.Mounts[1].Unlink("other/f")); time.Since(began) > time.Second {
			t.Errorf("that took %v of simulated time", time.Since(began))
		}
	})
}

// renameUnanswered has mount1 rename f to g in a directory that it holds, and returns once that has been committed. No reply reaches it before resume.
func (b bench) renameUnanswered(dir paddock.Inode) (resume func(), renamed chan error) {
	b.expectTrue(dir, "f", "g")
	resume, renamed = b.Net.Delay("meta1", "mount1", time.Second), make(chan error, 1)
	go func() {
		renamed <- b.client.Rename(b.Context(), root, api.RenameRequest{FromDir: dir, FromName: "f", ToDir: dir, ToName: "g"})
	}()
	time.Sleep(100 * time.Millisecond)
	_, err := b.Mounts[1].Stat("shot/g")
	b.Must(err)
	return resume, renamed
}

func TestAHeldDirectoryShowsNothingOlderThanAnotherMountHasSeen(t *testing.T) {
	run(t, func(b bench) {
		dir := b.heldDir("shot")
		resume, renamed := b.renameUnanswered(dir)
		resume()
		b.expectTrue(dir, "f", "g")
		b.Must(<-renamed)
	})
}

func TestAHeldDirectoryIsGivenUpAfterALostReply(t *testing.T) {
	run(t, func(b bench) {
		dir := b.heldDir("shot")
		resume, renamed := b.renameUnanswered(dir)
		resume()
		b.Net.Reset("meta1", "mount1")
		b.Must(<-renamed)
		b.expectTrue(dir, "f", "g")
	})
}

// Each round makes some changes at once, while replies are reordered and now and then lost.
func TestAHeldDirectoryFollowsItsOwnMountsChanges(t *testing.T) {
	run(t, func(b bench) {
		random, names, m := rand.New(rand.NewPCG(1, 2)), []string{"f", "g", "h"}, b.Mounts[0]
		defer b.Net.Delay("meta1", "mount1", 3*time.Millisecond)()
		held := 0
		for n := range 40 {
			top := fmt.Sprint(n)
			dir := b.heldDir(top)
			for range 8 {
				var changes sync.WaitGroup
				for range 1 + random.IntN(3) {
					one, other, size := top+"/"+names[random.IntN(3)], top+"/"+names[random.IntN(3)], 1+random.IntN(100)
					change := []func() error{
						func() error { return m.WriteFile(one, noise(size)) },
						func() error { return m.WriteFile(one, noise(size)) },
						func() error { return m.Rename(one, other, 0) },
						func() error { return m.Link(one, other) },
						func() error { return m.Chmod(one, uint32(0o600+size%64)) },
						func() error { return m.Unlink(one) },
					}[random.IntN(6)]
					changes.Go(func() { _ = change() }) // many are refused
				}
				if random.IntN(30) == 0 {
					time.Sleep(time.Duration(random.IntN(4000)) * time.Microsecond)
					b.Net.Reset("meta1", "mount1")
				}
				changes.Wait()
				time.Sleep(100 * time.Millisecond)
				if asked := b.count(func() { b.expectTrue(dir, names...) }); asked[api.Lookup.Name]+asked[api.GetAttr.Name] == 0 {
					held++
				}
			}
		}
		if held < 100 {
			t.Errorf("the directory was held after only %d rounds", held)
		}
	})
}

func TestADirectoryStaysHeldWhenAnIntentIsRemovedByACallOfItsOwn(t *testing.T) {
	run(t, func(b bench) {
		dir := b.heldDir("shot")
		h, err := b.client.Create(b.Context(), root, dir, "g", 0o644, os.O_WRONLY)
		b.Must(err)
		counts := b.count(func() {
			h.Release()
			time.Sleep(time.Second)
			b.expectTrue(dir, "g")
		})
		if counts[api.SetIntent.Name] != 1 || counts[api.Lookup.Name] != 0 {
			t.Errorf("the calls were %v", counts)
		}
	})
}

func TestAppendsThatFollowCloselyShareOneIntent(t *testing.T) {
	run(t, func(b bench) {
		ctx := context.Background()
		b.Must(b.Mounts[0].WriteFile("log", noise(1)))
		log, err := b.client.Lookup(ctx, root, paddock.Root, "log")
		b.Must(err)
		counts := b.count(func() {
			for range 10 {
				h, err := b.client.Open(ctx, root, log.Inode, os.O_WRONLY|os.O_APPEND)
				b.Must(err)
				b.Must(h.WriteAt(ctx, noise(10), 0))
				b.Must(h.FlushFor(ctx, func() client.Closer { return client.Listens }))
				h.Release()
			}
			time.Sleep(time.Second)
		})
		if counts[api.SetIntent.Name] != 2 {
			t.Errorf("the calls were %v; want one to store the intent and one to remove it", counts)
		}
	})
}

func TestAHeldDirectoryCanBeLentOnceItLiesStill(t *testing.T) {
	run(t, func(b bench) {
		b.client.OnRecall(func(paddock.Inode) bool { return true }, func(paddock.Inode, string) {})
		dir := b.heldDir("shot")
		isLentAfter := func(pause time.Duration, checks int) bool {
			time.Sleep(pause)
			for range checks {
				_, err := b.client.Stat(b.Context(), dir)
				b.Must(err)
			}
			time.Sleep(200 * time.Millisecond)
			answer, _ := b.client.StillDir(dir)
			return answer.AttrLasts > 0
		}
		if isLentAfter(0, 20) {
			t.Error("it was granted while it was new")
		}
		if isLentAfter(4*time.Second, 2) {
			t.Error("it was granted for the checks of one change")
		}
		if !isLentAfter(0, 8) || !b.client.Holds(dir) {
			t.Error("it was not granted beside its holding")
		}
		if b.Must(b.Mounts[0].WriteFile("shot/g", []byte("next"))); isLentAfter(0, 0) {
			t.Error("its own mount's change did not recall it")
		}
		b.expectTrue(dir, "f", "g")
	})
}
