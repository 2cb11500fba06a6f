package credential

import (
	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:limit arrays:65536
//msgp:vartuple Revocation Revocations Completeness signedList
//msgp:replace Footing with:uint8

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

var (
	// AskCompleteness asks a server how its list of revocations stands. See complete.go.
	AskCompleteness = wire.Method[wire.Empty, Completeness]{ID: 1001, Name: "credential.AskCompleteness", Roles: paddock.RoleServer | paddock.RoleAdmin}
	giveList        = wire.Method[signedList, wire.Empty]{ID: 1002, Name: "credential.GiveList", Roles: paddock.RoleAdmin}
)

// A Completeness says whether a server has every revocation up to its start.
type Completeness struct {
	// Known is false while a metadata server has yet to judge its disk, or stands by on an old one.
	Known, Complete bool
	// Incarnation rises with each restore. A server that was left out of one cannot complete the lists of those that took part.
	Incarnation uint64
	// The rest is explained in clearance.go. Signed means that the authority, or the machine's operator, has spoken to this process.
	Footing         Footing
	Cleared, Signed bool
	Challenge       string
}

// A signedList has every revocation that the authority has noted.
type signedList struct {
	List      []Revocation
	Signature []byte
}
