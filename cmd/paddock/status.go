package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/meta/arena"
	"github.com/paddockfs/paddock/internal/meta/check"
	"github.com/paddockfs/paddock/internal/net/credential"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/speed"
	"github.com/paddockfs/paddock/internal/net/wire"
)

func newStatusCommand() *cobra.Command {
	var (
		target    target
		output    output
		allMounts bool
	)
	command := &cobra.Command{
		Use:   "status --dir DIR",
		Short: "Say whether all is well and, if not, what to do",
		Long: `Status answers within 5 s, whatever is down. It exits with 1 if it could not hear from the
leader of partition 0, and so could not list the mounts. Other problems leave the exit status 0.`,
		Example: `  paddock status --dir /etc/paddock
  paddock status --dir /etc/paddock --json | jq .problems`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			console, err := target.open()
			if err != nil {
				return err
			}
			defer console.close()
			inTime, cancel := context.WithTimeout(command.Context(), leaderTimeout+memberTimeout)
			defer cancel()
			surveyed, foundLoss := make(chan *status, 1), make(chan bool, 1)
			go func() { foundLoss <- console.foundLoss(command.Context()) }()
			awaitsRepair := make(chan bool, 1)
			askingPartitions, stopAsking := context.WithTimeout(command.Context(), leaderTimeout)
			defer stopAsking()
			go func() { awaitsRepair <- console.awaitsRepair(askingPartitions) }()
			openBackup := make(chan *backupStatus, 1)
			go func() {
				open, _ := console.openBackup(command.Context(), leaderTimeout) // the survey reports a silent leader
				openBackup <- open
			}()
			margin := make(chan *arena.Margin, 1)
			go func() { margin <- console.askMargin(inTime) }()
			go func() { surveyed <- settled(command.Context(), console.survey) }()
			if _, err := console.reach(command.Context()); err != nil {
				return err
			}
			revocations := console.spreadNotedRevocations(inTime)
			status := <-surveyed
			jobs, servers := make(chan jobsAnswer, 1), slices.Clone(status.Servers)
			deadline, _ := inTime.Deadline()
			go func() { jobs <- console.askJobs(command.Context(), deadline, servers) }()
			if !revocations.isAnyComplete() { // the servers may have judged their disks during the survey
				revocations = console.spreadNotedRevocations(inTime)
			}
			status.AwaitsAuthority = revocations.awaitAuthority()
			trash := make(chan *trashStatus, 1)
			go func() { trash <- console.trash(inTime) }()
			speeds := make(chan []*speed.Reading, 1)
			go func() { speeds <- console.askSpeeds(inTime, status.Servers) }()
			console.askVersions(inTime, status)
			status.noteSlowServers(<-speeds)
			blockMargin := <-margin
			if len(status.leaderless()) > 0 { // those will not answer
				time.AfterFunc(memberTimeout, stopAsking)
			}
			if <-awaitsRepair {
				status.AwaitsRepair, blockMargin = true, &arena.Margin{}
			}
			status.Margin = status.marginWith(blockMargin)
			status.FoundLoss, status.Backup = <-foundLoss, <-openBackup
			status.Trash = <-trash
			status.adviseOnTrash()
			status.noteJobs(<-jobs)
			if err := output.print(status, func(w io.Writer) { status.describe(w, allMounts) }); err != nil {
				return err
			}
			if status.Leader == "" {
				return fmt.Errorf("partition 0 has no leader that answers; bring back a majority of the metadata servers")
			}
			return nil
		},
	}
	target.addFlags(command)
	output.addFlags(command)
	command.Flags().BoolVar(&allMounts, "mounts", false, "list every mount's epoch")
	return command
}

// foundLoss returns false if the leader does not answer, which the survey reports.
func (c *console) foundLoss(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, leaderTimeout)
	defer cancel()
	state, err := route.Call(ctx, c.router, paddock.Control, check.Scrub, &check.ScrubRequest{})
	return err == nil && state.FoundLoss
}

// awaitsRepair speaks for every partition, and the survey only for partition 0. The survey reports one that does not answer.
func (c *console) awaitsRepair(ctx context.Context) bool {
	awaits := false
	c.router.Do(ctx, paddock.Control, func(ctx context.Context, leader *wire.Client) error {
		state, err := check.GetState.Call(ctx, leader, &wire.Empty{})
		if awaits = err == nil && state.AwaitsRepair; errors.Is(err, paddock.ErrNotServed) {
			return nil // the leader is of level 1, and to ask again would not help
		}
		return err
	})
	return awaits
}

func (s *status) describe(w io.Writer, allMounts bool) {
	// A farm takes nodes back all day, so a held mount must not hold up whoever waits for the servers. Nor must an old loss.
	held := s.held()
	if len(s.Problems) == 0 && (s.FoundLoss || s.AwaitsRepair) {
		fmt.Fprintln(w, "All is well with the servers, but not with every file.")
	} else if len(s.Problems) == 0 && len(held) == 0 && !s.AwaitsAuthority {
		fmt.Fprintln(w, "All is well.")
	} else if len(s.Problems) == 0 {
		fmt.Fprintln(w, "All is well with the servers, but not with every mount.")
	}
	if s.AwaitsAuthority {
		fmt.Fprintf(w, "! The authority is needed: %s.\n", credential.Incomplete)
	}
	if s.AwaitsRepair {
		fmt.Fprintln(w, `! The metadata has gone back in time, so files may seem lost that have only moved. Delete none: stop every mount, and run "paddock fsck --repair".`)
	} else if s.FoundLoss {
		fmt.Fprintln(w, `! A scrub has found files that have lost data. "paddock scrub --once" lists them; replace or delete them, or their snapshots, and run it again.`)
	}
	for _, problem := range s.Problems {
		fmt.Fprintln(w, "!", problem)
	}
	for _, server := range s.Servers {
		if server.Slow != "" {
			fmt.Fprintf(w, "Note: %s is slow beside the others: %s. Work goes round it where it can.\n", server.Name, server.Slow)
		}
		if server.Unsteady {
			fmt.Fprintf(w, "Note: %s has lately fallen silent again and again. Look for lost packets on its link.\n", server.Name)
		}
	}
	if limit := s.lossLimit(); limit != "" {
		fmt.Fprintln(w, "Note:", limit)
	}
	if len(held) > 0 {
		fmt.Fprintf(w, "! Fenced, and refusing changes: %s. End their old tasks, and then run \"paddock rejoin\" there, or \"paddock release\".\n", someOf(namesOf(held)))
	}
	fmt.Fprintln(w)
	table := newTable(w, "SERVER\tADDRESS\tSTATE\t")
	for _, server := range s.Servers {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", server.Name, server.Addr, server.state(), s.burden(server))
	}
	table.Flush()
	if s.fixedSets && s.Tolerance != nil {
		s.Tolerance.describe(w)
	}
	if s.Leader == "" {
		return
	}
	fmt.Fprintf(w, "\nSpace:  %s of %s used\n", humanize.IBytes(s.UsedBytes), humanize.IBytes(s.CapacityBytes))
	s.Margin.describe(w)
	if s.Backup != nil {
		fmt.Fprintln(w, "Backup:", s.Backup)
	}
	s.Trash.describe(w)
	fmt.Fprintf(w, "Mounts: %d live, %d being fenced, %d held, %d fenced lately\n", s.count(stateLive), s.count(stateFencing), len(held), s.count(stateFenced))
	s.describeVersions(w)
	shown := slices.DeleteFunc(slices.Clone(s.Mounts), func(m mountStatus) bool { return !allMounts && m.State != stateFencing && !m.Held })
	if len(shown) > 0 {
		fmt.Fprintln(w)
		table = newTable(w, "MOUNT\tEPOCH\tSTATE\tREASON")
		for _, m := range shown {
			if m.Held {
				m.State += " and held"
			}
			fmt.Fprintf(table, "%s\t%d\t%s\t%s\n", printable(m.Name), m.Epoch, m.State, m.Reason)
		}
		table.Flush()
	}
}

func (s serverStatus) state() string {
	switch {
	case !s.Up:
		return "down"
	case s.Hung:
		return "hung"
	case s.Draining:
		return "draining"
	case s.CatchingUp:
		return "catching up"
	case s.Full:
		return "full"
	}
	return "up"
}

// burden says how much of the whole a server carries.
func (s *status) burden(server serverStatus) string {
	if server.CapacityBytes > 0 {
		return fmt.Sprintf("holds %s of %s", humanize.IBytes(server.UsedBytes), humanize.IBytes(server.CapacityBytes))
	}
	led := 0
	for _, p := range s.Partitions {
		if p.Leader == server.Name {
			led++
		}
	}
	if led == 0 {
		return ""
	}
	return fmt.Sprintf("leads %d of %d partitions", led, len(s.Partitions))
}
