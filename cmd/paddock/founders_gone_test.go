package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/cluster"
	"github.com/paddockfs/paddock/internal/lab/clustertest"
	"github.com/paddockfs/paddock/internal/net/route"
)

func TestServersRestartWhenOnlyAddedMetadataServersAreUp(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--block", "2", "--mounts", "0")
	for _, name := range []string{"meta4", "meta5"} {
		c.Must("meta", "add", name, startExtraMeta(t, c, name).Addr)
	}
	c.Must("meta", "drain", "meta1")
	c.Must("meta", "drain", "meta2")
	c.AwaitHealth()
	kept := c.Node("meta3")
	clustertest.Eventually(t, "the founder has noted the others", func() bool {
		peers, _ := os.ReadFile(filepath.Join(kept.Data, "peers"))
		return len(strings.Fields(string(peers))) == 5
	})
	c.Kill("meta1", "meta2", "meta3", "block1")

	manifests, _ := filepath.Glob(filepath.Join(kept.Data, "store", "state", "MANIFEST-*"))
	for _, manifest := range manifests {
		must(t, os.WriteFile(manifest, []byte(strings.Repeat("rot", 1000)), 0o600))
	}
	c.Restart("block1")
	clustertest.Eventually(t, "the block server admits callers", func() bool {
		return answers(t, c, cluster.AdminName, c.Node("block1").Addr, block.Describe)
	})
	c.Restart("meta3")
	clustertest.Eventually(t, "the damaged founder serves", func() bool { return answers(t, c, cluster.AdminName, kept.Addr, route.GetMap) })
	if !strings.Contains(c.Log("meta3"), "the store is damaged") {
		t.Error("nothing was damaged")
	}
}

func TestARevocationIsTakenToBlockServersWithoutALeader(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--mounts", "0")
	c.Must("credential", "issue", "stolen")
	c.Kill("meta1", "meta2", "block1")
	if result := c.Run("credential", "revoke", "stolen"); result.Code != 0 || !strings.Contains(result.Stderr, "block1") {
		t.Errorf("the server that was down is not named: %+v", result)
	}
}
