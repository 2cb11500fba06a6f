// Package torture runs a cluster of real processes and real mounts under load,
// does to it what a seed says, and has package history judge every answer.
//
// A run is a series of rounds. In each, a child process puts a fresh load on the
// mounts while storms of overlapping faults pass over the cluster. Then the
// cluster must become whole by itself, and the round's record is judged. Rounds
// bound the memory and disk that a long run needs, and stop it soon after a failure.
//
// After the last round the mounts are killed. The checker must then find nothing,
// and deleting every file must empty the block servers.
package torture

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/paddockfs/paddock/internal/cluster"
	"github.com/paddockfs/paddock/internal/lab/history"
	"github.com/paddockfs/paddock/internal/wait"
)

const roundLength = 60 * time.Second

// A Config describes a run.
type Config struct {
	// Program is the paddock command.
	Program string
	// Cluster is one that "paddock up" made. Its nodes are left running if they were found so.
	Cluster  *cluster.Config
	Seed     uint64
	Duration time.Duration
	// Rate is the files a second of the main job that runs beside the recorded load.
	Rate int
	// Faults names the kinds to draw from. None means all that the cluster allows.
	Faults []string
	// Hold keeps a fenced mount held until the torture releases it. Otherwise it resumes by itself.
	Hold bool
	// Features has the seed turn on some of the trash, "paddock rm", ACLs, quotas, snapshots and a backup.
	Features bool
	// Backlog is how many files each round deletes, beside a trash, quotas and a snapshot.
	Backlog  int
	Progress io.Writer
}

// A Report says what was done and what was found.
type Report struct {
	Seed    uint64         `json:"seed"`
	Passed  bool           `json:"passed"`
	Seconds float64        `json:"seconds"`
	Rounds  int            `json:"rounds"`
	Faults  map[string]int `json:"faults"`
	// Scrubs counts the passes of "scrub --once", which run beside the servers' own.
	Scrubs int    `json:"scrubs"`
	Upkeep Upkeep `json:"upkeep"`
	// Releases counts the held mounts that were let back in.
	Releases int `json:"releases,omitempty"`
	// Features were turned on, and Shots went through them.
	Features []string `json:"features,omitempty"`
	Shots    int      `json:"shots,omitempty"`
	// Files were published by the main job.
	Files int64 `json:"files"`
	// Calls were judged. Of those, Unknown had no known outcome. Errors were excused by a fault, or are violations.
	Calls      int                 `json:"calls"`
	Unknown    int                 `json:"unknown_outcomes"`
	Errors     int                 `json:"errors"`
	Violations []history.Violation `json:"violations"`
	// Omitted lists the checks and faults that this cluster or machine ruled out.
	Omitted []string `json:"omitted,omitempty"`
	// Evidence is the directory with the record of a failure.
	Evidence string `json:"evidence,omitempty"`
}

// These rules join those of package history.
const (
	// ruleAlive is broken by a node that ends unasked.
	ruleAlive history.Rule = "alive"
	// ruleHeals is broken by a cluster that stays degraded, or a call that stays hung, with no fault left.
	ruleHeals history.Rule = "heals"
	// ruleStops is broken by a server that carries on after a failed sync.
	ruleStops history.Rule = "stops"
	// ruleRepairable is broken by a finding of the checker or the scrubber, or damage to a store that no fault did.
	ruleRepairable history.Rule = "repairable"
	// ruleReclaims is broken by space that outlives every file.
	ruleReclaims history.Rule = "reclaims"
)

type torture struct {
	Config
	began time.Time
	// dir is the name of the load's directory at the top of the filesystem, and evidence a directory beside the cluster's logs.
	dir, evidence string
	nodes         []*node
	network       *network
	deck          deck
	// draining is held for a role while one of its servers is being drained.
	draining map[string]*sync.Mutex
	// sickening is held while a server is sick.
	sickening sync.Mutex
	// These say when ENOSPC, and a bad copy, are to be expected.
	fullDisks, rotten spells
	storming          spells
	// backup is nil until one has been taken.
	backup *backup
	// stop ends the run at the first violation.
	stop context.CancelFunc

	mu     sync.Mutex
	report Report
}

// NewCluster makes a filesystem that suits the torture: it has several partitions,
// a server of each kind to spare for drains, and a short lease.
func NewCluster(path, program string) (*cluster.Config, error) {
	c, err := cluster.NewLocal(path, 4, 3)
	if err != nil {
		return nil, err
	}
	c.Partitions, c.Replicas, c.Copies, c.Lease.Duration = 4, 3, 2, 5*time.Second
	if err := cluster.Init(c); err != nil {
		return nil, err
	}
	if err := c.Plan(program, 4); err != nil {
		return nil, err
	}
	return c, c.Save()
}

// Run tortures the cluster. An error means that it could not, and says nothing of the filesystem.
func Run(ctx context.Context, config Config) (*Report, error) {
	if len(cluster.WithRole(config.Cluster.Nodes, cluster.RoleMount)) < 2 {
		return nil, errors.New("the cluster needs two mounts or more; start it with \"paddock up --mounts 4\"")
	}
	t := &torture{Config: config, began: time.Now(), report: Report{Seed: config.Seed, Faults: map[string]int{}, Violations: []history.Violation{}}}
	t.dir = fmt.Sprintf("torture-%d-%s", t.Seed, t.began.Format("150405"))
	t.evidence = filepath.Join(t.Cluster.Dir(), "logs", t.dir)
	t.draining = map[string]*sync.Mutex{cluster.RoleMeta: {}, cluster.RoleBlock: {}}
	running, stop := context.WithCancel(ctx)
	defer stop()
	t.stop = stop
	go keepTimersPending(ctx)

	for _, n := range t.Cluster.Nodes {
		t.nodes = append(t.nodes, &node{Node: n, t: t})
	}
	var err error
	if t.network, err = newNetwork(t.Cluster.Nodes); err != nil {
		return nil, err
	}
	defer t.network.close()
	if t.deck.kinds, err = t.chooseKinds(); err != nil {
		return nil, err
	}
	t.fitDrives()
	if t.Features {
		t.chooseFeatures()
	}
	if err := os.MkdirAll(t.evidence, 0o755); err != nil {
		return nil, err
	}
	defer t.handBack(t.runningNodes())
	if err = t.takeOver(running); err == nil {
		err = t.play(running)
	}
	return t.conclude(errors.Join(err, ctx.Err()))
}

// keepTimersPending keeps this process, and so every relay and drive, from freezing for a minute.
//
// As of Go 1.26, a thread that enters a blocking call just as the collector stops the world can be
// overlooked. All then waits for the runtime's monitor, which sleeps until the next timer, or else for
// 60 s. The torture has none of its own while it waits for a tool. These are set far ahead, because the
// world may stop just when this goroutine is awake.
func keepTimersPending(ctx context.Context) {
	for wait.For(ctx, 20*time.Millisecond) {
		time.AfterFunc(2*time.Second, func() {})
	}
}

func (t *torture) play(ctx context.Context) error {
	restore, err := t.hurryScrubber(ctx)
	if err != nil {
		return err
	}
	defer restore()
	if t.Hold {
		defer t.releaseHeldMounts(ctx)()
	}
	random := rand.New(rand.NewPCG(t.Seed, 0))
	for left := t.Duration; left > 0 && ctx.Err() == nil; {
		began := time.Now()
		if err := t.round(ctx, random.Uint64(), min(left, roundLength)); err != nil {
			return err
		}
		left -= time.Since(began)
	}
	if ctx.Err() != nil {
		return nil
	}
	if len(t.report.Faults) == 0 {
		t.omit("every fault, since none found its moment")
	}
	return t.examine(ctx)
}

func (t *torture) round(ctx context.Context, seed uint64, length time.Duration) error {
	load, err := t.spawnLoad()
	if err != nil {
		return err
	}
	defer load.close()
	t.report.Rounds++
	t.say("round %d", t.report.Rounds)
	order := t.order()
	order.Seed, order.Round = seed, t.report.Rounds
	if err := load.watched(ctx, "Start", order, nil); err != nil {
		t.blameLoad(ctx, err)
		return nil
	}
	awaitBacklog := t.buildBacklog(ctx, rand.New(rand.NewPCG(seed, 3)))
	var bystanders sync.WaitGroup
	bystanders.Go(func() { t.renderBeside(ctx, length) })
	stopShots := t.keepWorkingOnShots(ctx, rand.New(rand.NewPCG(seed, 1)))
	judgeSnapshots := t.keepTakingSnapshots(ctx, load, rand.New(rand.NewPCG(seed, 2)))
	t.weather(ctx, load, rand.New(rand.NewPCG(seed, 0)), length)
	stopShots()
	bystanders.Wait()
	t.judge(ctx, load)
	judgeSnapshots()
	awaitBacklog()
	t.checkStores(ctx)
	return nil
}

// weather sends storms for about so long, with the scrubber and compaction running, and waits until the cluster is whole.
func (t *torture) weather(ctx context.Context, load *loadProcess, random *rand.Rand, length time.Duration) {
	defer t.beginUpkeep(ctx)()
	t.storms(ctx, load, random, length)
	t.awaitWhole(ctx)
}

func (t *torture) storms(ctx context.Context, load *loadProcess, random *rand.Rand, length time.Duration) {
	for began := time.Now(); t.goesOn(time.Since(began), length) && ctx.Err() == nil; {
		t.checkStores(ctx)
		t.storm(ctx, load, rand.New(rand.NewPCG(random.Uint64(), 0)))
	}
}

// goesOn reports whether a round wants another storm. Some faults lie in wait, and may miss. A run that has hurt
// nothing has shown nothing, so it outlasts its time by up to a round.
func (t *torture) goesOn(spent, length time.Duration) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return spent < length || len(t.report.Faults) == 0 && spent < length+roundLength
}

func (t *torture) judge(ctx context.Context, load *loadProcess) {
	verdict, err := load.finish(ctx)
	if err != nil {
		t.blameLoad(ctx, err)
		return
	}
	t.say("judged %d calls, %d with unknown outcomes", verdict.Calls, verdict.Unknown)
	t.report.Calls += verdict.Calls
	t.report.Unknown += verdict.Unknown
	t.report.Errors += verdict.Errors
	for _, v := range verdict.Violations {
		t.broke(v.Rule, "%s", v.Text)
	}
}

// blameLoad reports that the load failed or hung while no fault was in force.
func (t *torture) blameLoad(ctx context.Context, err error) {
	if ctx.Err() == nil {
		t.broke(ruleHeals, "%v", err)
	}
}

// conclude makes the report. A violation outranks any error that followed from it.
func (t *torture) conclude(err error) (*Report, error) {
	t.mu.Lock()
	report := t.report
	t.mu.Unlock()
	report.Seconds = time.Since(t.began).Seconds()
	if len(report.Violations) > 0 {
		report.Evidence = t.evidence
		for _, n := range t.nodes {
			n.quit()
		}
		return &report, nil
	}
	if err != nil {
		return nil, err
	}
	report.Passed = true
	return &report, os.RemoveAll(t.evidence)
}

func (t *torture) broke(rule history.Rule, format string, args ...any) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.report.Violations = append(t.report.Violations, history.Violation{Rule: rule, Text: fmt.Sprintf(format, args...)})
	t.stop()
}

func (t *torture) omit(what string) {
	t.say("omitted: %s", what)
	t.report.Omitted = append(t.report.Omitted, what)
}

// say tells the user, and keeps the line with the time of day, which is how the nodes' logs are dated.
func (t *torture) say(format string, args ...any) {
	t.mu.Lock()
	defer t.mu.Unlock()
	line := fmt.Sprintf("%6.1f s  %s\n", time.Since(t.began).Seconds(), fmt.Sprintf(format, args...))
	io.WriteString(t.Progress, line)
	if log, err := appendTo(filepath.Join(t.evidence, "faults.log")); err == nil {
		defer log.Close()
		fmt.Fprint(log, time.Now().Format("15:04:05.000"), line)
	}
}

func appendTo(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
}
