package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/store/host"
	"github.com/paddockfs/paddock/internal/wait"
)

const (
	// sampleTimeout lets a block server read the journal of a full disk.
	sampleTimeout = time.Minute
	// startTimeout is how long a restore waits for a block server that it may be able to do without.
	startTimeout = 3 * time.Second
)

// describeData puts in the manifest what a restore needs to check the block servers' parts.
// An arena may have been made or moved just before the cut or just after, so the needs of both sides count.
func (s *survey) describeData(ctx context.Context, m *host.Manifest) error {
	after, err := s.fleet.Needs(ctx)
	if err != nil {
		return err
	}
	index := map[string]int{}
	for i, b := range s.blocks {
		index[b.Name], m.Blocks = i, append(m.Blocks, host.BlockPart{Name: b.Name, Addr: b.Addr})
	}
	needs := slices.Concat(s.needs, after)
	slices.SortFunc(needs, slices.Compare)
	for _, names := range slices.CompactFunc(needs, slices.Equal) {
		var set []int
		for _, name := range names {
			set = append(set, index[name])
		}
		m.Needs = append(m.Needs, set)
	}
	ctx, cancel := context.WithTimeout(ctx, sampleTimeout)
	defer cancel()
	return each(s.blocks, func(b *blockServer) error {
		sample, err := block.SamplePin.Call(ctx, b.client, &block.Pinned{Backup: m.Backup})
		if err == nil && sample.Backup != m.Backup {
			err = errors.New("its disk has lost the pin")
		}
		if err == nil {
			m.Blocks[index[b.Name]].Sums = sample.Sums
		}
		return err
	})
}

// A DataCheck holds the running block servers to a backup, before a restore.
type DataCheck struct {
	Pool *wire.Pool
	// Blocks has the address of each block server in the cluster's description. Those must answer.
	// One that was added later may have moved, and nobody learns where to until the filesystem serves.
	Blocks map[string]string
	// Copies is how many block servers hold each arena.
	Copies int
	// AcceptLoss goes ahead without some of the data.
	AcceptLoss bool
}

// A part is what one block server has of a backup.
type part struct {
	host.BlockPart
	sample *block.PinSample // nil if it did not answer
}

func (p part) String() string { return p.Name }

// Check is a host.RestoreOptions.CheckData.
func (c DataCheck) Check(ctx context.Context, source host.Source, to host.Point) (report host.DataReport, err error) {
	m := source.Backup
	if m == nil {
		report, err = c.checkStopped(ctx, to)
	} else {
		report, err = c.checkPinned(ctx, m)
	}
	if err != nil || report.Lacking || m != nil && m.Format > 2 {
		return report, err
	}
	return c.checkPieces(ctx, source)
}

func (c DataCheck) checkPinned(ctx context.Context, m *host.Manifest) (report host.DataReport, _ error) {
	parts := c.ask(ctx, m)
	flaws, awaited, final := map[string]bool{}, map[string]bool{}, false
	for _, set := range c.needs(m, parts) {
		if slices.ContainsFunc(set, func(i int) bool { return parts[i].flaw(m) == "" }) {
			continue
		}
		silent := slices.DeleteFunc(slices.Clone(set), func(i int) bool { return parts[i].sample != nil })
		unlisted := slices.DeleteFunc(slices.Clone(silent), func(i int) bool { return c.Blocks[parts[i].Name] != "" })
		if len(silent) > 0 && len(unlisted) == len(silent) {
			for _, i := range silent {
				awaited[parts[i].Name] = true
			}
			continue
		}
		final = final || len(silent) == 0
		for _, i := range set {
			flaws[parts[i].Name+" "+parts[i].flaw(m)] = true
		}
	}
	report.Lacking, report.Awaited = len(flaws) > 0, slices.Sorted(maps.Keys(awaited))
	if !report.Lacking || c.AcceptLoss {
		return report, nil
	}
	what := fmt.Sprintf(`some data of %s: %s; start them on their copies, or give "--accept-loss" to do without the files that are there`,
		m.Title(), strings.Join(slices.Sorted(maps.Keys(flaws)), ", "))
	if final {
		return report, errors.New("no block server has " + what)
	}
	return report, fmt.Errorf("%w from any block server that has %s", paddock.ErrUnavailable, what)
}

// flaw says why the part is of no use, if it is not.
func (p part) flaw(m *host.Manifest) string {
	switch {
	case p.sample == nil:
		return "does not answer"
	case p.sample.Backup != m.Backup:
		return "is on a disk that was not copied during it"
	case m.Format > 2 && !p.sample.Matches(p.Sums), m.Format == 2 && p.sample.CutShort: // which has no sums
		return "is on a copy that is cut short or damaged"
	}
	return ""
}

// needs is that of the manifest. One of format 2 does not say, so any Copies servers may be the only ones with some arena.
func (c DataCheck) needs(m *host.Manifest, parts []part) [][]int {
	if m.Format > 2 {
		return m.Needs
	}
	var flawed []int
	for i, p := range parts {
		if p.flaw(m) != "" {
			flawed = append(flawed, i)
		}
	}
	if len(flawed) < c.Copies {
		return nil
	}
	return [][]int{flawed}
}

// checkStopped is for copies of stopped servers, which have no manifest to say what is needed. So it goes by those that answer.
func (c DataCheck) checkStopped(ctx context.Context, to host.Point) (report host.DataReport, _ error) {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	parts := c.ask(ctx, &host.Manifest{})
	isSilent := func(p part) bool { return p.sample == nil }
	for slices.ContainsFunc(parts, isSilent) && wait.For(ctx, pollPause) {
		c.sample(ctx, parts, 0)
	}
	var pinned, short []string
	for _, p := range slices.DeleteFunc(parts, isSilent) {
		if p.sample.Backup != 0 {
			pinned = append(pinned, p.Name)
		}
		if p.sample.CutShort {
			short = append(short, p.Name)
		}
	}
	report.Lacking = len(short) >= c.Copies
	switch {
	case to != host.ToLatest && 2*len(pinned) > len(c.Blocks): // one that was down when a backup ended still has its pin
		return report, errors.New(`the block servers' disks were copied during a backup, of which no metadata server has a part; ` +
			`put back the right copies, or give "--to latest" to keep what they have`)
	case report.Lacking && !c.AcceptLoss:
		return report, fmt.Errorf(`the copies of %s are cut short; put back whole ones, or give "--accept-loss"`, strings.Join(short, ", "))
	}
	return report, nil
}

// ask calls the servers that the manifest names or, if it names none, those of the description.
func (c DataCheck) ask(ctx context.Context, m *host.Manifest) (parts []part) {
	// If the others have moved, as for a trial, an added server's old address is still the original's.
	moved := slices.ContainsFunc(m.Blocks, func(b host.BlockPart) bool { return cmp.Or(c.Blocks[b.Name], b.Addr) != b.Addr })
	for _, b := range m.Blocks {
		if moved {
			b.Addr = c.Blocks[b.Name]
		}
		parts = append(parts, part{BlockPart: b})
	}
	if len(parts) == 0 {
		for _, name := range slices.Sorted(maps.Keys(c.Blocks)) {
			parts = append(parts, part{BlockPart: host.BlockPart{Name: name, Addr: c.Blocks[name]}})
		}
	}
	c.sample(ctx, parts, m.Backup)
	return parts
}

// sample calls those that have yet to answer.
func (c DataCheck) sample(ctx context.Context, parts []part, backup uint64) {
	each(parts, func(p *part) error {
		if p.Addr == "" || p.sample != nil {
			return nil
		}
		sample, err := block.SamplePin.Call(ctx, c.Pool.To(p.Addr), &block.Pinned{Backup: backup})
		if err == nil && sample.Name == p.Name {
			p.sample = sample
		}
		return err
	})
}
