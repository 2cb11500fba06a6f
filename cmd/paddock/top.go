package main

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"strconv"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/meta/traffic"
	"github.com/paddockfs/paddock/internal/net/route"
)

const clearScreen = "\x1b[H\x1b[2J"

func newTopCommand() *cobra.Command {
	var (
		target   target
		output   output
		interval time.Duration
		rows     int
		once     bool
	)
	command := &cobra.Command{
		Use:   "top --dir DIR",
		Short: "Show the busiest mounts and directories, live",
		Long: `Top shows what the servers are asked each second. Look-ups that a mount answers from its cache do
not appear, and bytes written count every copy. With --json it takes one sample.`,
		Example: "  paddock top --dir /etc/paddock",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if interval <= 0 || interval > traffic.MaxWatch || rows < 1 {
				return usagef("--interval must be above 0 and at most %v, and --rows at least 1", traffic.MaxWatch)
			}
			ctx := command.Context()
			console, err := target.connect(ctx)
			if err != nil {
				return err
			}
			defer console.close()
			for {
				sample := console.sample(ctx, interval, rows)
				if ctx.Err() != nil {
					return nil
				}
				if once || output.json {
					return output.print(sample, sample.describe)
				}
				sample.redraw()
			}
		},
	}
	target.addFlags(command)
	output.addFlags(command)
	command.Flags().DurationVar(&interval, "interval", 2*time.Second, "how long each sample takes")
	command.Flags().IntVar(&rows, "rows", 10, "how many mounts and directories to show")
	command.Flags().BoolVar(&once, "once", false, "take one sample")
	return command
}

// A sample is the busiest mounts and directories. Its figures are rates, for one second.
type sample struct {
	Mounts      []busyMount     `json:"mounts"`
	Directories []busyDirectory `json:"directories"`
	// Silent servers are not counted.
	Silent []string `json:"silent"`
}

type busyMount struct {
	Name         string  `json:"name"`
	Reads        float64 `json:"reads"`
	Changes      float64 `json:"changes"`
	ReadBytes    float64 `json:"read_bytes"`
	WrittenBytes float64 `json:"written_bytes"`
}

type busyDirectory struct {
	Path    string  `json:"path"`
	Reads   float64 `json:"reads"`
	Changes float64 `json:"changes"`
}

func (c *console) sample(ctx context.Context, interval time.Duration, rows int) *sample {
	s := &sample{Mounts: []busyMount{}, Directories: []busyDirectory{}}
	var report *traffic.Report
	report, s.Silent = c.watch(ctx, interval, rows)
	rate := func(count uint64) float64 { return float64(count) / interval.Seconds() }
	for _, m := range report.Mounts {
		s.Mounts = append(s.Mounts, busyMount{m.Name, rate(m.Reads), rate(m.Changes), rate(m.ReadBytes), rate(m.WrittenBytes)})
	}
	var inodes []paddock.Inode
	for _, d := range report.Directories {
		inodes = append(inodes, d.Inode)
	}
	for i, path := range c.paths(ctx, inodes) {
		s.Directories = append(s.Directories, busyDirectory{path, rate(report.Directories[i].Reads), rate(report.Directories[i].Changes)})
	}
	return s
}

// watch has every server count over the same interval.
func (c *console) watch(ctx context.Context, interval time.Duration, rows int) (_ *traffic.Report, silent []string) {
	servers := c.survey(ctx).Servers
	ctx, cancel := context.WithTimeout(ctx, interval+time.Second)
	defer cancel()
	reports := make([]chan *traffic.Report, len(servers))
	for i, server := range servers {
		reports[i] = make(chan *traffic.Report, 1)
		go func() {
			report, _ := traffic.Watch.Call(ctx, c.pool.To(server.Addr), &traffic.WatchRequest{For: interval})
			reports[i] <- report
		}()
	}
	tally, silent := traffic.NewTally(), []string{}
	for i, server := range servers {
		if report := <-reports[i]; report != nil {
			tally.Add(report)
		} else {
			silent = append(silent, server.Name)
		}
	}
	if len(silent) == len(servers) {
		<-ctx.Done() // rather than spin
	}
	return tally.Report(rows), silent
}

// paths names the inodes, or gives their numbers if the servers cannot.
func (c *console) paths(ctx context.Context, inodes []paddock.Inode) (paths []string) {
	ctx, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	reply, err := route.Call(ctx, c.router, paddock.Control, traffic.Paths, &traffic.PathsRequest{Inodes: inodes})
	if err == nil && len(reply.Paths) == len(inodes) {
		return reply.Paths
	}
	for _, inode := range inodes {
		paths = append(paths, fmt.Sprintf("(inode %d)", inode))
	}
	return paths
}

func (s *sample) redraw() {
	screen := bytes.NewBufferString("\n")
	if term.IsTerminal(int(os.Stdout.Fd())) {
		screen = bytes.NewBufferString(clearScreen)
	}
	s.describe(screen)
	screen.WriteTo(os.Stdout)
}

func (s *sample) describe(w io.Writer) {
	table := newTable(w, "MOUNT\tREADS/S\tCHANGES/S\tREAD/S\tWRITTEN/S")
	for _, m := range s.Mounts {
		fmt.Fprintf(table, "%s\t%.0f\t%.0f\t%s\t%s\n", printable(m.Name), m.Reads, m.Changes, humanize.IBytes(uint64(m.ReadBytes)), humanize.IBytes(uint64(m.WrittenBytes)))
	}
	table.Flush()
	table = newTable(w, "\nREADS/S\tCHANGES/S\tDIRECTORY")
	for _, d := range s.Directories {
		fmt.Fprintf(table, "%.0f\t%.0f\t%s\n", d.Reads, d.Changes, printable(d.Path))
	}
	table.Flush()
	if len(s.Silent) > 0 {
		fmt.Fprintln(w, "\nNot counted, because they did not answer:", s.Silent)
	}
}

// printable keeps a name that somebody else chose from steering an administrator's terminal.
func printable(name string) string {
	quoted := strconv.Quote(name)
	return quoted[1 : len(quoted)-1]
}
