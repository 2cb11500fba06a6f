package cluster

import (
	"net"
	"os"
	"strings"
	"testing"
)

func FuzzADescriptionThatLoadsKeepsItsServersInsideItsDirectory(f *testing.F) {
	f.Add([]byte(`{"version": 1, "partitions": 4, "replicas": 1, "copies": 1, "lease": "10s",
		"meta_servers": [{"name": "meta1", "addr": "m1:7400"}], "block_servers": [{"name": "block1", "addr": "b1:7410"}]}`))
	f.Add([]byte(`{"version": 1, "partitions": 4, "replicas": 1, "copies": 1, "lease": "10s",
		"meta_servers": [{"name": "../..", "addr": "m1:7400"}], "block_servers": [{"name": "block1", "addr": "b1:7410"}]}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		c := &Config{Path: "/farm/" + ConfigName}
		if c.decode(text) != nil {
			return
		}
		for _, s := range c.Servers() {
			if path := c.DataPath(s.Name); !strings.HasPrefix(path, "/farm/data/") {
				t.Errorf("%q would keep its data in %s", s.Name, path)
			}
		}
	})
}

func TestFreeAddrsAreNeverGivenTwiceNorAmongThePortsOfOutgoingConnections(t *testing.T) {
	text, err := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	if err != nil {
		t.Fatal(err)
	}
	ephemeral := strings.Fields(string(text))
	low, _ := net.LookupPort("tcp", ephemeral[0])
	high, _ := net.LookupPort("tcp", ephemeral[1])
	avoidable := low >= lowestPort+4000 || high <= highestPort-4000
	given := map[string]bool{}
	for range 75 {
		addrs, err := FreeAddrs(20)
		if err != nil || len(addrs) != 20 {
			t.Fatalf("got %v, %v", addrs, err)
		}
		for _, addr := range addrs {
			if given[addr] {
				t.Fatalf("%s was given twice", addr)
			}
			given[addr] = true
			if parsed, _ := net.ResolveTCPAddr("tcp", addr); avoidable && parsed.Port >= low && parsed.Port <= high {
				t.Fatalf("%s is within %d-%d", addr, low, high)
			}
		}
	}
}
