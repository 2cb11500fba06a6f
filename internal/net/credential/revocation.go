package credential

import (
	"context"
	"crypto"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// Revocations do not live in the store, so that they work without a majority and before
// a peer can send Raft a single message. Nodes merge them by keeping the latest for each
// name, which gives the same result in any order, and they spread by Exchange.

// Revoke returns a revocation of every credential that was issued to name before a time.
func (a *Authority) Revoke(name string, before time.Time) (r Revocation, err error) {
	r = Revocation{Name: name, Before: before.UnixNano()}
	r.Signature, err = a.sign(r.statement())
	return r, err
}

func (a *Authority) sign(statement []byte) ([]byte, error) {
	sum := sha256.Sum256(statement)
	return a.key.Sign(rand.Reader, sum[:], crypto.SHA256)
}

func (n *Network) isSigned(statement, signature []byte) bool {
	return n.own.Load().authority.CheckSignature(x509.ECDSAWithSHA256, statement, signature) == nil
}

// Cutoff returns a time for Revoke that ends the holder's credential and all earlier ones, even if the clock has gone back.
func (h Holder) Cutoff(now time.Time) time.Time {
	if now.After(h.Issued) {
		return now
	}
	return h.Issued.Add(1)
}

func (r *Revocation) statement() []byte {
	return fmt.Appendf(nil, "paddock revokes %q before %d", r.Name, r.Before)
}

// Revocations returns all that the network knows.
func (n *Network) Revocations() *Revocations {
	n.mu.Lock()
	defer n.mu.Unlock()
	return &Revocations{n.digest, slices.Collect(maps.Values(n.revoked))}
}

// Learn takes up the revocations that are news, saves them, and hangs up on the peers that they name.
func (n *Network) Learn(list []Revocation) error {
	n.learning.Lock()
	defer n.learning.Unlock()
	news := slices.DeleteFunc(slices.Clone(list), func(r Revocation) bool { return !n.isNews(r) })
	if len(news) == 0 {
		return nil
	}
	for _, r := range news {
		if err := n.Verify(r); err != nil {
			return err
		}
	}
	n.record(news)
	n.hangUpOnLapsed()
	return n.save()
}

// Verify returns ErrDenied unless the authority has signed r.
func (n *Network) Verify(r Revocation) error {
	if !n.isSigned(r.statement(), r.Signature) {
		return fmt.Errorf("the revocation of %q is not the authority's: %w", r.Name, paddock.ErrDenied)
	}
	return nil
}

// Bar refuses the credentials that were issued to name before a time. It stands in for a revocation
// that is known to exist but cannot be read, so it has no signature, and is neither saved nor passed on.
func (n *Network) Bar(name string, before time.Time) {
	n.mu.Lock()
	n.barred[name] = before.UnixNano()
	n.mu.Unlock()
	n.hangUpOnLapsed()
}

// save is called with learning held.
func (n *Network) save() (err error) {
	if n.Save != nil {
		err = n.Save(n.Revocations())
	}
	n.unsaved = err != nil
	return err
}

// saveAgain repeats a save that failed, since those revocations will never be news again.
func (n *Network) saveAgain() error {
	n.learning.Lock()
	defer n.learning.Unlock()
	if !n.unsaved {
		return nil
	}
	return n.save()
}

func (n *Network) isNews(r Revocation) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return r.Before > n.revoked[r.Name].Before
}

func (n *Network) record(news []Revocation) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, r := range news {
		if known := n.revoked[r.Name]; r.Before > known.Before {
			n.digest += uint64(r.Before - known.Before)
			n.revoked[r.Name] = r
		}
	}
}

// Serve answers the methods of this package.
func (n *Network) Serve(server *wire.Server) {
	n.serveCompleteness(server)
	Exchange.Handle(server, func(_ context.Context, theirs *Revocations) (*Revocations, error) {
		err := n.Learn(theirs.List)
		if err == nil && len(theirs.List) > 0 {
			err = n.saveAgain() // they may be known only in memory
		}
		if err != nil {
			return nil, err
		}
		ours := n.Revocations()
		if ours.Digest == theirs.Digest {
			ours.List = nil
		}
		return ours, nil
	})
}

// Compare brings a server's revocations and the network's to be the same.
func (n *Network) Compare(ctx context.Context, server *wire.Client) error {
	theirs, err := Exchange.Call(ctx, server, &Revocations{Digest: n.Revocations().Digest})
	if err != nil {
		return err
	}
	// The only other failure is to save them, and they hold all the same.
	if err = n.Learn(theirs.List); !errors.Is(err, paddock.ErrDenied) {
		n.noteInformant(server.Addr())
	}
	if err != nil {
		return err
	}
	if ours := n.Revocations(); ours.Digest != theirs.Digest {
		_, err = Exchange.Call(ctx, server, ours)
	}
	return err
}
