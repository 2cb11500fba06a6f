package main

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/cluster"
	"github.com/paddockfs/paddock/internal/lab/clustertest"
	"github.com/paddockfs/paddock/internal/lab/torture/clock"
	"github.com/paddockfs/paddock/internal/net/credential"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// remount starts the second mount again, with the named credential.
func remount(t *testing.T, c *clustertest.Cluster, name string) error {
	c.Stop("mount2")
	process, err := c.Node("mount2").Start("--credential", c.CredentialPath(name))
	must(t, err)
	return process.Ready(t.Context())
}

// connectAs returns a way to make calls with the named credential, past any check in the mount.
func connectAs(t *testing.T, c *clustertest.Cluster, name string) *route.Router {
	network, err := credential.NewNetwork(c.CredentialPath(name))
	must(t, err)
	pool := wire.NewPool(network)
	t.Cleanup(pool.Close)
	return route.New(pool, c.MetaAddrs())
}

// makeAsRoot creates a file in dir, under a new epoch, and claims to be root.
func makeAsRoot(t *testing.T, router *route.Router, dir paddock.Inode, mode uint32) (*api.MakeReply, error) {
	joined, err := route.Call(t.Context(), router, paddock.Control, api.Join, &api.JoinRequest{Name: rand.Text(), Level: paddock.Level})
	must(t, err)
	change := api.Change{ID: api.CallID{Epoch: joined.Epoch, Sequence: 1}, Caller: api.Caller{HasGroups: true}}
	return route.Call(t.Context(), router, dir.Partition(), api.Make, &api.MakeRequest{Change: change, Dir: dir, Name: rand.Text(), Mode: mode})
}

func TestAMountsCredentialIsNoUseToAnAdministratorOrAServer(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--meta", "1", "--block", "1", "--mounts", "1")
	epoch := c.Status().Live("mount1")
	for _, args := range [][]string{{"fence", "mount1"}, {"scrub", "--once"}, {"fsck", "--repair"}, {"status"}, {"top", "--once"}} {
		wantOneLine(t, c.Run(append(args, "--credential", c.CredentialPath(cluster.MountName))...), "credential")
	}
	wantOneLine(t, c.Run("block", "--name", "rogue", "--addr", "127.0.0.1:1", "--metrics", "off", "--credential", c.CredentialPath(cluster.MountName)), "--role server")
	if c.Status().Live("mount1") != epoch {
		t.Error("mount1 was fenced")
	}
}

func TestAReadOnlyCredentialChangesNothing(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--meta", "1", "--block", "1")
	writeFile(t, c.Mount(1, "frame"), "approved")
	c.Must("credential", "issue", "review", "--read-only")
	must(t, remount(t, c, "review"))
	wantFile(t, c.Mount(2, "frame"), "approved")
	if err := os.Remove(c.Mount(2, "frame")); !errors.Is(err, syscall.EROFS) {
		t.Errorf("through the mount: %v", err)
	}
	if _, err := makeAsRoot(t, connectAs(t, c, "review"), paddock.Root, syscall.S_IFREG); !errors.Is(err, syscall.EROFS) {
		t.Errorf("past the mount: %v", err)
	}
}

func TestASquashedRootIsNobody(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--meta", "1", "--block", "1", "--mounts", "0")
	c.Must("credential", "issue", "desk", "--squash-root")
	trusted, squashed := connectAs(t, c, cluster.MountName), connectAs(t, c, "desk")
	roots, err := makeAsRoot(t, trusted, paddock.Root, syscall.S_IFDIR|0o755)
	must(t, err)
	if _, err := makeAsRoot(t, squashed, roots.Attr.Inode, syscall.S_IFREG); !errors.Is(err, syscall.EACCES) {
		t.Errorf("in another's directory: %v", err)
	}
	scratch, err := makeAsRoot(t, trusted, paddock.Root, syscall.S_IFDIR|0o777)
	must(t, err)
	made, err := makeAsRoot(t, squashed, scratch.Attr.Inode, syscall.S_IFREG)
	must(t, err)
	if made.Attr.UID != 65534 || made.Attr.GID != 65534 {
		t.Errorf("its file belongs to %d:%d", made.Attr.UID, made.Attr.GID)
	}
}

// asRootWithOwnMounts runs a script where $1 is a mount that squashes root, $2 one that does not, and "user" runs a command as user 1000.
func asRootWithOwnMounts(t *testing.T, script string) {
	c := clustertest.Start(t, "--meta", "1", "--block", "1", "--copies", "1")
	c.Must("credential", "issue", "desk", "--squash-root")
	must(t, remount(t, c, "desk"))
	script = `user() { setpriv --reuid 1000 --regid 1000 --clear-groups "$@"; }; ` + script
	if output, err := exec.Command("unshare", "--mount", "bash", "-euc", script, "bash", c.Mount(2), c.Mount(1)).CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, output)
	}
}

func TestARenamedDirectoryWithMountsLeavesNoNameBehindWhereRootIsSquashed(t *testing.T) {
	t.Parallel()
	asRootWithOwnMounts(t, `mkdir -p "$2/top/a/m"; chown -R 1000 "$2/top"; cd "$1/top"
		mount -t tmpfs none a/m; chmod 700 "$2/top"; sleep 1.1 # for the mount to notice the namespace
		user mv a b; mv "$2/top/b" "$2/top/a"; user test ! -e b`)
}

func TestAUserMayWriteItsFileInAnOverlayThatASquashedRootMounted(t *testing.T) {
	t.Parallel()
	asRootWithOwnMounts(t, `mkdir "$2/low" "$2/local"; install -m 644 -o 1000 /dev/null "$2/low/file"
		mount -t tmpfs none "$2/local"; cd "$2/local"; mkdir upper work both
		mount -t overlay none -o "lowerdir=$1/low,upperdir=upper,workdir=work" both || exit 0 # the kernel has none
		user test -w both/file`)
}

func TestAccessTellsASquashedRootTheTruthOfDirectoriesAndOverlays(t *testing.T) {
	t.Parallel()
	asRootWithOwnMounts(t, `mkdir -p "$2/low/open" "$2/local"; chmod 777 "$2/low/open"; mkdir -m 700 "$2/closed"; touch "$2/low/file"
		ln -s "$1/low" "$2/link"; no() { if "$@"; then echo "yes to $*"; exit 1; fi; }
		no test -w "$1/low"; no test -w "$1/link"; no test -x "$1/closed"; no cd "$1/closed"
		cd "$1/low"; no test -w .; no test -w file; test -r .; test -w open; test -w "$1/link/open"; test -w "$2/low"
		mount -t tmpfs none "$2/local"; cd "$2/local"; mkdir upper work both
		mount -t overlay none -o "lowerdir=$1/low,upperdir=upper,workdir=work" both || exit 0 # the kernel has none
		test -w both; test -w both/file`)
}

func TestASquashedRootIsNotToldThatItMayWriteRootsFile(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--meta", "1", "--block", "1", "--copies", "1")
	c.Must("credential", "issue", "desk", "--squash-root")
	must(t, remount(t, c, "desk"))
	must(t, os.WriteFile(c.Mount(1, "roots"), nil, 0o644))
	const read, write = 4, 2
	must(t, syscall.Access(c.Mount(2, "roots"), read))
	if err := syscall.Access(c.Mount(2, "roots"), write); err != syscall.EACCES {
		t.Errorf("access gave %v", err)
	}
}

func TestARevokedMountIsFencedAndStaysOutAfterEveryServerRestarts(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t)
	c.Must("credential", "issue", "stolen")
	must(t, remount(t, c, "stolen"))
	epoch := c.Status().Live("mount2")
	c.Kill("meta3")
	revokeFromAfar(t, c, "stolen")
	clustertest.Eventually(t, "the mount is fenced", func() bool { return c.Status().Fenced(epoch) })
	writeFile(t, c.Mount(1, "frame"), "others carry on")

	c.Restart("meta3")
	clustertest.Eventually(t, "the server that was down has heard", func() bool {
		_, err := os.Stat(filepath.Join(c.Node("meta3").Data, "revocations"))
		return err == nil
	})
	c.Kill(names(c.Nodes)...)
	c.Restart("meta3") // alone, so that it has only its own disk to go by
	if err := remount(t, c, "stolen"); err == nil || !strings.Contains(err.Error(), "revoked") {
		t.Errorf("mounting again gave %v", err)
	}
}

func TestEveryCredentialIsReplacedUnderLoadWithNoError(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--lease", "10s")
	before := c.Status()
	old := filepath.Join(t.TempDir(), "old.pem")
	must(t, exec.Command("cp", c.CredentialPath(cluster.AdminName), old).Run())
	load := startFarm(t, c, nil)
	for _, name := range append(names(cluster.WithRole(c.Nodes, cluster.RoleMeta, cluster.RoleBlock)), cluster.MountName, cluster.AdminName) {
		c.Must("credential", "renew", name)
		if result := c.Run("credential", "revoke", name, "--keep-newest"); result.Code != 0 {
			t.Fatal(result.Stderr)
		}
		load.awaitProgress(t)
	}
	load.verify(t, c.Mount(1))
	wantOneLine(t, c.Run("status", "--credential", old), "revoked")
	if after := c.Status(); !slices.Equal(after.Mounts, before.Mounts) {
		t.Errorf("the mounts were %v, and are now %v", before.Mounts, after.Mounts)
	}
}

func TestExpiryIsWarnedOfAndThenRefused(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--meta", "1", "--block", "1", "--mounts", "0")
	c.Must("credential", "renew", "block1", "--lifetime", "48h")
	clustertest.Eventually(t, "the server warns", func() bool { return strings.Contains(c.Log("block1"), "expires soon") })
	if problems := fmt.Sprint(c.Status().Problems); !strings.Contains(problems, "paddock credential renew block1") {
		t.Errorf("status says %s", problems)
	}
	c.Must("credential", "issue", "brief", "--lifetime", "1ns")
	wantOneLine(t, c.Run("mount", t.TempDir(), "--credential", c.CredentialPath("brief")), "expired")
}

func TestStatusAsksForTheRenewalOfNoRevokedCredential(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--meta", "1", "--block", "1", "--mounts", "0")
	for _, name := range []string{"revoked", "renewed"} {
		c.Must("credential", "issue", name, "--lifetime", "48h")
	}
	c.Must("credential", "revoke", "revoked")
	c.Must("credential", "renew", "renewed", "--lifetime", "48h")
	c.Must("credential", "revoke", "renewed", "--keep-newest")
	if problems := fmt.Sprint(c.Status().Problems); strings.Contains(problems, "renew revoked") || !strings.Contains(problems, "renew renewed") {
		t.Errorf("status says %s", problems)
	}
}

func TestAMountWhoseClockIsYearsAheadAtItsStartWaitsForTheDate(t *testing.T) {
	if !clock.Supported() {
		t.Skip("this machine cannot move a process's clock")
	}
	t.Parallel()
	c := clustertest.Start(t, "--meta", "1", "--block", "1", "--mounts", "0")
	// The mount stands still at this pipe, so its clock moves before it reads its credential.
	pipe, log := filepath.Join(c.Dir(), "pipe"), filepath.Join(t.TempDir(), "log")
	description, err := os.ReadFile(c.Path)
	if err := errors.Join(err, syscall.Mkfifo(pipe, 0o600)); err != nil {
		t.Fatal(err)
	}
	mount, err := cluster.Spawn([]string{clustertest.Program(t), "mount", "--config", pipe, "--wait", "0", t.TempDir()}, log)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { mount.Signal(syscall.SIGTERM); <-mount.Ended() }()
	feed, err := os.OpenFile(pipe, os.O_WRONLY, 0)
	if err != nil {
		t.Fatal(err)
	}
	const ahead = 3000 * 24 * time.Hour
	err = clock.Jump(mount.Pid(), ahead)
	feed.Write(description)
	if err := errors.Join(err, feed.Close()); err != nil {
		t.Fatal(err)
	}
	var said []byte
	clustertest.Eventually(t, "the mount says something", func() bool { said, _ = os.ReadFile(log); return len(said) > 0 })
	if !strings.Contains(string(said), "waiting for the metadata servers") {
		t.Fatalf("it says %s", said)
	}
	if err := errors.Join(clock.Jump(mount.Pid(), -ahead), mount.Ready(t.Context())); err != nil {
		t.Fatal(err)
	}
}

func TestFloodsOfConnectionsAndGarbageDisturbNoMount(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--lease", "10s")
	before := c.Status()
	load := startFarm(t, c, nil)
	garbage := [][]byte{nil, []byte("GET / HTTP/1.1\r\n\r\n"), []byte("\x16\x03\x01\xff\xff"), bytes.Repeat([]byte{0xff}, 1<<12)}
	for _, addr := range []string{c.Node(before.Leader).Addr, c.Node("block1").Addr} {
		var held []net.Conn
		for i := range 1000 {
			conn, err := net.Dial("tcp", addr)
			must(t, err)
			conn.Write(garbage[i%len(garbage)])
			held = append(held, conn)
		}
		load.awaitProgress(t)
		c.Status() // a newcomer
		for _, conn := range held {
			conn.(*net.TCPConn).SetLinger(0)
			conn.Close()
		}
	}
	load.verify(t, c.Mount(1))
	if after := c.Status(); !slices.Equal(after.Mounts, before.Mounts) || len(cluster.Stopped(c.Nodes)) > 0 {
		t.Errorf("the mounts were %v, and are now %v; stopped: %v", before.Mounts, after.Mounts, names(cluster.Stopped(c.Nodes)))
	}
}

// runawayOf names, in the environment of a child, the description of the cluster that it is to flood.
const runawayOf = "PADDOCK_TEST_RUNAWAY_OF"

// runAway keeps more calls under way than a connection is allowed, from the first byte of its input to the end.
// It prints how many have been answered when it is ready, when it has begun, and after longer than a lease.
func runAway(t *testing.T, description string) {
	config, err := cluster.Load(description)
	must(t, err)
	router := connectAs(t, &clustertest.Cluster{Config: config}, cluster.MountName)
	var answered atomic.Int64
	fmt.Println(answered.Load())
	os.Stdin.Read(make([]byte, 1))
	over := time.After(8 * time.Second)
	for range 3000 {
		go func() {
			for t.Context().Err() == nil {
				if _, err := route.Call(t.Context(), router, paddock.Control, api.List, &api.ListRequest{Dir: paddock.Root}); err == nil {
					answered.Add(1)
				}
			}
		}()
	}
	time.Sleep(time.Second) // what the others publish before the flood has risen shows nothing
	fmt.Println(answered.Load())
	<-over
	fmt.Println(answered.Load())
	io.Copy(io.Discard, os.Stdin)
}

func TestARunawayNodeCostsOthersNoLeaseAndNoError(t *testing.T) {
	if description := os.Getenv(runawayOf); description != "" {
		runAway(t, description)
		return
	}
	t.Parallel()
	c := clustertest.Start(t)
	before := c.Status()
	// Like any node, it has a process and a session of its own. In this one, the farm would queue behind its goroutines.
	runaway := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	runaway.Env, runaway.Stderr = append(os.Environ(), runawayOf+"="+c.Path), os.Stderr
	runaway.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	input, err := runaway.StdinPipe()
	must(t, err)
	output, err := runaway.StdoutPipe()
	must(t, err)
	must(t, runaway.Start())
	next := func() (answered int) {
		_, err := fmt.Fscanln(output, &answered)
		must(t, err)
		return answered
	}
	next()
	load := startFarm(t, c, nil)
	fmt.Fprintln(input)
	next()
	earlier := load.count()
	answered, published := next(), load.count()-earlier
	t.Logf("the runaway had %d answers, and the others published %d files", answered, published)
	if answered == 0 || published == 0 {
		t.Error("one of them made no progress")
	}
	must(t, errors.Join(input.Close(), runaway.Wait()))
	load.verify(t, c.Mount(1))
	if after := c.Status(); !slices.Equal(after.Mounts, before.Mounts) {
		t.Errorf("the mounts were %v, and are now %v", before.Mounts, after.Mounts)
	}
}

func TestARevocationByTheNameOfARenamedFileIsRefused(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--mounts", "0")
	c.Must("credential", "issue", "stolen")
	must(t, os.Rename(c.CredentialPath("stolen"), c.CredentialPath("aside")))
	if result := c.Run("credential", "revoke", "aside"); result.Code == 0 || !strings.Contains(result.Stderr, `"stolen"`) {
		t.Errorf("got %+v", result)
	}
}
