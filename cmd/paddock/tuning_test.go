package main

import (
	"io"
	"net/http"
	"regexp"
	"strconv"
	"testing"

	"github.com/paddockfs/paddock/internal/lab/clustertest"
	"github.com/paddockfs/paddock/internal/store"
)

func TestAMetadataServersCollectorKeepsToTwiceItsMemory(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--meta", "1", "--block", "1", "--mounts", "0")
	clustertest.Eventually(t, "the collector has a limit", func() bool {
		response, err := http.Get("http://" + c.Node("meta1").Metrics + "/metrics")
		must(t, err)
		defer response.Body.Close()
		metrics, err := io.ReadAll(response.Body)
		must(t, err)
		limit, err := strconv.ParseFloat(string(regexp.MustCompile(`\ngo_gc_gomemlimit_bytes (\S+)`).FindSubmatch(metrics)[1]), 64)
		return err == nil && limit > store.DefaultMemoryBytes && limit-ballastBytes < 2*store.DefaultMemoryBytes
	})
}
