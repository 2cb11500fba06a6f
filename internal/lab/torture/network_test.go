package torture

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/paddockfs/paddock/internal/cluster"
)

// connected returns a network, and both ends of a connection from a mount to a server.
func connected(t *testing.T) (n *network, mount, server net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if n, err = newNetwork([]cluster.Node{{Name: "mount"}, {Name: "server", Addr: listener.Addr().String()}}); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(n.close)
	if mount, err = net.Dial("tcp", n.relays[0].listener.Addr().String()); err != nil {
		t.Fatal(err)
	}
	if server, err = listener.Accept(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { mount.Close(); server.Close() })
	return n, mount, server
}

func TestAHeldWriteArrivesAfterItsSenderHasDied(t *testing.T) {
	n, mount, server := connected(t)
	undo := impair(n.lanes("mount", "server"), 1, 0)
	io.WriteString(mount, "late")

	io.WriteString(server, "!")
	if _, err := io.ReadFull(mount, make([]byte, 1)); err != nil {
		t.Fatalf("the other direction is held too: %v", err)
	}
	mount.Close()
	server.SetReadDeadline(time.Now().Add(100 * time.Millisecond))
	if _, err := server.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("something got through the hold: %v", err)
	}

	undo()
	server.SetReadDeadline(time.Time{})
	if got, err := io.ReadAll(server); string(got) != "late" || err != nil {
		t.Fatalf("got %q, %v", got, err)
	}
}

func TestBytesStayInOrderWhetherOrNotTheyWereHeld(t *testing.T) {
	n, mount, server := connected(t)
	sent := make([]byte, 4<<20)
	rand.Read(sent)
	go func() {
		defer mount.Close()
		for part := range slices.Chunk(sent, 100_000) {
			undo := impair(n.lanes("mount", "server"), int(part[0]%2), 0)
			mount.Write(part[:len(part)/2])
			undo()
			mount.Write(part[len(part)/2:])
		}
	}()
	if got, err := io.ReadAll(server); !bytes.Equal(got, sent) || err != nil {
		t.Fatalf("%d of %d bytes came, or others: %v", len(got), len(sent), err)
	}
}
