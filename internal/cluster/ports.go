package cluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
)

// Ports are taken from aligned runs, and only from a run that is wholly free. So
// while any node of a cluster runs, its stopped neighbours' ports are left alone too.
const (
	portsPerRun = 16
	lowestPort  = 10240
	highestPort = 65535
)

// FreeAddrs returns n free loopback addresses. They lie outside the range from which
// the kernel picks ports for outgoing connections, so they stay free across a restart.
func FreeAddrs(n int) ([]string, error) {
	low, high := 32768, 60999
	if text, err := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range"); err == nil {
		fmt.Sscan(string(text), &low, &high)
	}
	span := (n + portsPerRun - 1) / portsPerRun * portsPerRun
	const tries = 2000
	for try := range tries {
		first := lowestPort + portsPerRun*rand.N((highestPort-lowestPort)/portsPerRun)
		ephemeral := first <= high && first+span > low
		if ephemeral && try < tries/2 { // some hosts leave no other ports
			continue
		}
		if addrs := probe(first, span); addrs != nil {
			return addrs[:n], nil
		}
	}
	return nil, errors.New("found no free ports on 127.0.0.1")
}

func probe(first, count int) (addrs []string) {
	for port := first; port < first+count; port++ {
		addr := fmt.Sprint("127.0.0.1:", port)
		listener, err := net.Listen("tcp", addr)
		if err != nil {
			return nil
		}
		listener.Close()
		addrs = append(addrs, addr)
	}
	return addrs
}
