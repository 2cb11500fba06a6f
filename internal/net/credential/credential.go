// Package credential says who a node is, and proves it on every connection.
//
// Each filesystem has its own certificate authority. A credential is one PEM file
// with a certificate from that authority, its key, and the authority's certificate.
// The certificate's subject carries everything that is decided from it:
//
//	O  = the filesystem's id
//	CN = the holder's name
//	OU = the role, and then "read-only" and "squash-root" if they apply
//
// Host names play no part. A peer is trusted for its role, wherever it is.
package credential

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/big"
	"os"
	"slices"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
)

const (
	readOnlyUnit   = "read-only"
	squashRootUnit = "squash-root"
	// A serial number is the time of issue, in nanoseconds, and then this many random bits.
	randomSerialBits = 64
)

var roles = map[string]paddock.Role{"mount": paddock.RoleMount, "server": paddock.RoleServer, "admin": paddock.RoleAdmin}

// ParseRole returns the role that is called name.
func ParseRole(name string) (paddock.Role, error) {
	if role, ok := roles[name]; ok {
		return role, nil
	}
	return 0, fmt.Errorf("%q is not a role; use mount, server or admin", name)
}

// RoleName is the inverse of ParseRole.
func RoleName(role paddock.Role) string {
	for name, r := range roles {
		if r == role {
			return name
		}
	}
	return ""
}

// A Holder is what a certificate says of its owner.
type Holder struct {
	wire.Peer
	Issued, Expires time.Time
}

// A Credential is what one node shows to the others.
type Credential struct {
	Holder
	Filesystem string

	pair      tls.Certificate
	authority *x509.Certificate
}

// Load reads the credential in a file.
func Load(path string) (*Credential, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	c, err := Parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s is not a Paddock credential: %w", path, err)
	}
	return c, nil
}

// Parse decodes what Authority.Issue returned.
func Parse(text []byte) (*Credential, error) {
	pair, err := tls.X509KeyPair(text, text)
	if err != nil {
		return nil, err
	}
	if len(pair.Certificate) != 2 {
		return nil, errors.New("it must hold the holder's certificate and then the authority's")
	}
	authority, err := x509.ParseCertificate(pair.Certificate[1])
	if err != nil {
		return nil, err
	}
	pair.Certificate = pair.Certificate[:1] // every peer has the authority's already
	peer, err := holderOf(pair.Leaf)
	if err != nil {
		return nil, err
	}
	return &Credential{peer, filesystemOf(authority), pair, authority}, nil
}

func holderOf(certificate *x509.Certificate) (Holder, error) {
	units := certificate.Subject.OrganizationalUnit
	peer := wire.Peer{
		Name:       certificate.Subject.CommonName,
		ReadOnly:   slices.Contains(units, readOnlyUnit),
		SquashRoot: slices.Contains(units, squashRootUnit),
	}
	for _, unit := range units {
		if role, ok := roles[unit]; ok {
			peer.Role = role
			issued := new(big.Int).Rsh(certificate.SerialNumber, randomSerialBits).Int64()
			return Holder{peer, time.Unix(0, issued), certificate.NotAfter}, nil
		}
	}
	return Holder{}, errors.New("its certificate names no role")
}

func filesystemOf(certificate *x509.Certificate) string {
	if len(certificate.Subject.Organization) == 0 {
		return "(none)"
	}
	return certificate.Subject.Organization[0]
}

// vouchFor returns the holder of a certificate, if it comes from c's authority and is in date.
func (c *Credential) vouchFor(certificate *x509.Certificate) (Holder, error) {
	if other := filesystemOf(certificate); other != c.Filesystem {
		return Holder{}, fmt.Errorf("it belongs to filesystem %q, not to %q", other, c.Filesystem)
	}
	roots := x509.NewCertPool()
	roots.AddCert(c.authority)
	if _, err := certificate.Verify(x509.VerifyOptions{Roots: roots, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}}); err != nil {
		return Holder{}, err
	}
	return holderOf(certificate)
}
