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
	"github.com/paddockfs/paddock/internal/net/witness"
	"github.com/paddockfs/paddock/internal/store/host"
)

// A marginStatus says how much more can go wrong.
type marginStatus struct {
	// Every file stays readable through any DataFailures more of block servers, or of their whole failure domains.
	DataFailures int `json:"data_failures"`
	// Every partition can elect a leader and commit through any MetadataFailures more of metadata servers.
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
	var blocksUp []string
	for _, server := range s.Servers {
		if server.Role == cluster.RoleBlock && server.Up {
			blocksUp = append(blocksUp, server.Addr)
		}
	}
	metadata := s.views.Margin(blocksUp)
	m := &marginStatus{DataFailures: min(data.Failures, metadata.BlockFailures), MetadataFailures: metadata.Failures, CopySets: data.Sets, SafeToStop: []string{}, Needed: []string{}}
	for _, server := range s.Servers {
		switch {
		case !server.Up:
		case !metadata.Needs(server.Addr) && (server.Role == cluster.RoleMeta || slices.Contains(data.SafeToStop, server.Name)):
			m.SafeToStop = append(m.SafeToStop, server.Name)
		default:
			m.Needed = append(m.Needed, server.Name)
		}
	}
	return m
}

// assumeSeats gives each server of level 1, which does not name its witnesses, the worst that it may have.
func assumeSeats(views host.Views, config *cluster.Config) {
	for addr, view := range views {
		if view.Seats != nil {
			continue
		}
		self := cluster.Server{Name: view.MemberAt(addr).Name, Addr: addr}
		if i := slices.IndexFunc(config.Meta, func(s cluster.Server) bool { return s.Name == self.Name }); i >= 0 {
			self = config.Meta[i]
		}
		view.Seats = &witness.Seats{Peers: [][]string{views.WorstPeers(addr)}, Blocks: blockWitnesses(config), Spread: spreadWitnesses(config), Neighbours: blockServersNear(self, config)}
	}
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
