package credential

import (
	"bytes"
	"context"
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
)

var (
	aMount  = wire.Peer{Name: "render1", Role: paddock.RoleMount}
	aServer = wire.Peer{Name: "meta1", Role: paddock.RoleServer}
	hello   = wire.Method[wire.Empty, wire.Empty]{ID: 1, Name: "hello", Roles: paddock.AnyRole}
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func join(t testing.TB, a *Authority, holder wire.Peer, lifetime time.Duration) *Network {
	path := filepath.Join(t.TempDir(), "credential.pem")
	if err := os.WriteFile(path, must(a.Issue(holder, lifetime)), 0o600); err != nil {
		t.Fatal(err)
	}
	return must(NewNetwork(path))
}

// serve answers hello on n, and passes on who said it.
func serve(t *testing.T, n *Network) (addr string, callers <-chan wire.Peer) {
	listener, server, heard := must(n.Listen("127.0.0.1:0")), wire.NewServer(n), make(chan wire.Peer, 1000)
	hello.Handle(server, func(ctx context.Context, _ *wire.Empty) (*wire.Empty, error) {
		heard <- wire.PeerOf(ctx)
		return nil, nil
	})
	n.Serve(server)
	go server.Serve(t.Context(), listener)
	return listener.Addr().String(), heard
}

func greet(t *testing.T, from *Network, addr string) error {
	client := wire.NewClient(from, addr)
	defer client.Close()
	_, err := hello.Call(t.Context(), client, &wire.Empty{})
	return err
}

func mustGreet(t *testing.T, from *Network, addr string) {
	t.Helper()
	if err := greet(t, from, addr); err != nil {
		t.Fatal(err)
	}
}

func wantRefusal(t *testing.T, err error, why string) {
	t.Helper()
	if !errors.Is(err, paddock.ErrDenied) || !strings.Contains(err.Error(), why) {
		t.Errorf("wanted a refusal that says %q, and got %v", why, err)
	}
}

// awaitHangUp fails unless the peer closes the connection.
func awaitHangUp(t *testing.T, c net.Conn) {
	t.Helper()
	c.SetDeadline(time.Now().Add(time.Minute))
	if _, err := io.Copy(io.Discard, c); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the connection stayed open")
	}
}

func TestTheServerLearnsAllThatTheCredentialSays(t *testing.T) {
	a := must(NewAuthority("farm"))
	addr, callers := serve(t, join(t, a, aServer, time.Hour))
	want := wire.Peer{Name: "review", Label: "desk4:/mnt/farm", Role: paddock.RoleMount, ReadOnly: true, SquashRoot: true}
	mount := join(t, a, want, time.Hour)
	mount.Label = want.Label
	mustGreet(t, mount, addr)
	if got := <-callers; got != want {
		t.Errorf("got %+v", got)
	}
}

func TestAnotherFilesystemsServerIsRefusedByName(t *testing.T) {
	addr, _ := serve(t, join(t, must(NewAuthority("theirs")), aServer, time.Hour))
	wantRefusal(t, greet(t, join(t, must(NewAuthority("ours")), aMount, time.Hour), addr), `filesystem "theirs"`)
}

func TestAMountCannotPoseAsAServer(t *testing.T) {
	a := must(NewAuthority("farm"))
	addr, _ := serve(t, join(t, a, aMount, time.Hour))
	wantRefusal(t, greet(t, join(t, a, aMount, time.Hour), addr), "not a server's")
}

func TestCallersWithoutAGoodCredentialAreHungUpOn(t *testing.T) {
	a := must(NewAuthority("farm"))
	addr, callers := serve(t, join(t, a, aServer, time.Hour))
	mount := join(t, a, aMount, time.Hour).Credential().pair
	selfPromoter := &Authority{mount.Leaf, mount.PrivateKey.(crypto.Signer)}
	for name, certificates := range map[string][]tls.Certificate{
		"none":              nil,
		"expired":           {join(t, a, aMount, -time.Minute).Credential().pair},
		"another authority": {join(t, must(NewAuthority("farm")), aServer, time.Hour).Credential().pair},
		"signed by a mount": {join(t, selfPromoter, aServer, time.Hour).Credential().pair},
	} {
		t.Run(name, func(t *testing.T) {
			c := must(tls.Dial("tcp", addr, &tls.Config{InsecureSkipVerify: true, Certificates: certificates}))
			defer c.Close()
			c.Write([]byte{0, 0, 0, 0, 1, 0, 1, 0, 1, 0, 0, 0}) // a call of hello
			awaitHangUp(t, c)
		})
	}
	if len(callers) > 0 {
		t.Errorf("%+v got in", <-callers)
	}
}

func TestAServerThatIsOutOfDateByOurClockIsWorthAnotherTry(t *testing.T) {
	a := must(NewAuthority("farm"))
	addr, _ := serve(t, join(t, a, aServer, -time.Minute))
	if err := greet(t, join(t, a, aMount, time.Hour), addr); errors.Is(err, paddock.ErrDenied) || !errors.Is(err, paddock.ErrUnavailable) {
		t.Errorf("got %v", err)
	}
}

func TestRevocationEndsConnectionsAndSparesARenewal(t *testing.T) {
	a := must(NewAuthority("farm"))
	server, mount := join(t, a, aServer, time.Hour), join(t, a, aMount, time.Hour)
	addr, _ := serve(t, server)
	open := must(mount.Dial(t.Context(), addr))
	defer open.Close()

	if err := server.Learn([]Revocation{must(a.Revoke(aMount.Name, time.Now()))}); err != nil {
		t.Fatal(err)
	}
	awaitHangUp(t, open)
	refused := must(mount.Dial(t.Context(), addr))
	defer refused.Close()
	_, err := refused.Read(make([]byte, 1))
	wantRefusal(t, err, "revoked")
	mustGreet(t, join(t, a, wire.Peer{Name: "render2", Role: paddock.RoleMount}, time.Hour), addr)

	if err := errors.Join(os.WriteFile(mount.path, must(a.Issue(aMount, time.Hour)), 0o600), os.Chtimes(mount.path, time.Time{}, time.Now().Add(time.Second))); err != nil {
		t.Fatal(err)
	}
	mustGreet(t, mount, addr)
}

func TestOnlyTheAuthorityCanRevoke(t *testing.T) {
	a := must(NewAuthority("farm"))
	addr, _ := serve(t, join(t, a, aServer, time.Hour))
	mount := join(t, a, aMount, time.Hour)
	client := wire.NewClient(mount, addr)
	defer client.Close()
	renamed := must(a.Revoke("retired", time.Now()))
	renamed.Name = aMount.Name
	for _, forged := range []Revocation{renamed, must(must(NewAuthority("farm")).Revoke(aMount.Name, time.Now()))} {
		_, err := Exchange.Call(t.Context(), client, &Revocations{List: []Revocation{forged}})
		wantRefusal(t, err, "not the authority's")
	}
	mustGreet(t, mount, addr)
}

func TestComparingSpreadsRevocationsBothWays(t *testing.T) {
	a := must(NewAuthority("farm"))
	first, second := join(t, a, aServer, time.Hour), join(t, a, wire.Peer{Name: "meta2", Role: paddock.RoleServer}, time.Hour)
	first.Learn([]Revocation{must(a.Revoke("x", time.Now()))})
	second.Learn([]Revocation{must(a.Revoke("y", time.Now()))})
	addr, _ := serve(t, first)
	second.compareAll(t.Context(), []string{addr})
	if x, y := first.Revocations(), second.Revocations(); len(x.List) != 2 || len(y.List) != 2 || x.Digest != y.Digest {
		t.Errorf("they know %v and %v", x, y)
	}
}

func TestAConnectionEndsWhenItsCredentialExpires(t *testing.T) {
	a := must(NewAuthority("farm"))
	server := join(t, a, aServer, time.Hour)
	addr, _ := serve(t, server)
	go server.Keep(t.Context(), nil, 50*time.Millisecond)
	open := must(join(t, a, aMount, 3*time.Second).Dial(t.Context(), addr))
	defer open.Close()
	awaitHangUp(t, open)
}

func TestSilentConnectionsDoNotLockTheDoor(t *testing.T) {
	a := must(NewAuthority("farm"))
	server := join(t, a, aServer, time.Hour)
	server.door.strangerLimit = 20
	addr, _ := serve(t, server)
	for range 200 {
		defer must(net.Dial("tcp", addr)).Close()
	}
	mustGreet(t, join(t, a, aMount, time.Hour), addr)
	server.door.mu.Lock()
	defer server.door.mu.Unlock()
	if held := len(server.door.strangers); held > 20 {
		t.Errorf("the server holds %d silent connections", held)
	}
}

func TestOneMountCannotTakeEveryConnection(t *testing.T) {
	a := must(NewAuthority("farm"))
	server, greedy := join(t, a, aServer, time.Hour), join(t, a, aMount, time.Hour)
	server.door.mountLimit = 10
	addr, _ := serve(t, server)
	served := 0
	for range 20 {
		client := wire.NewClient(greedy, addr)
		defer client.Close()
		if _, err := hello.Call(t.Context(), client, &wire.Empty{}); err == nil {
			served++
		}
	}
	if served != 5 {
		t.Errorf("it was given %d connections of 10", served)
	}
	mustGreet(t, join(t, a, wire.Peer{Name: "render2", Role: paddock.RoleMount}, time.Hour), addr)
}

// counted counts the calls that would be system calls.
type counted struct {
	net.Conn
	reads, writes int
}

func (c *counted) Read(p []byte) (int, error)  { c.reads++; return c.Conn.Read(p) }
func (c *counted) Write(p []byte) (int, error) { c.writes++; return c.Conn.Write(p) }

func TestALargeWriteCrossesInFewSystemCalls(t *testing.T) {
	n := join(t, must(NewAuthority("farm")), aServer, time.Hour)
	near, far := net.Pipe()
	out, in := &counted{Conn: near}, &counted{Conn: far}
	sender, receiver := n.secure(out, tls.Client, paddock.AnyRole), n.secure(in, tls.Server, paddock.AnyRole)
	sent := make([]byte, 4<<20) // 256 records
	rand.Read(sent)
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer sender.Close()
		sender.Write(sent[:100])
		sender.Write(sent[100:])
	}()
	got, _ := io.ReadAll(receiver)
	<-done
	if !bytes.Equal(got, sent) {
		t.Fatalf("%d bytes arrived, and they differ", len(got))
	}
	if out.writes > 25 || in.reads > 50 {
		t.Errorf("it took %d writes and %d reads", out.writes, in.reads)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(must(must(NewAuthority("farm")).Issue(aMount, time.Hour)))
	f.Fuzz(func(t *testing.T, text []byte) {
		if c, err := Parse(text); err == nil && RoleName(c.Role) == "" {
			t.Errorf("it has the role %d", c.Role)
		}
	})
}

// BenchmarkStream sends 1 MiB at a time over loopback, with and without the socket's buffers.
func BenchmarkStream(b *testing.B) {
	n := join(b, must(NewAuthority("farm")), aServer, time.Hour)
	plain := &tls.Config{Certificates: []tls.Certificate{n.Credential().pair}, InsecureSkipVerify: true, DynamicRecordSizingDisabled: true}
	type side = func(net.Conn, *tls.Config) *tls.Conn
	for name, secure := range map[string]func(net.Conn, side) net.Conn{
		"bare":     func(tcp net.Conn, side side) net.Conn { return side(tcp, plain) },
		"buffered": func(tcp net.Conn, side side) net.Conn { return n.secure(tcp, side, paddock.AnyRole) },
	} {
		b.Run(name, func(b *testing.B) {
			listener := must(net.Listen("tcp", "127.0.0.1:0"))
			defer listener.Close()
			sender := secure(must(net.Dial("tcp", listener.Addr().String())), tls.Client)
			defer sender.Close()
			receiver := secure(must(listener.Accept()), tls.Server)
			defer receiver.Close()
			go func() {
				sender.Write([]byte{0}) // shakes hands, as Dial would have
				for piece := make([]byte, 1<<20); ; {
					if _, err := sender.Write(piece); err != nil {
						return
					}
				}
			}()
			piece := make([]byte, 1<<20)
			b.SetBytes(int64(len(piece)))
			for b.Loop() {
				must(io.ReadFull(receiver, piece))
			}
		})
	}
}

func TestAnOfferNeverWaitsAndWhatItLeavesIsSentInOrder(t *testing.T) {
	n := join(t, must(NewAuthority("farm")), aServer, time.Hour)
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	sender := n.secure(must(net.Dial("tcp", listener.Addr().String())), tls.Client, paddock.AnyRole)
	receiver := n.secure(must(listener.Accept()), tls.Server, paddock.AnyRole)
	defer receiver.Close()
	go receiver.Handshake()
	if err := sender.Handshake(); err != nil {
		t.Fatal(err)
	}
	var offered []byte
	for sent := true; sent; { // nobody reads yet, so the socket fills
		offer := make([]byte, wire.MaxOfferBytes)
		rand.Read(offer)
		offered, sent = append(offered, offer...), must(sender.Offer(offer))
	}
	go func() {
		defer sender.Close()
		sender.Write(nil)
	}()
	if got, _ := io.ReadAll(receiver); !bytes.Equal(got, offered) {
		t.Fatalf("%d bytes of %d arrived, or they differ", len(got), len(offered))
	}
}
