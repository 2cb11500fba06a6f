package simnet_test

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/lab/simnet"
)

// A pair is a connection from node a to node b.
type pair struct {
	*testing.T
	net      *simnet.Net
	a, b     *simnet.Node
	atA, atB net.Conn
}

func withPair(t *testing.T, test func(pair)) {
	synctest.Test(t, func(t *testing.T) {
		p := pair{T: t, net: simnet.New()}
		p.a, p.b = p.net.Node("a", paddock.RoleMount), p.net.Node("b", paddock.RoleServer)
		listener, err := p.b.Listen("b")
		if err != nil {
			t.Fatal(err)
		}
		if p.atA, err = p.a.Dial(t.Context(), "b"); err != nil {
			t.Fatal(err)
		}
		if p.atB, err = listener.Accept(); err != nil {
			t.Fatal(err)
		}
		test(p)
	})
}

var silence = os.ErrDeadlineExceeded

func (p pair) reads(c net.Conn, want string, wantErr error) {
	p.Helper()
	c.SetReadDeadline(time.Now().Add(time.Minute))
	buffer := make([]byte, 100)
	n, err := c.Read(buffer)
	if string(buffer[:n]) != want || !errors.Is(err, wantErr) {
		p.Fatalf("read %q, %v; want %q, %v", buffer[:n], err, want, wantErr)
	}
}

func (p pair) dials(wantErr error) {
	p.Helper()
	ctx, cancel := context.WithTimeout(p.Context(), time.Minute)
	defer cancel()
	if _, err := p.a.Dial(ctx, "b"); !errors.Is(err, wantErr) {
		p.Fatalf("dial: %v, want %v", err, wantErr)
	}
}

func TestListenerLearnsWhoCalls(t *testing.T) {
	withPair(t, func(p pair) {
		if peer, _ := p.b.Identify(p.Context(), p.atB); peer.Name != "a" || peer.Role != paddock.RoleMount {
			p.Fatalf("peer is %+v", peer)
		}
	})
}

func TestCutStopsOneDirectionUntilMended(t *testing.T) {
	withPair(t, func(p pair) {
		mend := p.net.Cut("a", "b")
		io.WriteString(p.atA, "there")
		io.WriteString(p.atB, "back")
		p.reads(p.atB, "", silence)
		p.reads(p.atA, "back", nil)
		p.dials(context.DeadlineExceeded)
		mend()
		p.reads(p.atB, "there", nil)
	})
}

func TestStalledBytesOutliveTheirSender(t *testing.T) {
	withPair(t, func(p pair) {
		release := p.net.Stall("a", "b")
		io.WriteString(p.atA, "late")
		p.dials(nil)
		p.a.Kill()
		io.WriteString(p.atA, "from the grave")
		p.reads(p.atB, "", silence)
		release()
		p.reads(p.atB, "late", nil)
		p.reads(p.atB, "", io.EOF)
	})
}

func TestKilledNodeRefusesButVanishedOneIsSilent(t *testing.T) {
	withPair(t, func(p pair) {
		p.b.Kill()
		p.reads(p.atA, "", io.EOF)
		p.dials(syscall.ECONNREFUSED)
	})
	withPair(t, func(p pair) {
		p.b.Vanish()
		p.reads(p.atA, "", silence)
		p.dials(context.DeadlineExceeded)
		p.net.Node("b", paddock.RoleServer)
		p.reads(p.atA, "", io.EOF)
	})
}

func TestPausedNodeSendsWhenItWakes(t *testing.T) {
	withPair(t, func(p pair) {
		resume := p.b.Pause()
		io.WriteString(p.atB, "yawn")
		p.reads(p.atA, "", silence)
		p.dials(nil)
		resume()
		p.reads(p.atA, "yawn", nil)
	})
}

func TestResetLosesWhatIsOnItsWay(t *testing.T) {
	withPair(t, func(p pair) {
		io.WriteString(p.atA, "lost")
		p.net.Reset("b", simnet.Everyone)
		p.reads(p.atB, "", syscall.ECONNRESET)
	})
}

func TestDelayKeepsOrder(t *testing.T) {
	withPair(t, func(p pair) {
		start := time.Now()
		end := p.net.Delay("a", "b", time.Second)
		io.WriteString(p.atA, "slow")
		end()
		io.WriteString(p.atA, "quick")
		p.reads(p.atB, "slow", nil)
		if took := time.Since(start); took < time.Second/2 || took > time.Second {
			p.Fatalf("took %v", took)
		}
		p.reads(p.atB, "quick", nil)
	})
}
