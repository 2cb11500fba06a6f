// Package cluster describes a filesystem's servers, and starts and stops a whole
// cluster on one machine.
//
// A cluster's directory holds:
//
//	cluster.json          the Config
//	credentials/NAME.pem  the authority, and a credential for each server, for mounts and for administrators
//	joined/NAME           how far a metadata server has got
//	data/NAME/            all that a server changes while it runs
//
// and, if the cluster was started by "paddock up":
//
//	mnt/NAME/   logs/NAME.log   run/NAME.pid
package cluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"time"
)

const (
	// ConfigName is the name of the Config in a cluster's directory.
	ConfigName = "cluster.json"
	// configVersion rises when an older program could no longer read the file.
	configVersion = 1

	maxPartitions = 1024
	minLease      = time.Second
)

// A Config describes one filesystem. Every node has a copy, and none changes it.
type Config struct {
	Version int `json:"version"`
	// Filesystem is a random id, which is also on every disk and in every credential.
	Filesystem string `json:"filesystem"`
	Partitions int    `json:"partitions"`
	// Replicas is how many metadata servers hold each partition, and Copies how many block servers each arena.
	Replicas int      `json:"replicas"`
	Copies   int      `json:"copies"`
	Lease    Duration `json:"lease"`
	Meta     []Server `json:"meta_servers"`
	Block    []Server `json:"block_servers"`
	// ReplicasGrow says that nobody asked for a number of replicas, so that it rises as metadata servers are added.
	ReplicasGrow bool `json:"replicas_grow"`
	// Sets, if there are any, are the fixed sets of metadata servers that the partitions were first put on.
	Sets [][]string `json:"sets,omitempty"`
	// RootUID and RootGID are the first owners of the top directory: those of whoever made the filesystem.
	RootUID uint32 `json:"root_uid"`
	RootGID uint32 `json:"root_gid"`
	// Nodes are the processes that "paddock up" runs. A cluster on many machines has none.
	Nodes []Node `json:"nodes,omitempty"`

	// Path is where the file is. It is absolute.
	Path string `json:"-"`
}

// A Server is a metadata or block server.
type Server struct {
	Name string `json:"name"`
	// Addr is where others reach it.
	Addr string `json:"addr"`
	// Metrics is where Prometheus does.
	Metrics string `json:"metrics,omitempty"`
	// Domain is the server's failure domain, such as its rack. By default it is the host in Addr.
	Domain string `json:"domain,omitempty"`
}

// A Duration is written as "10s".
type Duration struct{ time.Duration }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	d.Duration, err = time.ParseDuration(string(text))
	return err
}

// Load reads the Config in a file.
func Load(path string) (*Config, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s: %w; name a directory that \"paddock up\" or \"paddock init\" made", path, fs.ErrNotExist)
	}
	if err != nil {
		return nil, err
	}
	c := &Config{Path: path}
	if err := c.decode(text); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return c, nil
}

func (c *Config) decode(text []byte) error {
	if err := json.Unmarshal(text, c); err != nil {
		return err
	}
	if c.Version != configVersion {
		return fmt.Errorf("it has version %d and this program reads version %d; use the paddock that wrote it", c.Version, configVersion)
	}
	// An older description may not say. It is then taken to have asked for its number only if that is less than the default was.
	var said struct {
		ReplicasGrow *bool `json:"replicas_grow"`
	}
	if json.Unmarshal(text, &said); said.ReplicasGrow == nil {
		c.ReplicasGrow = c.Replicas >= min(len(c.Meta), 5)
	}
	return c.Validate()
}

// Save replaces the file.
func (c *Config) Save() error {
	text, err := json.MarshalIndent(c, "", "  ")
	if err != nil {
		return err
	}
	return WriteFile(c.Path, append(text, '\n'), 0o644)
}

// Validate says what, if anything, makes the description impossible.
func (c *Config) Validate() error {
	switch {
	case len(c.Meta) == 0 || len(c.Block) == 0:
		return errors.New("a filesystem needs at least one metadata server and one block server")
	case c.Partitions < 1 || c.Partitions > maxPartitions:
		return fmt.Errorf("partitions must be from 1 to %d", maxPartitions)
	case c.Replicas < 1 || c.Replicas > len(c.Meta):
		return fmt.Errorf("replicas must be from 1 to %d, the number of metadata servers", len(c.Meta))
	case c.Copies < 1 || c.Copies > len(c.Block):
		return fmt.Errorf("copies must be from 1 to %d, the number of block servers", len(c.Block))
	case c.Lease.Duration < minLease:
		return fmt.Errorf("the lease must be at least %v", minLease)
	}
	taken := map[string]bool{AuthorityName: true, AdminName: true, MountName: true}
	for _, s := range c.Servers() {
		if err := s.Validate(); err != nil {
			return err
		}
		for _, unique := range []string{s.Name, s.Addr} {
			if taken[unique] {
				return fmt.Errorf("%s is taken; give each server a name and an address of its own", unique)
			}
			taken[unique] = true
		}
	}
	return c.validateSets()
}

func (c *Config) validateSets() error {
	if len(c.Sets) > c.Partitions || len(c.Sets) > 0 && c.ReplicasGrow {
		return fmt.Errorf("%d fixed sets need at least as many partitions, and a number of replicas that does not grow", len(c.Sets))
	}
	free := map[string]bool{}
	for _, s := range c.Meta {
		free[s.Name] = true
	}
	for _, set := range c.Sets {
		if len(set) != c.Replicas {
			return fmt.Errorf("the set %q must have %d servers, one for each replica", set, c.Replicas)
		}
		for _, name := range set {
			if !free[name] {
				return fmt.Errorf("the set %q has %q, which is no metadata server or is in a set already", set, name)
			}
			free[name] = false
		}
	}
	return nil
}

// Validate checks the name and the address.
func (s Server) Validate() error {
	host, port, err := net.SplitHostPort(s.Addr)
	if number, _ := strconv.Atoi(port); err != nil || host == "" || number < 1 || number > 65535 {
		return fmt.Errorf("the address of %s must be HOST:PORT, not %q", s.Name, s.Addr)
	}
	return CheckName(s.Name)
}

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)

// CheckName refuses a name that could not also be a file's.
func CheckName(name string) error {
	if len(name) > 64 || !namePattern.MatchString(name) {
		return fmt.Errorf("%q cannot be a name; use up to 64 letters, digits, dots and dashes", name)
	}
	return nil
}

// Dir returns the cluster's directory.
func (c *Config) Dir() string { return filepath.Dir(c.Path) }

func (c *Config) path(parts ...string) string { return filepath.Join(c.Dir(), filepath.Join(parts...)) }

// CredentialPath returns where the named credential is kept.
func (c *Config) CredentialPath(name string) string { return c.path("credentials", name+".pem") }

// RevocationPath returns where the latest revocation of a name is noted.
func (c *Config) RevocationPath(name string) string { return c.path("credentials", name+".revoked") }

// IssuePath returns where the date of a name's latest credential is noted.
func (c *Config) IssuePath(name string) string { return c.path("credentials", "."+name+".issued") }

// HeardRevocationsPath is beside HighWaterPath, and for the same reason.
func (c *Config) HeardRevocationsPath(name string) string {
	return c.HighWaterPath(name) + ".revocations"
}

// DataPath returns where the named server keeps its data, unless it is told otherwise.
func (c *Config) DataPath(name string) string { return c.path("data", name) }

// Servers returns the metadata servers and then the block servers.
func (c *Config) Servers() []Server { return slices.Concat(c.Meta, c.Block) }

// MetaAddrs returns the address of each metadata server.
func (c *Config) MetaAddrs() (addrs []string) {
	for _, s := range c.Meta {
		addrs = append(addrs, s.Addr)
	}
	return addrs
}

// WriteFile replaces a file in one step, durably.
func WriteFile(path string, content []byte, mode fs.FileMode) error {
	file, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path))
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(content)
	if err := errors.Join(err, file.Chmod(mode), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	return syncDir(filepath.Dir(path))
}

func syncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	defer dir.Close()
	return dir.Sync()
}
