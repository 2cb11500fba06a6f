package credential

import (
	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:65536
//msgp:vartuple Revocation Revocations

// Exchange tells a server of revocations, and learns those that it knows unless its
// digest is the caller's. Revocations are signed, so anybody may pass them on.
var Exchange = wire.Method[Revocations, Revocations]{ID: 1000, Name: "credential.Exchange", Roles: paddock.AnyRole}

// A Revocation ends every credential that was issued to Name before a time, in
// nanoseconds on the authority's clock. So nobody need keep a list of what was issued.
type Revocation struct {
	Name      string
	Before    int64
	Signature []byte
}

// Revocations are some of what a node knows, and a digest of all that it does.
type Revocations struct {
	Digest uint64
	List   []Revocation
}
