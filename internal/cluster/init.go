package cluster

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/credential"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// The credentials that Init makes besides the servers'.
const (
	AuthorityName = "authority"
	AdminName     = "admin"
	MountName     = "mount"
)

// Init gives c a new identity, and writes it, an authority and the first
// credentials to its directory, which must be new or empty.
func Init(c *Config) error {
	if err := c.Validate(); err != nil {
		return err
	}
	if err := makeEmpty(c.Dir()); err != nil {
		return err
	}
	c.Version, c.Filesystem = configVersion, strings.ToLower(rand.Text()[:16])
	c.RootUID, c.RootGID = uint32(os.Geteuid()), uint32(os.Getegid())
	if err := os.Mkdir(filepath.Dir(c.CredentialPath(AuthorityName)), 0o700); err != nil {
		return err
	}
	authority, err := credential.NewAuthority(c.Filesystem)
	if err != nil {
		return err
	}
	text, err := authority.Encode()
	if err != nil {
		return err
	}
	if err := WriteFile(c.CredentialPath(AuthorityName), text, 0o600); err != nil {
		return err
	}
	holders := []wire.Peer{{Name: AdminName, Role: paddock.RoleAdmin}, {Name: MountName, Role: paddock.RoleMount}}
	for _, s := range c.Servers() {
		holders = append(holders, wire.Peer{Name: s.Name, Role: paddock.RoleServer})
	}
	for _, holder := range holders {
		text, err := authority.Issue(holder, credential.DefaultLifetime)
		if err != nil {
			return err
		}
		if err := WriteFile(c.CredentialPath(holder.Name), text, 0o600); err != nil {
			return err
		}
	}
	return c.Save() // last, so that a directory with a Config is whole
}

func makeEmpty(dir string) error {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if entry.Name() != "lost+found" {
			return fmt.Errorf("%s is in use (it holds %s); choose a new or empty directory", dir, entry.Name())
		}
	}
	return err
}
