package arena_test

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/lab/memdisk"
)

// restartIn gives a block server a failure domain.
func (f *farm) restartIn(name, domain string) {
	f.start(name, f.kill(name), func(c *block.Config) { c.Domain = domain })
	f.await("it has registered", func() bool { return f.server(name).Domain == domain })
}

// addAt starts a block server that has a host and a port, and no domain.
func (f *farm) addAt(name, addr string) {
	f.start(name, memdisk.New(diskBytes), func(c *block.Config) { c.Addr = addr })
	f.await("it has joined", func() bool { return f.server(name).Up })
}

func (f *farm) expectACopyOf(pieces []schema.Piece, addr string) {
	f.Helper()
	for _, piece := range pieces {
		if holders := f.whereIs(piece); len(holders) != 2 || !slices.Contains(holders, addr) {
			f.Fatalf("arena %d is on %v, which are in one failure domain", piece.Arena, holders)
		}
	}
}

func TestAServersDomainIsItsHost(t *testing.T) {
	inFarm(t, 0, 2, func(f *farm) {
		m := f.mount("mount1")
		f.addAt("block1", "big:1")
		f.addAt("block2", "big:2")
		if tenure, err := m.tryTake(); err == nil {
			f.Fatalf("one host was given two copies: %v", tenure.Addrs)
		}
		f.addAt("block3", "small:1")
		m.fill(10)
		f.expectACopyOf(f.pieces, "small:1")
		f.expect(f.setState("block3", schema.Draining), syscall.EINVAL)
	})
}

func TestADomainMayHaveItsServersName(t *testing.T) {
	inFarm(t, 0, 2, func(f *farm) {
		f.start("block1", memdisk.New(diskBytes), func(c *block.Config) { c.Addr, c.Domain = "big:1", "block1" })
		f.await("it has joined", func() bool { return f.server("block1").Up })
		if got := f.server("block1").Domain; got != "block1" {
			f.Errorf("it is in %q", got)
		}
	})
}

func TestCopiesShareAHostOnlyUntilThereIsAnother(t *testing.T) {
	inFarm(t, 0, 2, func(f *farm) {
		f.tooFewHosts = true
		f.restartMeta()
		f.addAt("block1", "big:1")
		f.addAt("block2", "big:2")
		if f.mount("mount1").fill(10); !f.status().HostsShared {
			f.Errorf("got %+v", f.status())
		}
		f.addAt("block3", "small:1")
		f.awaitHealth()
		if f.expectACopyOf(f.pieces, "small:1"); f.status().HostsShared {
			f.Errorf("got %+v", f.status())
		}
	})
}

func TestDomainsApplyToOldArenas(t *testing.T) {
	inFarm(t, 3, 2, func(f *farm) {
		m := f.mount("mount1")
		for range 4 {
			m.write(m.take("block3"), noise(1000))
		}
		f.restartIn("block1", "rack")
		f.restartIn("block2", "rack")
		f.awaitHealth()
		f.expectACopyOf(f.pieces, "block3")
	})
}

func TestAnArenaInOneDomainIsAtRiskAndIsNotLent(t *testing.T) {
	inFarm(t, 2, 2, func(f *farm) {
		m := f.mount("mount1")
		tenure := m.fill(1)[0]
		m.seal(tenure)
		f.awaitNoOwner(tenure.Arena)
		f.restartIn("block1", "rack")
		f.restartIn("block2", "rack")
		if time.Sleep(time.Minute); f.status().AtRiskArenas != 1 {
			f.Errorf("got %+v", f.status())
		}
		if tenure, err := m.tryTake(); err == nil {
			f.Errorf("one domain was given two copies: %v", tenure.Addrs)
		}
	})
}

func TestADrainThatWouldStopAllWritesIsRefused(t *testing.T) {
	inFarm(t, 3, 2, func(f *farm) {
		m := f.mount("mount1")
		m.fill(4)
		disk := f.kill("block3")
		time.Sleep(2 * grace)
		f.awaitHealth()
		f.expect(f.setState("block1", schema.Draining), syscall.EINVAL)
		f.expect(f.setState("block1", schema.Removing), syscall.EINVAL)
		m.fill(1)

		f.start("block3", disk)
		f.await("it is back", func() bool { return f.server("block3").Up })
		f.expect(f.setState("block1", schema.Draining), nil)
	})
}

func TestADeadServerMayBeRemovedWhileAnotherIsDown(t *testing.T) {
	inFarm(t, 3, 2, func(f *farm) {
		f.kill("block2")
		f.kill("block3")
		f.expect(f.setState("block3", schema.Removing), nil)
	})
}
