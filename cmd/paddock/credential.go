package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/cluster"
	"github.com/paddockfs/paddock/internal/net/credential"
	"github.com/paddockfs/paddock/internal/net/wire"
)

func newCredentialCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "credential",
		Short: "Issue, renew, revoke and list credentials",
		Long: `A credential is the file DIR/credentials/NAME.pem. These commands need the authority, which is
kept beside them. None of them needs any node to be restarted.`,
	}
	command.AddCommand(newIssueCommand(), newRenewCommand(), newRevokeCommand(), newListCredentialsCommand())
	return command
}

func newIssueCommand() *cobra.Command {
	var (
		target   target
		holder   wire.Peer
		role     string
		lifetime time.Duration
	)
	command := &cobra.Command{
		Use:   "issue --dir DIR NAME",
		Short: "Make a new credential",
		Example: `  paddock credential issue --dir farm render042
  paddock credential issue --dir farm review-room --read-only --squash-root
  paddock credential issue --dir farm block4 --role server`,
		Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) (err error) {
			holder.Name = args[0]
			if holder.Role, err = credential.ParseRole(role); err != nil {
				return usageError{err}
			}
			if err := cluster.CheckName(holder.Name); err != nil {
				return usageError{err}
			}
			if holder.Role != paddock.RoleMount && (holder.ReadOnly || holder.SquashRoot) {
				return usagef("--read-only and --squash-root are only for mounts")
			}
			config, err := target.load()
			if err != nil {
				return err
			}
			if _, err := os.Lstat(config.CredentialPath(holder.Name)); err == nil {
				return fmt.Errorf("%s exists; choose another name, or use \"paddock credential renew\"", config.CredentialPath(holder.Name))
			}
			return issue(config, credential.Holder{Peer: holder}, lifetime)
		},
	}
	target.addPlaceFlags(command)
	command.Flags().StringVar(&role, "role", "mount", "mount, server or admin")
	command.Flags().BoolVar(&holder.ReadOnly, "read-only", false, "its mounts can change nothing")
	command.Flags().BoolVar(&holder.SquashRoot, "squash-root", false, "root on its mounts counts as nobody")
	addLifetimeFlag(command, &lifetime)
	return command
}

func newRenewCommand() *cobra.Command {
	var (
		target   target
		lifetime time.Duration
	)
	command := &cobra.Command{
		Use:     "renew --dir DIR NAME",
		Short:   "Replace a credential with one that lasts longer",
		Long:    "Copy the new file over the old one on its host. A running node takes it up by itself.",
		Example: "  paddock credential renew --dir farm meta1 && scp farm/credentials/meta1.pem m1:/etc/paddock/credentials/",
		Args:    cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			config, err := target.load()
			if err != nil {
				return err
			}
			old, err := credential.Load(config.CredentialPath(args[0]))
			if err != nil {
				return fmt.Errorf("%w; \"paddock credential list\" has the names", err)
			}
			return issue(config, old.Holder, lifetime)
		},
	}
	target.addPlaceFlags(command)
	addLifetimeFlag(command, &lifetime)
	return command
}

func addLifetimeFlag(command *cobra.Command, lifetime *time.Duration) {
	command.Flags().DurationVar(lifetime, "lifetime", credential.DefaultLifetime, "how long it lasts")
}

// issue writes the credential that follows the holder's. The first has no date to follow.
func issue(config *cluster.Config, holder credential.Holder, lifetime time.Duration) error {
	if lifetime <= 0 {
		return usagef("--lifetime must be positive")
	}
	authority, err := loadAuthority(config)
	if err != nil {
		return err
	}
	if last, _ := lastDate(config, holder.Name); last.After(holder.Issued) {
		holder.Issued = last
	}
	text, err := authority.Renew(holder, lifetime)
	if err != nil {
		return err
	}
	path := config.CredentialPath(holder.Name)
	if err := cluster.WriteFile(path, text, 0o600); err != nil {
		return err
	}
	if err := noteIssue(config, holder.Name); err != nil {
		return err
	}
	fmt.Fprintf(os.Stderr, "Wrote %s, which lasts until %s.\n", path, time.Now().Add(lifetime).Format(time.DateOnly))
	return nil
}

func loadAuthority(config *cluster.Config) (*credential.Authority, error) {
	path := config.CredentialPath(cluster.AuthorityName)
	authority, err := credential.LoadAuthority(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("there is no authority at %s; run this where \"paddock init\" was run", path)
	}
	return authority, err
}

func newRevokeCommand() *cobra.Command {
	var (
		target  target
		keepNew bool
	)
	command := &cobra.Command{
		Use:   "revoke --dir DIR NAME",
		Short: "End every credential that has been issued to a name",
		Long: `Servers hang up on the holder at once, so its mounts are fenced when their leases end. A server that is
down hears of it from the others. Renewing the name afterwards makes a credential that works.`,
		Example: `  paddock credential revoke --dir farm render042
  paddock credential revoke --dir farm mount --keep-newest   # after a renewal has reached every host`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			console, err := target.connect(command.Context())
			if err != nil {
				return err
			}
			defer console.close()
			revocation, known, err := console.signRevocation(args[0], keepNew)
			if err != nil {
				return err
			}
			done := fmt.Sprintf("Revoked %s.", args[0])
			if keepNew {
				done = fmt.Sprintf("Revoked every credential of %s but the newest.", args[0])
			}
			if !known {
				done = fmt.Sprintf("Revoked any credential that %q has.", args[0])
			}
			if err := console.announce(command.Context(), revocation, done); err != nil || known {
				return err
			}
			return fmt.Errorf(`%s does not exist, so check that the name is right; "paddock credential list" has those that are here`, console.config.CredentialPath(args[0]))
		},
	}
	target.addFlags(command)
	command.Flags().BoolVar(&keepNew, "keep-newest", false, "spare the one that is now in DIR/credentials")
	return command
}

// signRevocation also reports whether the name has a file here. One that has none may be mistyped, or may have been moved to its holder.
func (c *console) signRevocation(name string, keepNewest bool) (r credential.Revocation, known bool, err error) {
	authority, err := loadAuthority(c.config)
	if err != nil {
		return r, false, err
	}
	last, isIssueNoted := lastDate(c.config, name)
	before := credential.Holder{Issued: last}.Cutoff(time.Now())
	newest, err := credential.Load(c.config.CredentialPath(name))
	switch known = err == nil; {
	case errors.Is(err, os.ErrNotExist) && !keepNewest && cluster.CheckName(name) == nil:
		if !isIssueNoted {
			before = before.Add(credential.ClockAllowance) // a clock that was further ahead has made nothing that works yet
		}
	case err != nil:
		return r, false, fmt.Errorf("%w; \"paddock credential list\" has the names", err)
	case newest.Name != name:
		return r, false, fmt.Errorf("%s is a credential of %q, and is revoked under that name", c.config.CredentialPath(name), newest.Name)
	case keepNewest:
		before = newest.Issued
	default:
		before = newest.Cutoff(before)
	}
	if own := c.network.Credential(); own.Name == name && own.Issued.Before(before) {
		return r, false, fmt.Errorf("this command is itself using %q; renew it, and then revoke it with --keep-newest", name)
	}
	r, err = authority.Revoke(name, before)
	return r, known, err
}

// announce tells every server that can be reached. It is enough that a metadata server hears, and then it says done.
func (c *console) announce(ctx context.Context, revocation credential.Revocation, done string) error {
	servers := c.survey(ctx).Servers // which has those that were added, and lacks those that were removed
	if !slices.ContainsFunc(servers, func(s serverStatus) bool { return s.Role == cluster.RoleBlock }) {
		for _, listed := range c.config.Block { // only a leader can list them, and there is none
			servers = append(servers, serverStatus{Name: listed.Name, Role: cluster.RoleBlock, Addr: listed.Addr})
		}
	}
	ctx, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	errs := make([]error, len(servers))
	var group sync.WaitGroup
	for i, server := range servers {
		group.Go(func() {
			_, errs[i] = credential.Exchange.Call(ctx, c.pool.To(server.Addr), &credential.Revocations{List: []credential.Revocation{revocation}})
		})
	}
	group.Wait()
	var missed []string
	heard := false
	for i, server := range servers {
		if errs[i] != nil {
			missed = append(missed, server.Name)
		} else if server.Role == cluster.RoleMeta {
			heard = true
		}
	}
	if !heard {
		return fmt.Errorf("no metadata server took the revocation (%w); try again", errs[0])
	}
	fmt.Fprintln(os.Stderr, done)
	if err := noteRevocation(c.config, revocation); err != nil {
		fmt.Fprintf(os.Stderr, "It could not be noted (%v), so repeat it if the servers are restored from an earlier backup.\n", err)
	}
	if len(missed) > 0 {
		fmt.Fprintf(os.Stderr, "%s did not answer, and will hear of it from the others.\n", strings.Join(missed, ", "))
	}
	return nil
}
