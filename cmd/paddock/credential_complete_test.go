package main

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/paddockfs/paddock/internal/cluster"
	"github.com/paddockfs/paddock/internal/lab/clustertest"
	"github.com/paddockfs/paddock/internal/net/credential"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// A farmApart has its authority, and the notes of revocations beside that, on another machine.
type farmApart struct {
	*clustertest.Cluster
	t *testing.T
}

func startFarmApart(t *testing.T, meta string) farmApart {
	f := farmApart{clustertest.Start(t, "--mounts", "0", "--meta", meta, "--block", "1", "--partitions", "1"), t}
	f.Must("credential", "issue", "--role", "admin", "stolen")
	f.moveAuthority("", ".afar")
	return f
}

func (f farmApart) moveAuthority(from, to string) {
	for _, path := range []string{f.CredentialPath(cluster.AuthorityName), f.RevocationPath("stolen")} {
		if err := os.Rename(path+from, path+to); !errors.Is(err, os.ErrNotExist) {
			must(f.t, err)
		}
	}
}

func (f farmApart) withAuthority(args ...string) {
	f.moveAuthority(".afar", "")
	f.Must(args...)
	f.moveAuthority("", ".afar")
}

func (f farmApart) names() (names []string) {
	for _, n := range f.Nodes {
		names = append(names, n.Name)
	}
	return names
}

// restartAfter kills every server, and starts them again on what change leaves.
func (f farmApart) restartAfter(change func()) {
	f.Kill(f.names()...)
	change()
	f.Restart(f.names()...)
}

func (f farmApart) remove(name string) { must(f.t, os.RemoveAll(filepath.Join(f.Dir(), name))) }

func (f farmApart) move(from, to string) {
	f.remove(to)
	must(f.t, os.Rename(filepath.Join(f.Dir(), from), filepath.Join(f.Dir(), to)))
}

// wantShut checks that the servers refuse every role, and say what to run. Those on blank disks have nothing to protect.
func (f farmApart) wantShut(blank ...string) {
	f.t.Helper()
	for _, n := range f.Nodes {
		for _, name := range []string{cluster.MountName, cluster.AdminName, "meta1"} {
			clustertest.Eventually(f.t, n.Name+" refuses "+name, func() bool {
				err := f.exchange(name, n.Addr)
				if err == nil && slices.Contains(blank, n.Name) {
					return true
				} else if err == nil {
					f.t.Fatalf("%s admits %s", n.Name, name)
				}
				return errors.Is(err, credential.ErrIncomplete) || n.Role == cluster.RoleBlock // which hangs up until it has heard of two lists
			})
		}
	}
	if said := f.Run("status"); !strings.Contains(said.Stdout+said.Stderr, "where the authority is") {
		f.t.Errorf("status gave %+v", said)
	}
}

func (f farmApart) exchange(name, addr string) error {
	network, err := credential.NewNetwork(f.CredentialPath(name))
	must(f.t, err)
	client := wire.NewClient(network, addr)
	defer client.Close()
	_, err = credential.Exchange.Call(f.t.Context(), client, &credential.Revocations{})
	return err
}

func (f farmApart) wantOpen() {
	f.t.Helper()
	f.AwaitHealth()
	for _, n := range f.Nodes {
		clustertest.Eventually(f.t, n.Name+" admits mounts", func() bool { return f.exchange(cluster.MountName, n.Addr) == nil })
	}
}

func (f farmApart) wantRevoked() {
	f.t.Helper()
	for _, n := range f.Nodes {
		if answers(f.t, f.Cluster, "stolen", n.Addr, route.GetMap) {
			f.t.Errorf("%s admits the revoked credential", n.Name)
		}
	}
}

func TestCopiesOnNewMachinesAdmitNobodyUntilTheAuthorityHasReachedThem(t *testing.T) {
	t.Parallel()
	f := startFarmApart(t, "3")
	f.restartAfter(func() { copyOver(t, f.Cluster, "data", "backup") })
	f.wantOpen()
	f.withAuthority("credential", "revoke", "stolen")
	f.restartAfter(func() {
		f.move("backup", "data")
		f.remove("joined")
		f.remove("data/meta3")
	})
	f.wantShut("meta3")
	f.restartAfter(func() {})
	f.wantShut("meta3")
	f.withAuthority("status")
	f.wantOpen()
	f.wantRevoked()
	f.restartAfter(func() {})
	f.wantOpen()
}

func TestCopiesOnFormerMachinesAdmitNobody(t *testing.T) {
	t.Parallel()
	f := startFarmApart(t, "1")
	f.restartAfter(func() { copyOver(t, f.Cluster, "joined", "former") }) // the farm moves, with its notes
	f.wantOpen()
	f.restartAfter(func() { f.move("former", "joined") })
	f.wantShut()
}

func TestEveryRestoreWaitsForTheAuthority(t *testing.T) {
	t.Parallel()
	f := startFarmApart(t, "1")
	f.restartAfter(func() { copyOver(t, f.Cluster, "data", "backup") })
	f.wantOpen()
	// These notes are ahead of the backup, as the farm's own would be. But it moves on to other machines, and revokes there.
	f.restartAfter(func() { copyOver(t, f.Cluster, "joined", "former") })
	f.wantOpen()
	f.withAuthority("credential", "revoke", "stolen")
	f.restartAfter(func() {
		f.move("backup", "data")
		f.move("former", "joined")
	})
	for _, name := range []string{"stolen", cluster.AdminName} {
		if said := f.Run("restore", "--credential", f.CredentialPath(name)); said.Code == 0 || !strings.Contains(said.Stderr, "where the authority is") {
			t.Fatalf("the restore by %s gave %+v", name, said)
		}
	}
	f.wantShut()
	f.withAuthority("restore")
	f.wantOpen()
	f.wantRevoked()
	f.restartAfter(func() {})
	f.wantOpen()
	if said := f.Run("restore"); said.Code == 0 {
		t.Error("a second restore did not wait for the authority")
	}
	f.Must("restore", "--forget-revocations")
	f.wantOpen()
}

// The revoked server was hung up on, so it never heard of its revocation, and vouches for a list without it.
func TestOneServersWordDoesNotClearCopies(t *testing.T) {
	t.Parallel()
	f := startFarmApart(t, "3")
	f.restartAfter(func() {
		f.remove("joined/meta1")
		f.remove("joined/meta2")
	})
	clustertest.Eventually(t, "meta3 admits callers", func() bool { return f.exchange(cluster.AdminName, f.Node("meta3").Addr) == nil })
	f.wantShut("meta3", "block1")
	must(t, os.WriteFile(filepath.Join(f.DataPath("meta1"), credential.ForgetFile), nil, 0o600))
	f.wantOpen()
}

func TestOneServersLostDiskOrNoteNeedsNoAuthority(t *testing.T) {
	t.Parallel()
	f := startFarmApart(t, "3")
	f.restartAfter(func() { copyOver(t, f.Cluster, "data/meta1", "old") })
	f.wantOpen()
	for _, change := range []func(){
		func() { f.move("old", "data/meta1") },
		func() { f.remove("data/meta2") },
		func() { f.remove("joined/meta3") },
	} {
		f.restartAfter(change)
		f.wantOpen()
	}
}

func TestAServerThatCanKeepNoNotesDoesNotStart(t *testing.T) {
	t.Parallel()
	f := startFarmApart(t, "1")
	f.restartAfter(func() {
		f.move("joined", "kept")
		must(t, os.Symlink("nowhere/joined", filepath.Join(f.Dir(), "joined")))
		if said := f.Run("meta", "--name", "meta1"); said.Code == 0 || !strings.Contains(said.Stderr, "for its notes") {
			t.Errorf("the server gave %+v", said)
		}
		f.move("kept", "joined")
	})
	f.wantOpen()
}
