package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/cluster"
	"github.com/paddockfs/paddock/internal/net/credential"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// reachTimeout is how long a tool looks for a metadata server before it gives up.
const reachTimeout = 3 * time.Second

const systemConfig = "/etc/paddock/" + cluster.ConfigName

// A target is the filesystem that a command is about, as its flags name it.
type target struct {
	dir, config, credential string
	callsServers            bool
}

// addPlaceFlags is for commands that call no server.
func (t *target) addPlaceFlags(command *cobra.Command) {
	command.Flags().StringVar(&t.dir, "dir", "", "the cluster's `DIR`ectory (default $PADDOCK_DIR)")
	command.Flags().StringVar(&t.config, "config", "", "the cluster's description, if its `FILE` is not DIR/"+cluster.ConfigName)
	command.MarkFlagDirname("dir")
	command.MarkFlagFilename("config", "json")
}

func (t *target) addFlags(command *cobra.Command) {
	t.callsServers = true
	t.addPlaceFlags(command)
	command.Flag("dir").Usage = "the cluster's `DIR`ectory (default $PADDOCK_DIR, or else " + filepath.Dir(systemConfig) + ")"
	command.Flags().StringVar(&t.credential, "credential", "", "the `FILE` to prove oneself with, if it is not the usual one in DIR/credentials")
	command.MarkFlagFilename("credential", "pem")
}

// path returns where the cluster's description is, or is to be.
func (t *target) path() (string, error) {
	dir := cmp.Or(t.dir, os.Getenv("PADDOCK_DIR"))
	switch {
	case t.dir != "" && t.config != "":
		return "", usagef("give --dir or --config, not both")
	case t.config != "":
		return filepath.Abs(t.config)
	case dir != "":
		return filepath.Abs(filepath.Join(dir, cluster.ConfigName))
	}
	if _, err := os.Stat(systemConfig); err == nil && t.callsServers {
		return systemConfig, nil
	}
	return "", usagef("say which filesystem, with --dir DIR or --config FILE")
}

func (t *target) load() (*cluster.Config, error) {
	path, err := t.path()
	if err != nil {
		return nil, err
	}
	return cluster.Load(path)
}

// network returns a network that shows the credential in the flags, or else the named one.
func (t *target) network(config *cluster.Config, name string) (*credential.Network, error) {
	path := cmp.Or(t.credential, config.CredentialPath(name))
	network, err := credential.NewNetwork(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("there is no credential at %s; copy it there, or name one with --credential", path)
	}
	if err != nil {
		return nil, err
	}
	if own := network.Credential(); own.Filesystem != config.Filesystem {
		return nil, fmt.Errorf("%s is for filesystem %q, but %s describes %q; use files that were made together", path, own.Filesystem, config.Path, config.Filesystem)
	}
	if name == cluster.MountName {
		return network, nil // a render node that has just started may not know the date, so the servers judge
	}
	return network, t.checkExpiry(config, name, network)
}

func (t *target) checkExpiry(config *cluster.Config, name string, network *credential.Network) error {
	if expires := network.Credential().Expires; time.Now().After(expires) {
		return fmt.Errorf("%s expired on %s; replace it with \"paddock credential renew\"", cmp.Or(t.credential, config.CredentialPath(name)), expires.Format(time.DateOnly))
	}
	return nil
}

// A console is an administrator's connection to a filesystem.
type console struct {
	config  *cluster.Config
	network *credential.Network
	pool    *wire.Pool
	router  *route.Router
	// replacing is held while damaged notes of revocations are replaced.
	replacing sync.Mutex
}

// open returns a console that has yet to call anybody. The caller closes it.
func (t *target) open() (*console, error) {
	config, err := t.load()
	if err != nil {
		return nil, err
	}
	network, err := t.network(config, cluster.AdminName)
	if err != nil {
		return nil, err
	}
	if own := network.Credential(); own.Role == paddock.RoleMount {
		return nil, fmt.Errorf("the credential of %q is a mount's; this command needs an administrator's", own.Name)
	}
	return newConsole(config, network), nil
}

func newConsole(config *cluster.Config, network *credential.Network) *console {
	pool := wire.NewPool(network)
	return &console{config: config, network: network, pool: pool, router: route.New(pool, config.MetaAddrs())}
}

// connect is open, but returns only once some metadata server has answered.
func (t *target) connect(ctx context.Context) (*console, error) {
	c, err := t.open()
	if err != nil {
		return nil, err
	}
	view, err := c.reach(ctx)
	if err != nil {
		c.close()
		return nil, err
	}
	c.router.Learn(view)
	c.spreadNotedRevocations(ctx)
	return c, nil
}

func (c *console) close() { c.pool.Close() }

// reach gives the authority's list to servers that all wait for it, if it can.
func (c *console) reach(ctx context.Context) (*route.Map, error) {
	view, err := reach(ctx, c.config, c.pool)
	if errors.Is(err, credential.ErrIncomplete) {
		c.spreadNotedRevocations(ctx)
		return reach(ctx, c.config, c.pool)
	}
	return view, err
}

// reach asks every metadata server for its map, and returns the first to come.
func reach(ctx context.Context, config *cluster.Config, pool *wire.Pool) (*route.Map, error) {
	ctx, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	views, failures := make(chan *route.Map, len(config.Meta)), make(chan error, len(config.Meta))
	for _, server := range config.Meta {
		go func() {
			if view, err := route.GetMap.Call(ctx, pool.To(server.Addr), &wire.Empty{}); err != nil {
				failures <- fmt.Errorf("%s at %s: %w", server.Name, server.Addr, err)
			} else {
				views <- view
			}
		}()
	}
	var worst error
	for range config.Meta {
		select {
		case view := <-views:
			return view, nil
		case err := <-failures:
			if worst == nil || refusal(err) || errors.Is(err, credential.ErrIncomplete) {
				worst = err
			}
		}
	}
	if errors.Is(worst, credential.ErrIncomplete) {
		return nil, worst
	}
	if refusal(worst) {
		return nil, fmt.Errorf("%w; check that %s and the credential are the ones for these servers", worst, config.Path)
	}
	return nil, fmt.Errorf("no metadata server can be reached (%w); start them, or check the addresses in %s", worst, config.Path)
}

// refusal reports whether a server was reached and will not talk to us, so that waiting would not help.
func refusal(err error) bool {
	return errors.Is(err, paddock.ErrDenied) || errors.Is(err, paddock.ErrVersion)
}
