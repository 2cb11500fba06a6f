package credential

import (
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// shunBBR gives a socket Reno, which any user may choose, if the host's congestion control is BBR. That takes a spell of losses
// for a policer, and keeps to its rate for up to half a minute after the link has healed. Calls would outlast their patience meanwhile.
func shunBBR(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(fd uintptr) {
		if name, _ := unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION); strings.HasPrefix(name, "bbr") {
			_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno") // a host that forbids it has chosen
		}
	})
}
