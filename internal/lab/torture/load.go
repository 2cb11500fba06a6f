package torture

import (
	"context"
	"fmt"
	"io"
	"net/rpc"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/cluster"
	"github.com/paddockfs/paddock/internal/lab/history"
	"github.com/paddockfs/paddock/internal/wait"
)

// The load runs in a process of its own, for two reasons. A call on a broken mount
// can block a thread for ever, and the torture must outlive that to report it. And a
// process with files open on a mount must not fork: its child would flush them, which
// publishes half-written files, and hangs if the mount is paused.

const (
	// LoadCommand is the command of the program that calls ServeLoad.
	LoadCommand = "torture-load"

	// recovery is how long after a fault a call may still wait, or fail because of it.
	recovery = 20 * time.Second
	// auditTimeout bounds reading everything back, and judgePatience the check of one history.
	auditTimeout  = 2 * time.Minute
	judgePatience = time.Minute
	// hungAfter is how long the load's process may take over any step but judging.
	hungAfter = auditTimeout + time.Minute
)

// An Order tells the load's process what to do.
type Order struct {
	Cluster       *cluster.Config
	Dir, Evidence string
	// Leftovers matches the directories of a main job that could not clean up.
	Leftovers string
	Seed      uint64
	Round     int
	// HasTimeline says that snapshots are taken.
	HasTimeline bool
}

// A Notice tells the load's process of a fault.
type Notice struct {
	What    string
	Excuses []string
	// Full says that disks are about to be full.
	Full bool
}

// A Player is the load's process, as net/rpc sees it.
type Player struct {
	epochs   func(context.Context) (*api.EpochsReply, error)
	order    Order
	load     *history.Load
	record   *history.Record
	timeline history.Timeline
	// stopWatching ends the polling of epochs and the timeline, and waits for them.
	stopWatching func()

	mu    sync.Mutex
	ended []func()
}

type pipe struct {
	io.Reader
	io.WriteCloser
}

// ServeLoad obeys the torture that started this process, until that hangs up.
func ServeLoad(epochs func(context.Context) (*api.EpochsReply, error)) error {
	server := rpc.NewServer()
	if err := server.Register(&Player{epochs: epochs}); err != nil {
		return err
	}
	server.ServeConn(pipe{os.Stdin, os.Stdout})
	return nil
}

// top returns the torture's directory, as each mount has it.
func (o *Order) top() (paths []string) {
	for _, n := range cluster.WithRole(o.Cluster.Nodes, cluster.RoleMount) {
		paths = append(paths, filepath.Join(n.Mountpoint, o.Dir))
	}
	return paths
}

// Start begins a round. The files of the round before are deleted meanwhile, as far as faults allow.
func (p *Player) Start(order Order, _ *struct{}) (err error) {
	p.order = order
	round := func(top string, number int) string { return filepath.Join(top, fmt.Sprint("round", number)) }
	tops := order.top()
	if err := os.MkdirAll(round(tops[0], order.Round), 0o755); err != nil {
		return err
	}
	config := history.Config{Seed: order.Seed, Pause: 20 * time.Millisecond, Hold: order.Cluster.Lease.Duration * 3 / 2,
		MaxWriteBytes: 3 << 20, Recovery: recovery}
	for i, n := range cluster.WithRole(order.Cluster.Nodes, cluster.RoleMount) {
		config.Mounts = append(config.Mounts, history.Mount{Name: n.Name, FS: history.Directory(round(tops[i], order.Round))})
	}
	if p.load, err = history.Start(config); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	var watching sync.WaitGroup
	watching.Go(func() { p.watchEpochs(ctx) })
	if p.timeline.Dir = round("", order.Round); order.HasTimeline {
		watching.Go(func() { p.keepTimeline(ctx) })
	}
	p.stopWatching = func() { cancel(); watching.Wait() }
	go func() {
		for turn := 0; wait.For(ctx, time.Second); turn++ {
			os.RemoveAll(round(tops[turn%len(tops)], order.Round-1))
		}
	}()
	return nil
}

func (p *Player) watchEpochs(ctx context.Context) {
	for wait.For(ctx, 100*time.Millisecond) {
		asking, cancel := context.WithTimeout(ctx, time.Second)
		asked := p.load.Now()
		if reply, err := p.epochs(asking); err == nil {
			p.load.SawEpochs(asked, reply.Epochs)
		}
		cancel()
	}
}

// Begin records that a fault is about to begin, and has calls under way when it does.
func (p *Player) Begin(notice Notice, number *int) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if *number = len(p.ended); notice.Full {
		p.ended = append(p.ended, p.load.FullDisks(notice.What))
	} else {
		p.ended = append(p.ended, p.load.Fault(notice.What, notice.Excuses...))
	}
	p.load.Hurry()
	return nil
}

// End records that a fault is over.
func (p *Player) End(number int, _ *struct{}) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.ended[number]()
	return nil
}

// Finish stops the load and reads everything back.
func (p *Player) Finish(struct{}, *struct{}) error {
	ctx, cancel := context.WithTimeout(context.Background(), auditTimeout)
	defer cancel()
	p.record = p.load.Finish(ctx)
	p.stopWatching()
	return nil
}

// Judge checks the record, and saves it if it breaks a rule.
func (p *Player) Judge(_ struct{}, verdict *history.Verdict) error {
	if *verdict = *p.record.Judge(judgePatience); verdict.Err() != nil {
		return verdict.Save(p.order.Evidence)
	}
	return nil
}

// Empty deletes the torture's files, and says whether the filesystem has no others.
func (p *Player) Empty(order Order, empty *bool) error {
	top := order.top()[0]
	leftovers, _ := filepath.Glob(filepath.Join(filepath.Dir(top), order.Leftovers))
	for _, dir := range append(leftovers, top) {
		if err := os.RemoveAll(dir); err != nil {
			return err
		}
	}
	others, err := os.ReadDir(filepath.Dir(top))
	*empty = len(others) == 0
	return err
}

// A loadProcess is the torture's hold on a Player.
type loadProcess struct {
	command *exec.Cmd
	client  *rpc.Client
}

func (t *torture) spawnLoad() (*loadProcess, error) {
	log, err := appendTo(filepath.Join(t.evidence, "load.log"))
	if err != nil {
		return nil, err
	}
	defer log.Close()
	command := exec.Command(t.Program, LoadCommand, "--config", t.Cluster.Path)
	command.Stderr, command.SysProcAttr = log, &syscall.SysProcAttr{Setsid: true}
	orders, err := command.StdinPipe()
	if err != nil {
		return nil, err
	}
	answers, err := command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, err
	}
	return &loadProcess{command, rpc.NewClient(pipe{answers, orders})}, nil
}

func (t *torture) order() Order {
	return Order{Cluster: t.Cluster, Dir: t.dir, Evidence: t.evidence, HasTimeline: t.uses(featureSnapshots),
		Leftovers: fmt.Sprintf("render-%d-*", t.renderSeed())}
}

func (l *loadProcess) call(ctx context.Context, method string, request, reply any) error {
	select {
	case call := <-l.client.Go("Player."+method, request, reply, nil).Done:
		return call.Error
	case <-ctx.Done():
		return ctx.Err()
	}
}

// watched makes a call that touches the mounts. If it hangs, the process lists its goroutines in its log.
func (l *loadProcess) watched(ctx context.Context, method string, request, reply any) error {
	patience, cancel := context.WithTimeout(ctx, hungAfter)
	defer cancel()
	err := l.call(patience, method, request, reply)
	if ctx.Err() == nil && patience.Err() != nil {
		l.command.Process.Signal(syscall.SIGQUIT)
		time.Sleep(time.Second)
		return fmt.Errorf("a call on a mount is still hung after %v with no fault; see load.log", hungAfter)
	}
	return err
}

// announce ignores errors. If the process has died, finish will say so.
func (l *loadProcess) announce(notice Notice) (ended func()) {
	var number int
	l.call(context.Background(), "Begin", notice, &number)
	return func() { l.call(context.Background(), "End", number, nil) }
}

func (l *loadProcess) finish(ctx context.Context) (*history.Verdict, error) {
	if err := l.watched(ctx, "Finish", struct{}{}, nil); err != nil {
		return nil, err
	}
	verdict := new(history.Verdict)
	return verdict, l.call(ctx, "Judge", struct{}{}, verdict)
}

// close does not wait, because a process that is stuck in a mount cannot die before the mount does.
func (l *loadProcess) close() {
	l.command.Process.Kill()
	go l.command.Wait()
}
