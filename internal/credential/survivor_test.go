package credential

import (
	"slices"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/wire"
)

// keepUntil repeats the round of Keep until all the servers answer in one.
func keepUntil(t *testing.T, n *Network, servers ...string) {
	for answers := 0; answers < len(servers); {
		_, answers = n.compareAll(t.Context(), servers)
		n.weighAnswers(answers)
	}
}

func TestOnlyAnAdministratorMakesOneServersWordEnough(t *testing.T) {
	a := must(NewAuthority("farm"))
	network := func(name string, role paddock.Role) *Network {
		return join(t, a, wire.Peer{Name: name, Role: role}, time.Hour)
	}
	survivor, block, admin := network("meta1", paddock.RoleServer), network("block1", paddock.RoleServer), network("admin", paddock.RoleAdmin)
	saved := make(chan string, 10)
	block.Wary, block.SaveSurvivor = true, func(name string) error {
		saved <- name
		return nil
	}
	blockAddr, _ := serve(t, block)
	survivorAddr, _ := serve(t, survivor)
	name := func(by *Network, name string) {
		for before := len(saved); len(saved) == before; {
			by.NameSurvivor(t.Context(), blockAddr, name)
			if by != admin {
				return
			}
		}
	}
	name(survivor, "meta1")
	name(network("render1", paddock.RoleMount), "meta1")
	if keepUntil(t, block, survivorAddr); !block.isShut() {
		t.Fatal("a server or a mount has opened the network")
	}
	name(admin, "meta2")
	if keepUntil(t, block, survivorAddr); !block.isShut() {
		t.Fatal("another server than the one that was named has opened the network")
	}
	name(admin, "meta1")
	if keepUntil(t, block, survivorAddr); block.isShut() {
		t.Fatal("the survivor has not opened the network")
	}
	secondAddr, _ := serve(t, network("meta2", paddock.RoleServer))
	keepUntil(t, block, survivorAddr, secondAddr)
	close(saved)
	var names []string
	for name := range saved {
		names = append(names, name)
	}
	if !slices.Equal(names, []string{"meta2", "meta1", ""}) {
		t.Fatalf("%q were saved", names)
	}
}
