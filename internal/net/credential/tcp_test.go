package credential

import (
	"net"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func TestASocketThatBeginsWithBBRDoesWithout(t *testing.T) {
	var control string
	config := net.ListenConfig{Control: func(network, addr string, socket syscall.RawConn) (err error) {
		socket.Control(func(fd uintptr) { err = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "bbr") })
		if err != nil {
			t.Skipf("this host gives no BBR: %v", err)
		}
		err = shunBBR(network, addr, socket)
		socket.Control(func(fd uintptr) { control, _ = unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION) })
		return err
	}}
	listener, err := config.Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if control != "reno" {
		t.Errorf("the socket has %q", control)
	}
}
