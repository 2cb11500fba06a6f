package credential

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// A roundabout is a network on which every connection passes one server.
type roundabout struct {
	*Network
	via string
}

func (r roundabout) Dial(ctx context.Context, addr string) (net.Conn, error) {
	return r.DialVia(ctx, r.via, addr)
}

// A junction is a server, and another that is connected to it.
type junction struct {
	*Authority
	target, middle *Network
	addr, via      string
	callers        <-chan wire.Peer
}

func newJunction(t *testing.T) *junction {
	t.Parallel()
	j := &junction{Authority: must(NewAuthority("farm"))}
	j.target, j.middle = join(t, j.Authority, aServer, time.Hour), join(t, j.Authority, wire.Peer{Name: "meta2", Role: paddock.RoleServer}, time.Hour)
	j.addr, j.callers = serve(t, j.target)
	j.via, _ = serve(t, j.middle)
	between := must(j.middle.Dial(t.Context(), j.addr))
	t.Cleanup(func() { between.Close() })
	return j
}

func (j *junction) greet(t *testing.T, from *Network, addr string) error {
	client := wire.NewClient(roundabout{from, j.via}, addr)
	defer client.Close()
	_, err := hello.Call(t.Context(), client, &wire.Empty{})
	return err
}

func TestADetourShowsTheCallersOwnCredential(t *testing.T) {
	j := newJunction(t)
	for _, label := range []string{"", detourPrefix + "/mnt"} {
		want := wire.Peer{Name: "review", Label: label, Role: paddock.RoleMount, ReadOnly: true, SquashRoot: true}
		mount := join(t, j.Authority, want, time.Hour)
		mount.Label = label
		if err := j.greet(t, mount, j.addr); err != nil {
			t.Fatal(err)
		}
		if got := <-j.callers; got != want {
			t.Errorf("got %+v", got)
		}
	}
}

func TestADetourEndsWhenEitherServerHearsOfARevocation(t *testing.T) {
	j := newJunction(t)
	for name, server := range map[string]*Network{"render1": j.target, "render2": j.middle} {
		mount := join(t, j.Authority, wire.Peer{Name: name, Role: paddock.RoleMount}, time.Hour)
		open := must(mount.DialVia(t.Context(), j.via, j.addr))
		defer open.Close()
		server.Learn([]Revocation{must(j.Revoke(name, time.Now()))})
		awaitHangUp(t, open)
		if j.greet(t, mount, j.addr) == nil {
			t.Errorf("%s was revoked, and got through", name)
		}
	}
}

func TestOnlyAServerIsPassedOnToAStrangeAddress(t *testing.T) {
	j := newJunction(t)
	strange, _ := serve(t, join(t, j.Authority, wire.Peer{Name: "block1", Role: paddock.RoleServer}, time.Hour))
	if j.greet(t, join(t, j.Authority, aMount, time.Hour), strange) == nil {
		t.Error("a mount was passed on")
	}
	if err := j.greet(t, j.target, strange); err != nil {
		t.Error(err)
	}
}

func TestAnOrderedRouteIsNotGoneRound(t *testing.T) {
	j := newJunction(t)
	mount := join(t, j.Authority, aMount, time.Hour)
	mount.ConnectTo = map[string]string{j.addr: "127.0.0.1:1"}
	if j.greet(t, mount, j.addr) == nil {
		t.Error("the call did not go through the proxy")
	}
}
