package credential

import (
	"context"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
)

func TestOneServersWordDoesNotOpenANetwork(t *testing.T) {
	a := must(NewAuthority("farm"))
	server := func(name string) *Network {
		return join(t, a, wire.Peer{Name: name, Role: paddock.RoleServer}, time.Hour)
	}
	thief, honest, block := server("meta1"), server("meta2"), server("block1")
	if err := honest.Learn([]Revocation{must(a.Revoke("meta1", time.Now()))}); err != nil {
		t.Fatal(err)
	}
	block.Wary = true
	compareWith := func(n *Network) {
		addr, _ := serve(t, n)
		for answers := 0; answers == 0; {
			_, answers = block.compareAll(t.Context(), []string{addr})
		}
	}
	compareWith(thief)
	compareWith(thief) // at another address
	if !block.isShut() {
		t.Fatal("a revoked server has opened the network")
	}
	if compareWith(honest); block.isShut() {
		t.Fatal("two servers have not")
	}
	addr, _ := serve(t, block)
	wantRefusal(t, greet(t, thief, addr), "revoked")
}

func TestNoWaitMakesOneServersWordEnough(t *testing.T) {
	t.Parallel()
	a := must(NewAuthority("farm"))
	thief := join(t, a, wire.Peer{Name: "meta1", Role: paddock.RoleServer}, time.Hour)
	block := join(t, a, wire.Peer{Name: "block1", Role: paddock.RoleServer}, time.Hour)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	rounds := 0
	block.Wary = true
	block.Discover = func(context.Context, *wire.Client) ([]string, error) {
		if rounds++; rounds == 2 {
			cancel()
		}
		return nil, nil // the thief names no other server
	}
	addr, _ := serve(t, thief)
	if block.Keep(ctx, []string{addr}, time.Millisecond); !block.isShut() {
		t.Fatal("one server has opened the network")
	}
}

func TestARevocationThatCouldNotBeSavedIsSavedLater(t *testing.T) {
	a := must(NewAuthority("farm"))
	n, saves := join(t, a, aServer, time.Hour), 0
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	n.Save = func(*Revocations) error {
		if saves++; saves == 1 {
			return syscall.ENOSPC
		}
		cancel()
		return nil
	}
	n.Learn([]Revocation{must(a.Revoke("stolen", time.Now()))})
	if n.Keep(ctx, nil, time.Millisecond); saves != 2 {
		t.Fatalf("it was tried %d times", saves)
	}
}

func TestACredentialIsRevokedThoughTheClockHasGoneBack(t *testing.T) {
	a := must(NewAuthority("farm"))
	server, mount := join(t, a, aServer, time.Hour), join(t, a, aMount, time.Hour)
	cutoff := mount.Credential().Cutoff(time.Now().Add(-time.Hour))
	if err := server.Learn([]Revocation{must(a.Revoke(aMount.Name, cutoff))}); err != nil {
		t.Fatal(err)
	}
	addr, _ := serve(t, server)
	wantRefusal(t, greet(t, mount, addr), "revoked")
}

func TestARenewalCountsAsLaterThoughTheClockHasGoneBack(t *testing.T) {
	t.Parallel()
	first := Holder{Peer: aMount, Issued: time.Now().Add(time.Hour)}
	path := filepath.Join(t.TempDir(), "credential.pem")
	if err := os.WriteFile(path, must(must(NewAuthority("farm")).Renew(first, time.Hour)), 0o600); err != nil {
		t.Fatal(err)
	}
	if renewed := must(Load(path)); !renewed.Issued.After(first.Issued) {
		t.Errorf("a revocation that is dated %v would spare the credential of %v", renewed.Issued, first.Issued)
	}
}

func TestARevocationIsNotConfirmedUntilItIsSaved(t *testing.T) {
	a := must(NewAuthority("farm"))
	server, saves := join(t, a, aServer, time.Hour), 0
	server.Save = func(*Revocations) error {
		if saves++; saves <= 2 {
			return syscall.ENOSPC
		}
		return nil
	}
	addr, _ := serve(t, server)
	client := wire.NewClient(join(t, a, aServer, time.Hour), addr)
	defer client.Close()
	news := &Revocations{List: []Revocation{must(a.Revoke("stolen", time.Now()))}}
	for try := 1; try <= 3; try++ {
		if _, err := Exchange.Call(t.Context(), client, news); (err == nil) != (try == 3) {
			t.Errorf("try %d gave %v", try, err)
		}
	}
}
