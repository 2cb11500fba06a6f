package main

import (
	"strings"
	"testing"
)

func TestStatusNamesNodesOnlyIfTheirVersionsDiffer(t *testing.T) {
	for version, want := range map[string]string{
		"v2": "Version: v2\n",
		"v1": "Version: v1 on r1\nVersion: v2 on meta1\n",
	} {
		s := status{
			Servers: []serverStatus{{Name: "meta1", Version: "v2"}, {Name: "silent"}},
			Mounts:  []mountStatus{{Name: "r1", State: stateLive, Version: version}, {Name: "gone", State: stateFenced, Version: "v0"}},
		}
		var got strings.Builder
		if s.describeVersions(&got); got.String() != want {
			t.Errorf("status says %q, not %q", &got, want)
		}
	}
}
