package wire

import (
	"context"

	"github.com/paddockfs/paddock"
)

// TCP acknowledges each packet with one of its own, unless data is soon going the other way. So two servers that
// send each other a stream of notices halve their packets by sharing one connection, where each would dial the other.

// A Back is the way back over an accepted connection.
type Back link

type backKey struct{}

// BackOf returns the connection of the notice whose handler was given ctx. It is nil if this node dialled that.
func BackOf(ctx context.Context) *Back {
	back, _ := ctx.Value(backKey{}).(*Back)
	return back
}

// NotifyBack is Notify for a caller whose pool hears notices. Nothing watches the connection from this end, so the sender must know that it works.
func (m Method[Request, Reply]) NotifyBack(back *Back, request *Request) bool {
	return back.ctx.Err() == nil && (*link)(back).post(header{kind: kindNotice, method: m.ID}, any(request).(Message))
}

// Hear has the server handle the notices that come back over the pool's connections.
func (p *Pool) Hear(s *Server) { p.hearer.Store(s) }

// hear needs no proof of the sender's role, since a network connects only to servers.
func (c *Client) hear(l *link, h header, body payload) {
	if c.hearer == nil {
		return
	}
	if s := c.hearer.Load(); s != nil {
		s.run(l.ctx, Peer{Name: c.addr, Role: paddock.RoleServer}, s.method(h.method), body)
	}
}
