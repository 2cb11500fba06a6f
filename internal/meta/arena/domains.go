package arena

import (
	"maps"
	"net"
	"slices"
	"strings"

	"github.com/paddockfs/paddock/internal/fs/schema"
)

// DomainOf returns a server's failure domain: the one that it was given, or else its host.
//
// A server that only its own machine can reach is a domain by itself. Such a cluster is for trying
// things out, and its processes stand for hosts.
func DomainOf(name, addr, given string) string {
	if given != "" {
		return given
	}
	host, _, err := net.SplitHostPort(addr)
	if err != nil || IsLocal(addr) {
		return name
	}
	return strings.ToLower(host)
}

// IsLocal reports whether the address is the one by which every machine calls itself.
func IsLocal(addr string) bool {
	host, _, _ := net.SplitHostPort(addr)
	return host == "127.0.0.1" || host == "::1" || host == "localhost"
}

// resolveDomains gives each record the domain that placement goes by, and reports whether copies may share a host.
//
// They may only in a filesystem that was described with too few hosts, and has too few still.
// It would otherwise take no writes at all. Status says so for as long as that lasts.
func (m *Manager) resolveDomains(records map[string]schema.BlockServer) (hostsShared bool) {
	byHost := map[string]schema.BlockServer{}
	for name, record := range records {
		if record.Domain == name && !record.DomainGiven {
			record.Domain = ""
		}
		record.Domain = DomainOf(name, record.Addr, record.Domain)
		byHost[name] = record
	}
	anyServer := func(string) bool { return true }
	if hosts := countDomains(byHost, anyServer); m.TooFewHosts && hosts < m.Copies {
		return countDomains(records, anyServer) > hosts
	}
	maps.Copy(records, byHost)
	return false
}

// countDomains counts the domains that have an active server which passes the test.
func countDomains(records map[string]schema.BlockServer, test func(name string) bool) int {
	domains := map[string]bool{}
	for name, record := range records {
		if record.State == schema.Active && record.Addr != "" && test(name) {
			domains[record.Domain] = true
		}
	}
	return len(domains)
}

// crowdedCopy returns a copy that shares its failure domain with an earlier one, or "" if the arena is in enough domains.
// Domains can change at any restart, so every arena is judged by the present ones.
func crowdedCopy(copies []string, wanted int, domainOf func(name string) string) (crowded string) {
	var domains []string
	for _, name := range distinct(copies) {
		if domain := domainOf(name); domain != "" && slices.Contains(domains, domain) {
			crowded = name
		} else {
			domains = append(domains, domain)
		}
	}
	if len(domains) >= wanted {
		return ""
	}
	return crowded
}
