package speed

import (
	"testing"
	"testing/fstest"
)

func TestTheQuotaIsTheLeastOfAProcessesControlGroups(t *testing.T) {
	const top = "sys/fs/cgroup/"
	for want, files := range map[float64]map[string]string{
		0:   {"proc/self/cgroup": "1:cpu:/\n0::/a\n", top + "a/cpu.max": "max 100000\n", top + "cpu/cpu.cfs_quota_us": "-1\n", top + "cpu/cpu.cfs_period_us": "100000\n"},
		0.5: {"proc/self/cgroup": "0::/a/b\n", top + "a/cpu.max": "50000 100000\n", top + "a/b/cpu.max": "200000 100000\n"},
		2:   {"proc/self/cgroup": "3:cpuset:/\n2:cpu,cpuacct:/docker/a\n", top + "cpu,cpuacct/cpu.cfs_quota_us": "200000\n", top + "cpu,cpuacct/cpu.cfs_period_us": "100000\n"},
	} {
		root := fstest.MapFS{}
		for name, text := range files {
			root[name] = &fstest.MapFile{Data: []byte(text)}
		}
		if got := quotaIn(root); got != want {
			t.Errorf("the quota is %v, not %v", got, want)
		}
	}
}
