package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"github.com/paddockfs/paddock/internal/cluster"
)

// chooseSets makes sets that have each server in another failure domain. The servers that are left over are spares.
func chooseSets(servers []cluster.Server, count, size int) (sets [][]string, _ error) {
	if count < 1 || size < 1 {
		return nil, fmt.Errorf("sets and replicas must be at least 1")
	}
	free := byDomain(servers)
	domains := slices.Sorted(maps.Keys(free))
	for range count {
		slices.SortStableFunc(domains, func(a, b string) int { return cmp.Compare(len(free[b]), len(free[a])) })
		if len(domains) < size || len(free[domains[size-1]]) == 0 {
			return nil, fmt.Errorf("each set needs %d metadata servers in as many failure domains, and these make %s; add servers, or give each a @DOMAIN",
				size, english.Plural(len(sets), "set", ""))
		}
		var set []string
		for _, domain := range domains[:size] {
			set, free[domain] = append(set, free[domain][0]), free[domain][1:]
		}
		sets = append(sets, set)
	}
	return sets, nil
}

// A tolerance says which losses of metadata servers the filesystem outlasts, as its replicas now lie. Those that are down count as lost.
type tolerance struct {
	// Any Servers may be lost at once, or any Domains. Some loss of one more would stop a partition.
	Servers int `json:"servers"`
	Domains int `json:"domains"`
	// A loss is outlasted if, and only if, it leaves a majority of each of the Sets.
	Sets []replicaSet `json:"sets"`
}

// A replicaSet is some partitions that have the same servers.
type replicaSet struct {
	Servers    []string `json:"servers"`
	Partitions []int    `json:"partitions"`
}

// toleranceOf returns nil if the replicas of some partition are unknown.
func toleranceOf(s *status, domainOf func(name, addr string) string) *tolerance {
	t, domains := &tolerance{Servers: len(s.Servers), Domains: len(s.Servers)}, map[string]string{}
	for _, server := range s.Servers {
		domains[server.Name] = domainOf(server.Name, server.Addr)
	}
	for _, p := range s.Partitions {
		if len(p.Replicas) == 0 {
			return nil
		}
		i := slices.IndexFunc(t.Sets, func(set replicaSet) bool { return slices.Equal(set.Servers, p.Replicas) })
		if i < 0 {
			i, t.Sets = len(t.Sets), append(t.Sets, replicaSet{Servers: p.Replicas})
			t.Servers = min(t.Servers, minority(len(p.Replicas)))
			t.Domains = min(t.Domains, losableDomains(p.Replicas, domains))
		}
		t.Sets[i].Partitions = append(t.Sets[i].Partitions, p.ID)
	}
	return t
}

// losableDomains takes away the domains with the most replicas first.
func losableDomains(replicas []string, domains map[string]string) (losable int) {
	inDomain := map[string]int{}
	for _, name := range replicas {
		inDomain[domains[name]]++
	}
	spare := minority(len(replicas))
	for _, count := range slices.Backward(slices.Sorted(maps.Values(inDomain))) {
		if spare -= count; spare < 0 {
			break
		}
		losable++
	}
	return losable
}

func (t *tolerance) describe(w io.Writer) {
	fmt.Fprintf(w, "\nThe metadata outlasts the loss of any %s, or of any %s, counting those that are down.\n",
		english.Plural(t.Servers, "server", ""), english.Plural(t.Domains, "failure domain", ""))
	fmt.Fprintln(w, "It outlasts a greater loss only if that leaves a majority of each of these sets:")
	for _, set := range t.Sets {
		fmt.Fprintf(w, "  %s: partitions %v\n", strings.Join(set.Servers, " "), set.Partitions)
	}
	fmt.Fprintln(w, "A set that is down to its majority also needs most of the block servers that are witnesses.")
}
