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
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/net/wire"
	"github.com/paddockfs/paddock/internal/store/host"
	"github.com/paddockfs/paddock/internal/wait"
)

// startTimeout is how long a restore waits for a block server that it may be able to do without.
const startTimeout = 3 * time.Second

// A DataCheck reads every file that a restore would bring back, from the running block servers.
type DataCheck struct {
	Pool *wire.Pool
	// Blocks has the addresses that the operator knows. Any other server is looked for where the metadata says that it was.
	Blocks map[string]string
	// AcceptLoss goes ahead without some of the data.
	AcceptLoss bool
	// Progress, if set, is told whenever a check has got further than any before it.
	Progress func(bytes uint64)

	furthest uint64
}

// A part is what one block server has of a backup.
type part struct {
	name, addr string
	said       *block.Description // nil if it did not answer
}

// flaw says why the part is not worth reading, if it is not.
func (p *part) flaw(backup uint64) string {
	switch {
	case p == nil || p.said == nil:
		return silent
	case backup != 0 && p.said.Backup != backup:
		return "is on a disk that was not copied during it"
	}
	return ""
}

const (
	silent  = "does not answer"
	unsound = "is on a copy that is empty, of another time, cut short or damaged"
)

// Check is a host.RestoreOptions.CheckData.
func (c *DataCheck) Check(ctx context.Context, source host.Source, to host.Point) (report host.DataReport, _ error) {
	r := &reading{DataCheck: c, source: source, title: "the backup", flaws: map[string]string{}, failed: map[string]bool{}}
	if m := source.Backup; m != nil {
		r.backup, r.title = m.Backup, m.Title()
	}
	if err := r.findParts(ctx); err != nil {
		return report, err
	}
	if r.backup == 0 && to != host.ToLatest && r.areMostPinned() {
		return report, errors.New(`the block servers' disks were copied during a backup, of which no metadata server has a part; ` +
			`put back the right copies, or give "--to latest" to keep what they have`)
	}
	if err := r.readAll(ctx); err != nil {
		return report, err
	}
	report, err := r.verdict()
	for p := paddock.Partition(0); int(p) < source.Partitions() && err == nil; p++ {
		err = scan(ctx, source, kv.Only(schema.Salvaged.Key(p)), func(kv.Key, []byte) { report.Unrepaired = true })
	}
	return report, err
}

// areMostPinned allows for a server that was down when a backup ended, which still has its pin.
func (r *reading) areMostPinned() bool {
	pinned := 0
	for _, p := range r.parts {
		if p.said != nil && p.said.Backup != 0 {
			pinned++
		}
	}
	return 2*pinned > len(r.parts)
}

func (r *reading) verdict() (report host.DataReport, _ error) {
	var flaws []string
	report.Lacking = r.isFinal
	for _, name := range slices.Sorted(maps.Keys(r.flaws)) {
		if flaws = append(flaws, name+" "+r.flaws[name]); r.flaws[name] == silent {
			report.Awaited = append(report.Awaited, name)
			// A backup's server whose address is certain was meant to run, and so has no copy.
			report.Lacking = report.Lacking || r.backup != 0 && r.Blocks[name] != ""
		}
	}
	if r.AcceptLoss || len(flaws) == 0 && !r.isFinal {
		return report, nil
	}
	const otherwise = `or give "--accept-loss" to do without what a repair cannot find`
	what := fmt.Sprintf("some data of %s: %s", r.title, strings.Join(flaws, "; "))
	if r.isFinal {
		return report, fmt.Errorf("no block server has %s; start them on whole copies, %s", what, otherwise)
	}
	return report, fmt.Errorf(`%w from any block server that has %s; start them on their copies, name any that has moved with "--block", %s`, paddock.ErrUnavailable, what, otherwise)
}

// findParts calls the block servers that the metadata names.
func (r *reading) findParts(ctx context.Context) error {
	var parts []part
	moved := false
	err := scan(ctx, r.source, schema.BlockServers.In(paddock.Control), func(k kv.Key, value []byte) {
		name, record := string(k[len(schema.BlockServerKey("")):]), cmp.Or(schema.BlockServerIn(value), &schema.BlockServer{})
		parts, moved = append(parts, part{name: name, addr: record.Addr}), moved || cmp.Or(r.Blocks[name], record.Addr) != record.Addr
	})
	if err != nil {
		return err
	}
	r.parts = map[string]*part{}
	for i, p := range parts {
		// If the others have moved, as for a trial, an added server's old address is still the original's.
		if r.parts[p.name] = &parts[i]; moved {
			parts[i].addr = r.Blocks[p.name]
		}
	}
	starting, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	each(parts, func(p *part) error {
		for again := p.addr != ""; again; again = p.said == nil && wait.For(starting, pollPause) {
			if said, err := block.Describe.Call(starting, r.Pool.To(p.addr), &wire.Empty{}); err == nil && said.Name == p.name {
				p.said = said
			}
		}
		return nil
	})
	return nil
}

func scan(ctx context.Context, source host.Source, r kv.Range, visit func(kv.Key, []byte)) error {
	return source.Scan(ctx, r.From.Partition(), string(r.From), string(r.To), func(rows []host.Row) error {
		for _, row := range rows {
			visit(kv.Key(row.Key), row.Value)
		}
		return nil
	})
}
