package roster

import "testing"

func TestReplicasAreMovedApartOnlyWhereThatHelps(t *testing.T) {
	for n := 3; n <= 12; n++ {
		for hosts := 1; hosts <= n; hosts++ {
			founded := Found(servers(n), 16, 3)
			hostOf := func(id ServerID) string { return string(rune('a' + (int(id)-1)*hosts/n)) }
			domainOf := func(name, _ string) string { return hostOf(founded.IDOf(name)) }
			separated := founded.Separated(domainOf, nil)
			for p, place := range separated.Placement {
				used := map[string]bool{}
				for _, id := range place {
					used[hostOf(id)] = true
				}
				if len(used) != min(hosts, 3) || place[0] != founded.Placement[p][0] {
					t.Errorf("%d servers on %d hosts: partition %d went from %v to %v", n, hosts, p, founded.Placement[p], place)
				}
			}
			if separated.Separated(domainOf, nil) != separated || (hosts == 1 || hosts == n) && separated != founded {
				t.Errorf("%d servers on %d hosts: replicas were moved for nothing", n, hosts)
			}
		}
	}
}
