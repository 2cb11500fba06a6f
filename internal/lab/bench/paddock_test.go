package bench_test

import (
	"encoding/json"
	"encoding/xml"
	"slices"
	"strings"
	"testing"

	"github.com/paddockfs/paddock/internal/lab/bench"
	"github.com/paddockfs/paddock/internal/lab/clustertest"
)

func TestTheMainJobOutlivesAPausedAndAKilledMount(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--mounts", "3")
	result := clustertest.Run(t, "bench", "render", "--mounts", c.Mount(1)+","+c.Mount(2)+","+c.Mount(3), "--victims", c.Mount(3),
		"--textures", "1MB", "--rate", "30", "--warmup", "0s", "--duration", "8s", "--keep", "1s", "--fault-every", "4s", "--check-every", "1", "--audit", "--leave", "--json")
	var r bench.Result
	if err := json.Unmarshal([]byte(result.Stdout), &r); err != nil || result.Code != 0 {
		t.Fatalf("exit status %d: %+v\n%s", result.Code, r.Tally, result.Stderr)
	}
	var events []string
	for _, second := range r.Timeline {
		events = append(events, second.Events...)
	}
	if !slices.Equal(events, []string{"pause " + c.Mount(3), "kill " + c.Mount(3)}) || r.Checked == 0 || r.Victims.Errors == 0 {
		t.Errorf("events %q, survivors %+v, victims %+v", events, r.Tally, r.Victims)
	}
}

func TestClientsNeedNoMounts(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--mounts", "0")
	var r bench.Result
	c.JSON(&r, "bench", "hotdir", "--clients", "3", "--rate", "50", "--duration", "2s", "--check-every", "1")
	if r.Checked == 0 || len(r.Mounts) != 3 {
		t.Errorf("%+v", r.Tally)
	}
}

func TestAComparisonShowsEveryRunAndItsWrongAnswers(t *testing.T) {
	var c bench.Comparison
	for _, rate := range []float64{3000, 1000, 2000} {
		c.Add("A & B", &bench.Result{Load: "render", Tally: bench.Tally{Unit: "files", PerSecond: rate, Wrong: 1}})
	}
	var table, chart strings.Builder
	c.WriteTable(&table)
	c.WriteChart(&chart, "<caption>")
	if !strings.Contains(table.String(), "3,000 / 1,000 / 2,000") || !strings.Contains(chart.String(), ">2,000 ") || !strings.Contains(chart.String(), "3 wrong answers") {
		t.Errorf("%s\n%s", &table, &chart)
	}
	if err := xml.Unmarshal([]byte(chart.String()), new(struct{})); err != nil {
		t.Error(err)
	}
}
