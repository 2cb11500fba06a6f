package credential

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/binary"
	"encoding/pem"
	"fmt"
	"math/big"
	"time"

	"github.com/paddockfs/paddock/internal/net/wire"
)

const (
	// DefaultLifetime is how long a credential lasts unless its issuer says otherwise.
	DefaultLifetime   = 2 * 365 * 24 * time.Hour
	authorityLifetime = 50 * 365 * 24 * time.Hour
	// ClockAllowance is how far certificates are dated back, so that a host with a slow clock accepts a new one.
	ClockAllowance = 24 * time.Hour
)

// An Authority issues and revokes one filesystem's credentials. No server needs it.
type Authority struct {
	certificate *x509.Certificate
	key         crypto.Signer
}

// NewAuthority makes the authority of a new filesystem.
func NewAuthority(filesystem string) (*Authority, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject:               pkix.Name{Organization: []string{filesystem}, CommonName: "Paddock authority"},
		NotBefore:             time.Now().Add(-ClockAllowance),
		NotAfter:              time.Now().Add(authorityLifetime),
		KeyUsage:              x509.KeyUsageCertSign | x509.KeyUsageCRLSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, err
	}
	certificate, err := x509.ParseCertificate(der)
	return &Authority{certificate, key}, err
}

// LoadAuthority reads what Authority.Encode returned from a file.
func LoadAuthority(path string) (*Authority, error) {
	pair, err := tls.LoadX509KeyPair(path, path)
	if err != nil {
		return nil, err
	}
	if !pair.Leaf.IsCA {
		return nil, fmt.Errorf("%s is not an authority", path)
	}
	return &Authority{pair.Leaf, pair.PrivateKey.(crypto.Signer)}, nil
}

// Encode returns the authority's certificate and its secret key.
func (a *Authority) Encode() ([]byte, error) { return encode(a.key, a.certificate.Raw) }

// Issue returns the text of a new credential for holder.
func (a *Authority) Issue(holder wire.Peer, lifetime time.Duration) ([]byte, error) {
	return a.Renew(Holder{Peer: holder}, lifetime)
}

// Renew returns the text of a credential that follows the holder's. Revocations go by
// the order of issue, so it counts as the later one even if the clock has gone back.
func (a *Authority) Renew(holder Holder, lifetime time.Duration) ([]byte, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	units := []string{RoleName(holder.Role)}
	if holder.ReadOnly {
		units = append(units, readOnlyUnit)
	}
	if holder.SquashRoot {
		units = append(units, squashRootUnit)
	}
	serial := binary.BigEndian.AppendUint64(nil, uint64(holder.Cutoff(time.Now()).UnixNano()))
	serial = append(serial, make([]byte, randomSerialBits/8)...)
	rand.Read(serial[8:])
	der, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{
		SerialNumber: new(big.Int).SetBytes(serial),
		Subject:      pkix.Name{Organization: a.certificate.Subject.Organization, OrganizationalUnit: units, CommonName: holder.Name},
		NotBefore:    time.Now().Add(-ClockAllowance),
		NotAfter:     time.Now().Add(lifetime),
		KeyUsage:     x509.KeyUsageDigitalSignature,
		ExtKeyUsage:  []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth},
	}, a.certificate, key.Public(), a.key)
	if err != nil {
		return nil, err
	}
	return encode(key, der, a.certificate.Raw)
}

func encode(key crypto.Signer, certificates ...[]byte) (text []byte, err error) {
	for _, der := range certificates {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})...)
	}
	der, err := x509.MarshalPKCS8PrivateKey(key)
	return append(text, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der})...), err
}
