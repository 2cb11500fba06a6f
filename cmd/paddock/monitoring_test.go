package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/paddockfs/paddock/internal/cluster"
	"github.com/paddockfs/paddock/internal/lab/clustertest"
)

const deployDir = "../../deploy"

func needs(t *testing.T, program, debianPackage string) string {
	path, err := exec.LookPath(program)
	if err != nil {
		t.Fatalf("this test needs %s; run \"apt-get install %s\"", program, debianPackage)
	}
	return path
}

// A prometheusServer is a real one, at this address, that scrapes a cluster and has its alert rules.
type prometheusServer string

func startPrometheus(t *testing.T, c *clustertest.Cluster) prometheusServer {
	var targets []string
	for _, server := range c.Servers() {
		targets = append(targets, server.Metrics)
	}
	rules, err := filepath.Abs(deployDir + "/prometheus/alerts.yml")
	must(t, err)
	addrs, err := cluster.FreeAddrs(1)
	must(t, err)
	config, err := json.Marshal(map[string]any{ // JSON is YAML
		"global":         map[string]string{"scrape_interval": "2s", "evaluation_interval": "1s"},
		"rule_files":     []string{rules},
		"scrape_configs": []any{map[string]any{"job_name": "paddock", "static_configs": []any{map[string]any{"targets": targets}}}},
	})
	must(t, err)
	dir := t.TempDir()
	writeFile(t, dir+"/config.yml", string(config))
	command := exec.CommandContext(t.Context(), needs(t, "prometheus", "prometheus"),
		"--config.file", dir+"/config.yml", "--storage.tsdb.path", dir+"/data", "--web.listen-address", addrs[0])
	must(t, command.Start())
	t.Cleanup(func() { command.Wait() })
	return prometheusServer(addrs[0])
}

// finds reports whether the query gives any series.
func (p prometheusServer) finds(query string) bool {
	response, err := http.PostForm("http://"+string(p)+"/api/v1/query", url.Values{"query": {query}})
	if err != nil {
		return false
	}
	defer response.Body.Close()
	var answer struct{ Data struct{ Result []any } }
	return json.NewDecoder(response.Body).Decode(&answer) == nil && len(answer.Data.Result) > 0
}

func TestPromtoolAcceptsTheConfigurationAndItsRules(t *testing.T) {
	if output, err := exec.Command(needs(t, "promtool", "prometheus"), "check", "config", deployDir+"/prometheus/prometheus.yml").CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, output)
	}
}

func TestARealPrometheusFillsEveryPanelAndRaisesAnAlert(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--mounts", "3")
	prometheus := startPrometheus(t, c)
	startFarm(t, c, nil)
	c.Must("fence", "mount3")
	if set := clustertest.Run(t, "quota", "set", c.Mount(1), "--bytes", "1PB"); set.Code != 0 {
		t.Fatal(set.Stderr)
	}

	var dashboard struct {
		Panels []struct {
			Title   string
			Targets []struct{ Expr string }
		}
	}
	text, err := os.ReadFile(deployDir + "/grafana/paddock.json")
	must(t, err)
	must(t, json.Unmarshal(text, &dashboard))
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			query := strings.ReplaceAll(target.Expr, "$__rate_interval", "1m")
			clustertest.Eventually(t, fmt.Sprintf("%q has data from %s", panel.Title, query), func() bool { return prometheus.finds(query) })
		}
	}

	rules, err := os.ReadFile(deployDir + "/prometheus/alerts.yml")
	must(t, err)
	for _, metric := range regexp.MustCompile(`paddock_\w+`).FindAllString(string(rules), -1) {
		// A healthy filesystem has no findings to count.
		if metric != "paddock_scrub_findings_total" {
			// One scrape that times out takes away all of its server's series until the next.
			clustertest.Eventually(t, "a server has "+metric+", which an alert rests on", func() bool { return prometheus.finds(metric) })
		}
	}
	c.Kill("block3")
	clustertest.Eventually(t, "an alert names the dead server", func() bool {
		return prometheus.finds(`ALERTS{alertname="PaddockServerIsDown", server="block3"}`)
	})
}

func TestProfilesAreServedOnlyWhenAskedFor(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--meta", "1", "--block", "1", "--mounts", "1")
	get := func(node, path string) int {
		response, err := http.Get("http://" + c.Node(node).Metrics + path)
		must(t, err)
		response.Body.Close()
		return response.StatusCode
	}
	if got := get("meta1", "/debug/pprof/heap"); got != http.StatusNotFound || c.Node("mount1").Metrics != "" {
		t.Errorf("unasked, a server gave %d, and a mount listens at %q", got, c.Node("mount1").Metrics)
	}
	c.Must("down")
	c.Up("--pprof")
	for _, n := range c.Nodes {
		if heap, metrics := get(n.Name, "/debug/pprof/heap"), get(n.Name, "/metrics"); heap != http.StatusOK || metrics != http.StatusOK {
			t.Errorf("%s gave %d and %d", n.Name, heap, metrics)
		}
	}
}
