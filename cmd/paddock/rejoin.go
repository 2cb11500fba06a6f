package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/lease"
	"github.com/paddockfs/paddock/internal/mount"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// A held mount calls the servers at least once in heldPeriod, which is how they come to know of it.
	heldPeriod   = 1500 * time.Millisecond
	releasePause = 250 * time.Millisecond
	// A listing that takes longer than promptListing is made again, but on a slow link none is prompt.
	promptListing = 250 * time.Millisecond
	listingTries  = 3
	// parallelDatings bounds the fences whose ages a release asks for at once.
	parallelDatings = 32
)

// An onFence is the value of --on-fence.
type onFence string

const (
	hold   onFence = "hold"
	resume onFence = "resume"
)

func (o *onFence) String() string { return string(*o) }
func (o *onFence) Type() string   { return "hold|resume" }

func (o *onFence) Set(text string) error {
	if *o = onFence(text); *o != hold && *o != resume {
		return errors.New("it must be hold or resume")
	}
	return nil
}

func (o *onFence) addFlag(command *cobra.Command) {
	*o = hold
	command.Flags().Var(o, "on-fence", "whether a fenced mount refuses changes until \"paddock rejoin\", or rejoins by itself")
}

func newRejoinCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "rejoin MOUNTPOINT",
		Short: "Let a fenced mount on this machine change things again",
		Long: `A fenced mount is held: it keeps reading, and refuses every change as a read-only filesystem does,
since the tasks of its node may have been given to another. End those tasks, and then run this.
It returns once the mount has a new epoch, or at once if the mount was not fenced. Calls that were
under way fail first, and files that were open for writing stay failed.`,
		Example: "  paddock rejoin /mnt/farm",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			return askMount(command.Context(), args[0]+" may not have rejoined", func() error { return mount.Rejoin(args[0]) })
		},
	}
}

func newReleaseCommand() *cobra.Command {
	var (
		target  target
		output  output
		all     bool
		timeout time.Duration
	)
	command := &cobra.Command{
		Use:   "release --dir DIR [--all | NAME...]",
		Short: "Let held mounts change things again, wherever they are",
		Long: `Release does what "paddock rejoin" would on each of the mounts, and returns once they have rejoined.
First end the tasks that they had when they were fenced. It reaches only the mounts that "paddock status"
shows as held: one that is paused or cut off now will be held when it returns. So will one that is
fenced again meanwhile, and the command then fails. Names are as for fence.`,
		Example: `  paddock release --dir /etc/paddock render042 render043
  paddock release --dir /etc/paddock --all`,
		RunE: func(command *cobra.Command, names []string) error {
			if all == (len(names) > 0) {
				return usagef("give either the names of mounts, or --all")
			}
			began := time.Now()
			ctx, cancel := context.WithTimeout(command.Context(), timeout)
			defer cancel()
			console, err := target.connect(ctx)
			if err != nil {
				return err
			}
			defer console.close()
			atFirst, err := console.mounts(ctx)
			if err != nil {
				return err
			}
			released, err := console.release(ctx, names, began, atFirst)
			if err != nil {
				return err
			}
			return output.print(map[string]any{"released": released}, func(w io.Writer) {
				fmt.Fprintf(w, "%s rejoined.\n", english.Plural(len(released), "mount has", "mounts have"))
			})
		},
	}
	target.addFlags(command)
	output.addFlags(command)
	command.Flags().BoolVar(&all, "all", false, "release every mount that is held")
	command.Flags().DurationVar(&timeout, "timeout", time.Minute, "how long to wait for the mounts to rejoin")
	return command
}

// release returns the names of the held mounts that it chose, once each has a later epoch. No names choose all.
// Any fence since it began overrules it, however often it is repeated.
func (c *console) release(ctx context.Context, names []string, began time.Time, atFirst []mountStatus) ([]string, error) {
	held, err := c.heldMounts(ctx, names)
	if err != nil {
		return nil, err
	}
	held, overruled, err := c.quoteFences(ctx, began, held, atFirst)
	released := namesOf(held)
	for err == nil && len(held) > 0 {
		request := &api.ReleaseRequest{}
		for _, m := range held {
			request.Epochs, request.Fences = append(request.Epochs, m.Epoch), append(request.Fences, m.fence)
		}
		var mounts []mountStatus
		// It is repeated because a new leader knows nothing of it.
		if _, err = route.Call(ctx, c.router, paddock.Control, api.Release, request); err == nil {
			mounts, _, err = c.mountsAfter(ctx, releasePause)
		}
		held = slices.DeleteFunc(held, func(old mountStatus) bool {
			now := old.in(mounts)
			if slices.ContainsFunc(mounts, old.hasRejoinedAs) {
				return !now.Held // until the mount takes changes
			}
			if now.fence > old.fence {
				overruled = append(overruled, old.Name)
			}
			return now.fence > old.fence
		})
	}
	if len(held) > 0 {
		return nil, fmt.Errorf("%s may still be held (%w); the mount's log says why", someOf(append(namesOf(held), overruled...)), err)
	}
	if len(overruled) > 0 {
		return nil, fmt.Errorf("a fence that came after this command began keeps %s held; end the tasks there, and release again", someOf(overruled))
	}
	return released, err
}

// quoteFences gives the held mounts their fence numbers as of began, and leaves out those that were fenced since.
// The numbers are those of the listing atFirst. But that may have waited for a leader, so each fence's age is asked for too.
func (c *console) quoteFences(ctx context.Context, began time.Time, held, atFirst []mountStatus) (quoted []mountStatus, overruled []string, _ error) {
	var group errgroup.Group
	group.SetLimit(parallelDatings)
	fencedSince := make([]bool, len(held))
	for i, m := range held {
		group.Go(func() error {
			_, err := lease.FenceAsOf(ctx, c.router, m.Epoch, m.Name, func() time.Duration { return time.Since(began) }, nil)
			if fencedSince[i] = errors.Is(err, paddock.ErrFenced); fencedSince[i] {
				return nil
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, nil, err
	}
	for i, m := range held {
		if m.fence = m.in(atFirst).fence; fencedSince[i] {
			overruled = append(overruled, m.Name)
		} else {
			quoted = append(quoted, m)
		}
	}
	return quoted, overruled, nil
}

// in returns the row of m's epoch in another listing, or an empty one.
func (m mountStatus) in(mounts []mountStatus) mountStatus {
	if i := slices.IndexFunc(mounts, func(other mountStatus) bool { return other.Epoch == m.Epoch }); i >= 0 {
		return mounts[i]
	}
	return mountStatus{}
}

func (m mountStatus) hasRejoinedAs(later mountStatus) bool {
	return later.Name == m.Name && later.Epoch > m.Epoch && later.State == stateLive && !later.mayBeHeld
}

// heldMounts fails if a name is that of no mount that is live or held.
func (c *console) heldMounts(ctx context.Context, names []string) ([]mountStatus, error) {
	isChosen := func(m mountStatus) bool { return len(names) == 0 || slices.ContainsFunc(names, m.isCalled) }
	mounts, err := c.mountsOnceHeard(ctx)
	// Later fences are not waited for, or a farm that keeps fencing nodes could release none.
	unsure := slices.DeleteFunc(slices.Clone(mounts), func(m mountStatus) bool { return !m.mayBeHeld || !isChosen(m) })
	for err == nil && slices.ContainsFunc(unsure, func(m mountStatus) bool { return m.in(mounts).mayBeHeld }) {
		mounts, err = c.mountsOnceHeard(ctx)
	}
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		if !slices.ContainsFunc(mounts, func(m mountStatus) bool { return m.isCalled(name) && (m.Held || m.State == stateLive) }) {
			return nil, fmt.Errorf("no mount called %q is live or held, so none was released; \"paddock status --mounts\" lists the names", name)
		}
	}
	return slices.DeleteFunc(mounts, func(m mountStatus) bool { return !m.Held || !isChosen(m) }), nil
}

// mountsOnceHeard lists the mounts once those that know of their fences have had time to say that they are held.
func (c *console) mountsOnceHeard(ctx context.Context) ([]mountStatus, error) {
	mounts, took, err := c.mountsAfter(ctx, heldPeriod)
	// A leader that kept us waiting may have been paused or cut off, and not have heard the mounts meanwhile.
	for try := 1; err == nil && took > promptListing && try < listingTries; try++ {
		mounts, took, err = c.mountsAfter(ctx, heldPeriod)
	}
	return mounts, err
}

// mountsAfter pauses, and then lists the mounts once the leader has led for long enough to know the held ones. It also returns how long that call took.
func (c *console) mountsAfter(ctx context.Context, pause time.Duration) (mounts []mountStatus, took time.Duration, err error) {
	for err == nil && pause > 0 {
		wait.For(ctx, pause)
		asked := time.Now()
		mounts, pause, err = c.listMounts(ctx)
		took = time.Since(asked)
	}
	return mounts, took, err
}

// isCalled takes HOST for every mount that is called HOST:MOUNTPOINT.
func (m mountStatus) isCalled(name string) bool {
	return m.Name == name || strings.HasPrefix(m.Name, name+":/")
}

func (s *status) held() []mountStatus {
	return slices.DeleteFunc(slices.Clone(s.Mounts), func(m mountStatus) bool { return !m.Held })
}

func namesOf(mounts []mountStatus) []string {
	names := []string{}
	for _, m := range mounts {
		names = append(names, m.Name)
	}
	return names
}

// someOf lists a few of what may be hundreds of names.
func someOf(names []string) string {
	const most = 5
	if len(names) > most {
		return fmt.Sprintf("%s and %d more", printable(strings.Join(names[:most], ", ")), len(names)-most)
	}
	return printable(strings.Join(names, ", "))
}
