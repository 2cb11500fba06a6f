package cluster

import (
	"bytes"
	"encoding/json"
	"fmt"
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

func TestReplicasGrowUnlessADescriptionShowsThatTheirNumberWasAskedFor(t *testing.T) {
	for _, test := range []struct {
		founders, replicas int
		says               string
		grow               bool
	}{{1, 1, "", true}, {3, 3, "", true}, {7, 5, "", true}, {5, 3, "", false}, {3, 3, `"replicas_grow":false,`, false}, {5, 3, `"replicas_grow":true,`, true}} {
		saved := Config{Version: configVersion, Partitions: 1, Replicas: test.replicas, Copies: 1, Lease: Duration{minLease}, Block: []Server{{Name: "block1", Addr: "b1:7410"}}}
		for i := range test.founders {
			saved.Meta = append(saved.Meta, Server{Name: fmt.Sprint("meta", i), Addr: fmt.Sprintf("m%d:7400", i)})
		}
		text, _ := json.Marshal(saved)
		var loaded Config
		if err := loaded.decode(bytes.Replace(text, []byte(`"replicas_grow":false,`), []byte(test.says), 1)); err != nil || loaded.ReplicasGrow != test.grow {
			t.Errorf("%+v: got %v, %v", test, loaded.ReplicasGrow, err)
		}
	}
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
