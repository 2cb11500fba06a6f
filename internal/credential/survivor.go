package credential

import (
	"context"
	"io"
	"strings"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/wire"
)

// After a salvage the filesystem may have one metadata server, so a wary network would wait for a second for good.
// That server's own word cannot end the wait, since it may be revoked. An administrator's is the second that is needed:
// the command names the survivor in its handshake, which is all that a shut network takes. The name lasts until two servers answer.
const survivorPrefix = "survivor1:"

// NameSurvivor tells the server at addr that the word of one metadata server will do.
func (n *Network) NameSurvivor(ctx context.Context, addr, name string) error {
	tcp, err := n.dialTCP(ctx, addr)
	if err != nil {
		return err
	}
	c, err := n.greet(ctx, tcp, addr, []string{survivorPrefix + name})
	if err != nil {
		return err
	}
	defer c.Close()
	// The server has yet to read the end of the handshake, which a reset could destroy. It hangs up once it has.
	defer context.AfterFunc(ctx, func() { c.Close() })()
	_, err = io.Copy(io.Discard, c)
	return err
}

// noteSurvivor must follow the handshake, since only its end shows that the caller has the credential's key.
func (n *Network) noteSurvivor(caller wire.Peer) (wasNamed bool) {
	name, wasNamed := strings.CutPrefix(caller.Label, survivorPrefix)
	if wasNamed = wasNamed && n.Wary && caller.Role == paddock.RoleAdmin; wasNamed {
		n.SetSurvivor(name)
	}
	return wasNamed
}

// SetSurvivor takes the name of the only metadata server, or "" if there are more, and saves it.
func (n *Network) SetSurvivor(name string) {
	n.learning.Lock()
	defer n.learning.Unlock()
	n.mu.Lock()
	isNews := n.survivor != name
	n.survivor = name
	n.mu.Unlock()
	if isNews && n.SaveSurvivor != nil {
		if err := n.SaveSurvivor(name); err != nil {
			n.Log.Warn("could not note which metadata servers are left", "error", err)
		}
	}
}

// weighAnswers follows a round of Keep. It opens the network if the survivor has said what is revoked, and no other server has answered.
func (n *Network) weighAnswers(answers int) {
	if answers > 1 {
		n.SetSurvivor("")
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.survivor != "" && n.informants[n.survivor] {
		n.inform()
	}
}
