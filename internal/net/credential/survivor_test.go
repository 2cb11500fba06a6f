package credential

import (
	"crypto"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
)

func TestOnlyTheAuthorityCanMakeOneServersWordEnough(t *testing.T) {
	a, other := must(NewAuthority("farm")), must(NewAuthority("farm"))
	server := func(name string) (*Network, string) {
		n := join(t, a, wire.Peer{Name: name, Role: paddock.RoleServer}, time.Hour)
		n.Wary = name == "block1"
		addr, _ := serve(t, n)
		return n, addr
	}
	block, blockAddr := server("block1")
	_, survivorAddr := server("meta1")
	_, namesakeAddr := server("meta1")
	opensFor := func(addr string) bool {
		for answers := 0; answers == 0; {
			_, answers = block.compareAll(t.Context(), []string{addr})
		}
		return !block.isShut()
	}
	admin := join(t, a, wire.Peer{Name: "admin", Role: paddock.RoleAdmin}, time.Hour)
	own := admin.Credential().pair
	for what, impostor := range map[string]*Authority{
		"another authority":                           other,
		"the authority's certificate without its key": {a.certificate, other.key},
		"an administrator":                            {own.Leaf, own.PrivateKey.(crypto.Signer)},
	} {
		admin.NameSurvivor(t.Context(), impostor, blockAddr, "meta1", survivorAddr)
		if opensFor(survivorAddr) {
			t.Fatalf("%s has opened the network", what)
		}
	}
	if err := admin.NameSurvivor(t.Context(), a, blockAddr, "meta1", survivorAddr); err != nil {
		t.Fatal(err)
	}
	if opensFor(namesakeAddr) {
		t.Fatal("a server of that name at another address has opened the network")
	}
	if !opensFor(survivorAddr) {
		t.Fatal("the survivor has not")
	}
}
