package main

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/cluster"
	"github.com/paddockfs/paddock/internal/lab/clustertest"
	"github.com/paddockfs/paddock/internal/net/credential"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// startExtraMeta starts a metadata server that the description does not list, as the runbook says.
func startExtraMeta(t *testing.T, c *clustertest.Cluster, name string) cluster.Node {
	t.Helper()
	c.Must("credential", "issue", "--role", "server", name)
	addrs, err := cluster.FreeAddrs(1)
	must(t, err)
	n := cluster.Node{Name: name, Addr: addrs[0], Data: c.DataPath(name),
		Pidfile: filepath.Join(c.Dir(), "run", name+".pid"), Log: filepath.Join(c.Dir(), "logs", name+".log")}
	n.Argv = []string{clustertest.Program(t), "meta", "--dir", c.Dir(), "--name", name, "--addr", n.Addr, "--metrics", "off", "--pidfile", n.Pidfile}
	must(t, cluster.StartAll(t.Context(), []cluster.Node{n}))
	return n
}

func answers[Reply any](t *testing.T, c *clustertest.Cluster, holder, addr string, method wire.Method[wire.Empty, Reply]) bool {
	t.Helper()
	network, err := credential.NewNetwork(c.CredentialPath(holder))
	must(t, err)
	client := wire.NewClient(network, addr)
	defer client.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	_, err = method.Call(ctx, client, &wire.Empty{})
	return err == nil
}

// revokeFromAfar leaves no note that a server could read, as when the authority is on another host.
func revokeFromAfar(t *testing.T, c *clustertest.Cluster, name string) {
	t.Helper()
	c.Must("credential", "revoke", name)
	must(t, os.Remove(c.RevocationPath(name)))
}

func TestARevocationOutlastsEveryServersCopyOfIt(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--meta", "1", "--block", "1", "--mounts", "0")
	c.Must("credential", "issue", "stolen")
	c.Must("credential", "revoke", "stolen")
	c.Kill("meta1", "block1")
	for _, n := range c.Nodes {
		must(t, os.RemoveAll(filepath.Join(n.Data, "revocations")))
	}
	must(t, os.Remove(c.HeardRevocationsPath("meta1")))
	c.Restart("meta1")
	addr := c.Node("meta1").Addr
	clustertest.Eventually(t, "others are admitted", func() bool { return answers(t, c, cluster.AdminName, addr, route.GetMap) })
	if answers(t, c, "stolen", addr, route.GetMap) {
		t.Error("the revoked credential was admitted")
	}
}

func TestARestoreBringsBackNoRevokedCredential(t *testing.T) {
	t.Parallel()
	for name, onNewMachines := range map[string]bool{"in place": false, "on new machines": true} {
		t.Run(name, func(t *testing.T) {
			c := clustertest.Start(t, "--meta", "1", "--partitions", "1", "--block", "1", "--mounts", "0")
			c.Must("credential", "issue", "stolen")
			c.Must("credential", "revoke", "stolen")
			c.Kill("meta1", "block1")
			// The authority is on another host, and the data goes back.
			note := c.RevocationPath("stolen")
			must(t, os.Rename(note, note+".afar"))
			for _, n := range c.Nodes {
				must(t, os.RemoveAll(filepath.Join(n.Data, "revocations")))
			}
			if onNewMachines {
				must(t, os.RemoveAll(filepath.Join(c.Dir(), "joined")))
			}
			c.Restart("meta1", "block1")
			addr := c.Node("meta1").Addr
			if onNewMachines {
				must(t, os.Rename(note+".afar", note))
				c.Must("restore", "--wait", "1m")
			}
			clustertest.Eventually(t, "others are admitted", func() bool { return answers(t, c, cluster.AdminName, addr, route.GetMap) })
			if answers(t, c, "stolen", addr, route.GetMap) {
				t.Error("the revoked credential was admitted")
			}
		})
	}
}

func TestARevocationWithoutAFileEndsACredentialFromAFastClock(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--meta", "1", "--block", "1", "--mounts", "0")
	authority, err := loadAuthority(c.Config)
	must(t, err)
	for name, ahead := range map[string]time.Duration{"unnoted": time.Hour, "renewed": 100 * time.Hour} {
		text, err := authority.Renew(credential.Holder{Peer: wire.Peer{Name: name, Role: paddock.RoleMount}, Issued: time.Now().Add(ahead)}, time.Hour)
		must(t, err)
		must(t, cluster.WriteFile(c.CredentialPath(name), text, 0o600))
		if name == "renewed" {
			c.Must("credential", "renew", name)
		}
		must(t, os.Rename(c.CredentialPath(name), c.CredentialPath("moved")))
		for _, isAdmitted := range []bool{true, false} {
			if answers(t, c, "moved", c.Node("meta1").Addr, route.GetMap) != isAdmitted {
				t.Errorf("%s: admitted is not %t", name, isAdmitted)
			}
			c.Run("credential", "revoke", name)
		}
	}
}

func TestARenewalFollowsARevocationByAClockThatWasAhead(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--meta", "1", "--block", "1", "--mounts", "0")
	c.Must("credential", "issue", "stolen")
	authority, err := loadAuthority(c.Config)
	must(t, err)
	revocation, err := authority.Revoke("stolen", time.Now().Add(time.Hour))
	must(t, err)
	must(t, noteRevocation(c.Config, revocation))
	c.Must("credential", "renew", "stolen")
	renewed, err := credential.Load(c.CredentialPath("stolen"))
	if must(t, err); renewed.Issued.UnixNano() < revocation.Before {
		t.Error("the renewed credential is revoked already")
	}
}

func TestARevocationReachesServersThatWereAdded(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--meta", "1", "--block", "2", "--mounts", "0")
	told, down := startExtraMeta(t, c, "meta2"), startExtraMeta(t, c, "meta3")
	c.Must("meta", "add", told.Name, told.Addr)
	c.Must("meta", "add", down.Name, down.Addr)
	c.Must("credential", "issue", "stolen")
	must(t, down.Kill())
	revokeFromAfar(t, c, "stolen")
	if answers(t, c, "stolen", told.Addr, route.GetMap) {
		t.Error("an added server was not told")
	}
	c.Kill("meta1")
	must(t, cluster.StartAll(t.Context(), []cluster.Node{down}))
	clustertest.Eventually(t, "one added server has heard from the other", func() bool {
		_, err := os.Stat(filepath.Join(down.Data, "revocations"))
		return err == nil
	})
}

func TestABlockServerThatMissedARevocationAdmitsNobodyUntilItHasHeard(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--meta", "1", "--block", "2", "--mounts", "0")
	c.Must("credential", "issue", "--role", "admin", "stolen")
	c.Kill("block1")
	revokeFromAfar(t, c, "stolen")
	c.Kill("meta1")
	c.Restart("block1")
	addr := c.Node("block1").Addr
	if answers(t, c, "stolen", addr, block.Describe) {
		t.Error("the revoked credential was admitted while no metadata server was up")
	}
	c.Restart("meta1")
	clustertest.Eventually(t, "others are admitted", func() bool { return answers(t, c, cluster.AdminName, addr, block.Describe) })
	if answers(t, c, "stolen", addr, block.Describe) {
		t.Error("the revoked credential was admitted")
	}
}
