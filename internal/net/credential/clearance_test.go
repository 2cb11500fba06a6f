package credential

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
)

func TestOnlyTheWholeListThatWasSignedForThisStartClearsAServer(t *testing.T) {
	authority, _ := NewAuthority("farm")
	forger, _ := NewAuthority("farm")
	text, _ := authority.Issue(wire.Peer{Name: "meta1", Role: paddock.RoleServer}, time.Hour)
	path := filepath.Join(t.TempDir(), "meta1.pem")
	os.WriteFile(path, text, 0o600)
	n, err := NewNetwork(path)
	if err != nil {
		t.Fatal(err)
	}
	n.Completion = &RunRegister{}
	revocation, _ := authority.Revoke("stolen", time.Now())
	signed := func(by *Authority, challenge string) *signedList {
		list := &signedList{List: []Revocation{revocation}}
		list.Signature, _ = by.sign(list.statement(challenge))
		return list
	}
	for name, list := range map[string]*signedList{
		"forged":    signed(forger, n.clearance.challenge),
		"replayed":  signed(authority, newClearance().challenge),
		"shortened": {Signature: signed(authority, n.clearance.challenge).Signature},
	} {
		if err := n.takeList(list); !errors.Is(err, paddock.ErrDenied) || n.CheckCleared(Exchange.ID) == nil {
			t.Errorf("a %s list gave %v", name, err)
		}
	}
	if err := errors.Join(n.takeList(signed(authority, n.clearance.challenge)), n.CheckCleared(Exchange.ID), n.CheckComplete()); err != nil || n.isNews(revocation) {
		t.Errorf("the true list gave %v", err)
	}
}
