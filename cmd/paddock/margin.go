package main

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/cluster"
	"github.com/paddockfs/paddock/internal/meta/arena"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// A marginStatus says how much more can go wrong.
type marginStatus struct {
	// Every file stays readable through any DataFailures more of block servers, or of their whole failure domains.
	DataFailures int `json:"data_failures"`
	// Every partition keeps a majority through any MetadataFailures more of metadata servers.
	MetadataFailures int `json:"metadata_failures"`
	// SafeToStop has the servers of which any one can be stopped, with that still so. Needed has the others that are up.
	SafeToStop []string `json:"safe_to_stop"`
	Needed     []string `json:"needed"`
	// CopySets is how many different sets of block servers have an arena's copies.
	CopySets int `json:"copy_sets"`
}

// askMargin returns nil if the leader does not answer, which the survey reports.
func (c *console) askMargin(ctx context.Context) *arena.Margin {
	margin, _ := route.Call(ctx, c.router, paddock.Control, arena.GetMargin, &wire.Empty{})
	return margin
}

// marginWith adds the metadata servers to what the leader has said of the block servers.
func (s *status) marginWith(data *arena.Margin) *marginStatus {
	if data == nil || s.Leader == "" {
		return nil
	}
	isSound, isNeeded := map[string]bool{}, map[string]bool{}
	for _, server := range s.Servers {
		isSound[server.Name] = server.Up && !server.CatchingUp && !server.Hung && !server.NoteHung && !server.Full && len(server.Awaits) == 0
	}
	m := &marginStatus{DataFailures: data.Failures, MetadataFailures: len(s.Servers), CopySets: data.Sets, SafeToStop: []string{}, Needed: []string{}}
	for _, p := range s.Partitions {
		spare := -(len(p.Replicas)/2 + 1)
		for _, name := range p.Replicas {
			if isSound[name] {
				spare++
			}
		}
		m.MetadataFailures = min(m.MetadataFailures, max(spare, 0))
		for _, name := range p.Replicas {
			isNeeded[name] = isNeeded[name] || spare < 0 || spare == 0 && isSound[name]
		}
	}
	for _, server := range s.Servers {
		switch {
		case !server.Up:
		case server.Role == cluster.RoleMeta && !isNeeded[server.Name], slices.Contains(data.SafeToStop, server.Name):
			m.SafeToStop = append(m.SafeToStop, server.Name)
		default:
			m.Needed = append(m.Needed, server.Name)
		}
	}
	return m
}

func (m *marginStatus) describe(w io.Writer) {
	if m == nil {
		return
	}
	safe := "any one server"
	if len(m.SafeToStop) == 0 {
		safe = "no server"
	} else if len(m.Needed) > 0 {
		safe += " but " + strings.Join(m.Needed, ", ")
	}
	fmt.Fprintf(w, "Margin: file data survives %s, and metadata %d; it is safe to stop %s\n",
		english.Plural(m.DataFailures, "more failure", ""), m.MetadataFailures, safe)
}
