package torture

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/paddockfs/paddock/internal/cluster"
	"github.com/paddockfs/paddock/internal/meta/check"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// fullSpeed is more inodes a second than any scrubber checks.
	fullSpeed   = 1_000_000_000
	upkeepPause = 200 * time.Millisecond
)

// Upkeep is what the servers did in the background while faults struck, by their own counters.
// What one counted in the moment before it was killed is missing.
type Upkeep struct {
	ScrubberPasses int64 `json:"scrubber_passes"`
	ScrubbedFiles  int64 `json:"scrubbed_files"`
	CompactedBytes int64 `json:"compacted_bytes"`
}

// hurryScrubber sets the servers' own scrubber to full speed, until restore.
func (t *torture) hurryScrubber(ctx context.Context) (restore func(), err error) {
	var was struct {
		State string
		Rate  int64
	}
	if _, err := t.tool(ctx, healTimeout, &was, "scrub"); err != nil {
		return nil, err
	}
	_, err = t.tool(ctx, healTimeout, nil, "scrub", "--resume", "--rate", fmt.Sprint(fullSpeed))
	return func() {
		state := "--resume"
		if was.State == "paused" {
			state = "--pause"
		}
		t.tool(context.WithoutCancel(ctx), 2*time.Second, nil, "scrub", state, "--rate", fmt.Sprint(was.Rate))
	}, err
}

// beginUpkeep keeps scrubbing and compacting. End stops that, once both have been seen to do some work.
func (t *torture) beginUpkeep(ctx context.Context) (end func()) {
	before := t.upkeep()
	running, stop := context.WithCancel(ctx)
	var duties sync.WaitGroup
	duties.Go(func() { t.keepScrubbing(running) })
	duties.Go(func() { t.keepCompacting(running) })
	for _, n := range t.withRole(cluster.RoleMeta) {
		duties.Go(func() { t.followCounters(running, n) })
	}
	return func() {
		if err := await(ctx, func() error { return t.upkeep().checkAheadOf(before) }); err != nil {
			t.broke(ruleHeals, "%v", err)
		}
		stop()
		duties.Wait()
	}
}

func (t *torture) upkeep() Upkeep {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.report.Upkeep
}

func (u Upkeep) checkAheadOf(before Upkeep) error {
	switch {
	case u.ScrubbedFiles == before.ScrubbedFiles:
		return errors.New("the scrubber has checked no file in this round")
	case u.CompactedBytes == before.CompactedBytes:
		return errors.New("compaction has moved nothing in this round")
	}
	return nil
}

// keepCompacting moves every file's bytes, again and again, under its readers and writers. Faults may break a pass off.
func (t *torture) keepCompacting(ctx context.Context) {
	for wait.For(ctx, upkeepPause) {
		t.tool(ctx, healTimeout, nil, "scrub", "--repack")
	}
}

// followCounters credits the report with what the server's counters gain.
func (t *torture) followCounters(ctx context.Context, n *node) {
	last, _ := readCounters(ctx, n)
	for wait.For(ctx, upkeepPause) {
		now, err := readCounters(ctx, n)
		if err != nil {
			continue
		}
		if now[startedAt] != last[startedAt] {
			last = nil
		}
		for name, value := range now {
			if gain := int64(value - last[name]); gain > 0 {
				t.credit(n, name, gain)
			}
		}
		last = now
	}
}

// startedAt tells one life of a server from the next, whose counters begin again.
const startedAt = "process_start_time_seconds"

func (t *torture) credit(n *node, counter string, gain int64) {
	labels, found := strings.CutPrefix(counter, "paddock_scrub_findings_total")
	// A finding is counted only when it has been dealt with, which may be after the rot is over.
	planted := strings.Contains(labels, check.BadCopy.String()) && t.rotten.since(time.Now().Add(-recovery))
	if found && !planted {
		t.broke(ruleRepairable, "the scrubber on %s found %d of %s; see %s", n.Name, gain, labels, n.Log)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	switch counter {
	case "paddock_scrub_passes_total":
		t.report.Upkeep.ScrubberPasses += gain
	case "paddock_scrub_files_total":
		t.report.Upkeep.ScrubbedFiles += gain
	case "paddock_reclaim_compacted_bytes_total":
		t.report.Upkeep.CompactedBytes += gain
	}
}

// readCounters returns the node's metrics, by name and labels.
func readCounters(ctx context.Context, n *node) (map[string]float64, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+n.Metrics+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	counters, lines := map[string]float64{}, bufio.NewScanner(response.Body)
	for lines.Scan() {
		line := lines.Text()
		if at := strings.LastIndexByte(line, ' '); at > 0 && line[0] != '#' {
			counters[line[:at]], _ = strconv.ParseFloat(line[at+1:], 64)
		}
	}
	return counters, lines.Err()
}
