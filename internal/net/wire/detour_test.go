package wire_test

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/lab/simnet"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// A detourer makes a detour by calling from the node that it should pass.
type detourer struct {
	*simnet.Node
	vias    map[string]*simnet.Node
	refused atomic.Bool // the direct route
	tried   atomic.Int64
}

func (d *detourer) Dial(ctx context.Context, addr string) (net.Conn, error) {
	if d.refused.Load() {
		return nil, errors.New("refused")
	}
	return d.Node.Dial(ctx, addr)
}

func (d *detourer) DialVia(ctx context.Context, via, addr string) (net.Conn, error) {
	d.tried.Add(1)
	return d.vias[via].Dial(ctx, addr)
}

func (d *detourer) PassOn(context.Context, net.Conn) bool { return false }

// withDetours returns a client that may go by way of left and right, and a call that says whence it came.
func (r *rig) withDetours(t *testing.T) (_ *detourer, route func() string) {
	d := &detourer{Node: r.net.Node("mount2", paddock.RoleMount), vias: map[string]*simnet.Node{
		"left": r.net.Node("left", paddock.RoleMount), "right": r.net.Node("right", paddock.RoleMount)}}
	pool := wire.NewPool(d)
	t.Cleanup(pool.Close)
	pool.AllowDetours(func(string) []string { return []string{"left", "right"} })
	other.Handle(r.server, func(ctx context.Context, _ *blob) (*blob, error) { return &blob{[]byte(wire.PeerOf(ctx).Name)}, nil })
	return d, func() string {
		for deadline := time.Now().Add(6 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
			if reply, err := other.Call(t.Context(), pool.To("server"), &blob{}); err == nil {
				if isDetour := string(reply.bytes) != "mount2"; pool.To("server").IsOnDetour() != isDetour {
					t.Errorf("a call came from %s, and IsOnDetour says otherwise", reply.bytes)
				}
				return string(reply.bytes)
			}
		}
		return "nowhere"
	}
}

func TestCallsGoRoundABadRouteForAsLongAsItLasts(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		d, route := r.withDetours(t)
		want := func(when, from string) {
			t.Helper()
			if got := route(); got != from {
				t.Errorf("%s, a call came from %s", when, got)
			}
		}
		if want("at first", "mount2"); d.tried.Load() > 0 {
			t.Error("a detour was sought beside a good route")
		}
		mendDirect, mendLeft := r.net.Cut("mount2", "server"), r.net.Cut("left", "server")
		want("with the direct route and one detour cut", "right")
		mendLeft()
		r.net.Cut("right", "server")
		want("once that detour was cut", "left")
		mendDirect()
		time.Sleep(15 * time.Second)
		want("after the repair", "mount2")
	})
}

func TestCallsGoRoundARouteThatRefuses(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		d, route := r.withDetours(t)
		r.net.Cut("left", "server")
		d.refused.Store(true)
		if got := route(); got != "right" {
			t.Errorf("a call came from %s", got)
		}
	})
}

func TestAServerThatNobodyReachesCostsFewDetours(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		d, route := r.withDetours(t)
		r.net.Isolate("server")
		d.refused.Store(true)
		if got := route(); got != "nowhere" || d.tried.Load() > 4 {
			t.Errorf("a call came from %s, after %d detours", got, d.tried.Load())
		}
	})
}
