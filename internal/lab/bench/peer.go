package bench

import (
	"context"
	"fmt"
	"hash/crc32"
	"net"
	"net/rpc"
	"time"

	"github.com/paddockfs/paddock/internal/wait"
)

// A Claim is what one copy of a run has seen succeed, and so what every other machine must now see.
type Claim struct {
	// Path is an output file. It has these bytes, unless it is Gone.
	Path   string
	Serial uint64
	Size   int64
	Gone   bool
	// Without a Path, the input with this index has been replaced by this version.
	Input   int
	Version uint64
}

// A checker tests the claims of another copy against this copy's mounts, and enters what it finds in this copy's book.
type checker struct {
	run   *run
	scene *scene
}

// Check is called over the network.
func (c checker) Check(claim Claim, _ *struct{}) error {
	r := c.run
	if claim.Path == "" {
		if claim.Input < 0 || claim.Input >= commonInputs {
			return fmt.Errorf("there is no input %d", claim.Input)
		}
		c.scene.confirmed[claim.Input].Store(claim.Version)
		return nil
	}
	// One mount checks every version of a file, because only one that has seen the old can be stale.
	w := &worker{run: r, mount: r.survivors[int(crc32.ChecksumIEEE([]byte(claim.Path)))%len(r.survivors)]}
	m := r.Mounts[w.mount]
	if claim.Gone {
		r.book.aside(w.mount, func() error { return absent(m, claim.Path) })
	} else {
		r.book.counted(w.mount, func() error { return w.read(m, claim.Path, content{claim.Serial, claim.Size}) },
			func(t *Tally) { t.Checked++; t.CheckedForOthers++ })
	}
	return nil
}

// meetPeers connects to the copy that checks this one, and serves the one that this one checks.
// The returned function hangs up, and waits for that other copy to finish too.
func (r *run) meetPeers(ctx context.Context, s *scene) (part func(), err error) {
	if r.Listen == "" {
		return func() {}, nil
	}
	const patience = time.Minute
	listener, err := net.Listen("tcp", r.Listen)
	if err != nil {
		return nil, err
	}
	server, served := rpc.NewServer(), make(chan struct{})
	if err := server.RegisterName("checker", checker{r, s}); err != nil {
		listener.Close()
		return nil, err
	}
	go func() {
		defer close(served)
		conn, err := listener.Accept()
		// While the port stayed open, the kernel would accept the neighbour's next run on it.
		if listener.Close(); err == nil {
			<-r.book.opened
			server.ServeConn(conn)
		}
	}()
	dialing, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for r.peer, err = rpc.Dial("tcp", r.Checker); err != nil; r.peer, err = rpc.Dial("tcp", r.Checker) {
		if !wait.For(dialing, 100*time.Millisecond) {
			listener.Close()
			return nil, fmt.Errorf("the copy at --checker does not answer: %w", err)
		}
	}
	return func() {
		r.hasParted.Store(true)
		r.peer.Close()
		listener.Close()
		select {
		case <-served:
		case <-ctx.Done():
		case <-time.After(patience):
		}
	}, nil
}

// claim has the other copy check something, and returns once it has. A thread that was stuck until after the run has nobody to ask.
func (r *run) claim(c Claim) {
	if err := r.peer.Call("checker.Check", c, &struct{}{}); err != nil && !r.hasParted.Load() {
		r.book.aside(r.survivors[0], func() error { return fmt.Errorf("the copy at --checker: %w", err) })
	}
}
