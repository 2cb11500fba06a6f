package cluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"syscall"
)

// Many clusters may start and stop at once on one machine, and each must find its ports
// free whenever it comes back. So ports are taken in aligned runs, and a run is passed over
//
//   - while the process that chose it lives, which covers the time until its servers listen;
//   - while any of its ports is in use, which protects the servers that are stopped; and
//   - while any has connections in TIME_WAIT, which is for a minute after the last one stopped.
const (
	portsPerRun = 16
	lowestPort  = 10240
	highestPort = 65535
)

// FreeAddrs returns n free loopback addresses. They lie outside the range from which
// the kernel picks ports for outgoing connections, so they stay free across a restart.
func FreeAddrs(n int) (addrs []string, err error) {
	low, high := 32768, 60999
	if text, err := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range"); err == nil {
		fmt.Sscan(string(text), &low, &high)
	}
	const tries = 10000
	for try := 0; len(addrs) < n; try++ {
		if try == tries {
			return nil, errors.New("found no free ports on 127.0.0.1")
		}
		first := lowestPort + portsPerRun*rand.N((highestPort-lowestPort)/portsPerRun)
		ephemeral := first <= high && first+portsPerRun > low
		if ephemeral && try < tries/2 || !reserve(first) { // some hosts leave no other ports
			continue
		}
		for port := first; port < first+portsPerRun; port++ {
			addrs = append(addrs, fmt.Sprint("127.0.0.1:", port))
		}
	}
	return addrs[:n], nil
}

// reserve claims a run of ports, if they are all unused, for as long as this process lives.
func reserve(first int) bool {
	claim, ok := bind(syscall.AF_UNIX, &syscall.SockaddrUnix{Name: fmt.Sprint("@paddock-ports-", first)})
	if !ok {
		return false
	}
	for port := first; port < first+portsPerRun; port++ {
		probe, ok := bind(syscall.AF_INET, &syscall.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}, Port: port})
		if !ok {
			syscall.Close(claim)
			return false
		}
		syscall.Close(probe)
	}
	return true
}

// bind, unlike net.Listen, leaves SO_REUSEADDR off, and so minds connections in TIME_WAIT.
func bind(family int, addr syscall.Sockaddr) (fd int, ok bool) {
	fd, err := syscall.Socket(family, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return 0, false
	}
	if syscall.Bind(fd, addr) != nil {
		syscall.Close(fd)
		return 0, false
	}
	return fd, true
}
