package main

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"

	"github.com/paddockfs/paddock/internal/cluster"
	"github.com/paddockfs/paddock/internal/meta/arena"
)

// byDomain returns the names of the servers in each failure domain.
func byDomain(servers []cluster.Server) map[string][]string {
	domains := map[string][]string{}
	for _, s := range servers {
		domain := arena.DomainOf(s.Name, s.Addr, s.Domain)
		domains[domain] = append(domains[domain], s.Name)
	}
	return domains
}

// metaDomainIn returns how to find a metadata server's failure domain. One that was added since goes by its host.
func metaDomainIn(config *cluster.Config) func(name, addr string) string {
	given := map[string]string{}
	for _, s := range config.Meta {
		given[s.Name] = s.Domain
	}
	return func(name, addr string) string { return arena.DomainOf(name, addr, given[name]) }
}

// maxSpreadWitnesses is generous, since a metadata server learns of a change of domains only when it next starts.
const maxSpreadWitnesses = 3 * maxBlockWitnesses

// spreadWitnesses chooses block servers as witnesses so that the loss of one failure domain leaves half of them. It takes
// the first that are listed, but only a few from a domain, and fewer than there are elsewhere, or as many if there are two. A domain that has
// most of the metadata servers, or every block server, has no such limit, since nothing would outlast it anyway.
func spreadWitnesses(config *cluster.Config) (addrs []string) {
	blocks, metas, taken := byDomain(config.Block), byDomain(config.Meta), map[string]int{}
	for _, s := range config.Block {
		domain := arena.DomainOf(s.Name, s.Addr, s.Domain)
		elsewhere := len(config.Block) - len(blocks[domain])
		isVital := elsewhere == 0 || 2*len(metas[domain]) > len(config.Meta)
		most := elsewhere
		if len(blocks) > 2 {
			most-- // a start needs more than half
		}
		if len(addrs) < maxSpreadWitnesses && (isVital || taken[domain] < min(maxBlockWitnesses, most)) {
			taken[domain]++
			addrs = append(addrs, s.Addr)
		}
	}
	return addrs
}

// blockServersNear returns the addresses of those that share the server's host or its failure domain.
func blockServersNear(self cluster.Server, config *cluster.Config) (addrs []string) {
	for _, s := range config.Block {
		sharesHost := arena.DomainOf(s.Name, s.Addr, "") == arena.DomainOf(self.Name, self.Addr, "")
		if sharesHost || arena.DomainOf(s.Name, s.Addr, s.Domain) == arena.DomainOf(self.Name, self.Addr, self.Domain) {
			addrs = append(addrs, s.Addr)
		}
	}
	return addrs
}

// checkDomains refuses a new filesystem that could not keep its copies apart.
func checkDomains(config *cluster.Config) error {
	if n := len(byDomain(config.Block)); n < config.Copies {
		return fmt.Errorf("%d copies need as many failure domains, and the block servers are in %d; "+
			"add a host, lower --copies, or give each server a @DOMAIN to accept the risk", config.Copies, n)
	}
	return nil
}

// layoutWarnings names the single failures that a new filesystem would not outlast.
func layoutWarnings(config *cluster.Config) (warnings []string) {
	if config.Copies == 1 {
		warnings = append(warnings, "there is only one copy of each byte, so a lost disk loses files.")
	}
	isLocal := func(s cluster.Server) bool { return arena.IsLocal(s.Addr) }
	if config.Copies > 1 && slices.ContainsFunc(config.Block, isLocal) {
		warnings = append(warnings, "block servers on this machine's loopback address share one failure domain, though each is counted as its own.")
	}
	if limit := lossLimit(len(config.Meta), config.Replicas); limit != "" {
		warnings = append(warnings, limit)
	}
	if domain, names := fatalDomain(config.Meta, config.Replicas); domain != "" {
		warnings = append(warnings, fmt.Sprintf("%s share the failure domain %s, and a partition may lose its majority with it.", strings.Join(names, " and "), domain))
	}
	return warnings
}

// fatalDomain returns the domain with the most servers, if a partition's replicas cannot be placed so that it
// outlasts the loss of any domain. One replica in a domain is never too many, since nothing better is possible.
func fatalDomain(servers []cluster.Server, replicas int) (largest string, names []string) {
	domains, safePlaces := byDomain(servers), 0
	for _, domain := range slices.Sorted(maps.Keys(domains)) {
		safePlaces += min(len(domains[domain]), max(1, (replicas-1)/2))
		if len(domains[domain]) > len(names) {
			largest, names = domain, domains[domain]
		}
	}
	if safePlaces >= replicas {
		return "", nil
	}
	return largest, names
}

// blockDomainProblems says whether new data can be given its copies, and kept apart.
func blockDomainProblems(fleet *arena.Status, servers []serverStatus) (problems []string) {
	if fleet == nil {
		return nil
	}
	writable, onlyStandIns := map[string]bool{}, true
	for _, s := range fleet.Servers {
		if s.Writable {
			writable[s.Domain], onlyStandIns = true, onlyStandIns && s.StandIn
		}
		if s.Unmounted != "" {
			problems = append(problems, fmt.Sprintf("%s runs without its disk, which used to be mounted at %s, so it is trusted with no file's only copies. "+
				"Stop it and mount a disk there, or move its data to a path outside that.", s.Name, s.Unmounted))
		}
	}
	if len(writable) < fleet.Copies {
		problems = append(problems, fmt.Sprintf("No file can be written: %d copies need as many failure domains with a block server that is up, "+
			"in service and has room, and there are %d. Start or add a block server, undo a drain, or make room.", fleet.Copies, len(writable)))
	} else if onlyStandIns && len(writable) > 0 {
		problems = append(problems, "No file can be written: every block server that has room is on a new or old disk, which lacks what its last one held, "+
			`or has restarted and waits for every partition to have a leader. If their disks were not mounted, stop them and mount those. If disks were mounted over their data, stop them and move the data onto those. `+
			`If the disks are gone for good, run "paddock fsck --repair". If copies of their data, exact or older, were put in its place on purpose, also name a server that has such a copy to "paddock block drain --undo".`)
	}
	if fleet.HostsShared && !isOnOneLoopbackAddress(servers) {
		problems = append(problems, fmt.Sprintf("The block servers are on too few hosts to keep %d copies apart, so one host may take every copy of a file with it. "+
			"Add a block server on another host, or give each a --domain to accept that.", fleet.Copies))
	}
	return problems
}

// metaDomainProblems names each failure domain that would take a partition's majority with it.
func metaDomainProblems(config *cluster.Config, s *status) (problems []string) {
	if isOnOneLoopbackAddress(s.Servers) {
		return nil
	}
	servers, domainOf := map[string]cluster.Server{}, metaDomainIn(config)
	for _, server := range s.Servers {
		servers[server.Name] = cluster.Server{Name: server.Name, Addr: server.Addr, Domain: domainOf(server.Name, server.Addr)}
	}
	exposed := map[string][]int{}
	for _, p := range s.Partitions {
		var replicas []cluster.Server
		for _, name := range p.Replicas {
			replicas = append(replicas, servers[name])
		}
		if domain, _ := fatalDomain(replicas, len(replicas)); domain != "" {
			exposed[domain] = append(exposed[domain], p.ID)
		}
	}
	for _, domain := range slices.Sorted(maps.Keys(exposed)) {
		problems = append(problems, fmt.Sprintf("Partitions %v would lose their majority with the failure domain %s. "+
			"Unless replicas are moving, add a metadata server in another, or give each a domain in %s to accept that.", exposed[domain], domain, cluster.ConfigName))
	}
	return problems
}

// isOnOneLoopbackAddress reports whether the cluster is plainly meant for one machine, as a trial of a backup may be.
func isOnOneLoopbackAddress(servers []serverStatus) bool {
	hosts := map[netip.Addr]bool{}
	for _, server := range servers {
		addr, err := netip.ParseAddrPort(server.Addr)
		if err != nil || !addr.Addr().IsLoopback() {
			return false
		}
		hosts[addr.Addr()] = true
	}
	return len(hosts) == 1
}
