package mount_test

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/lab/clustertest"
)

// A cost is what one piece of work takes: FUSE requests, looks in /proc, calls to metadata servers, and transactions.
type cost struct{ requests, looks, calls, commits int }

// These are ceilings. Lower one when a change makes the work cheaper. A fix for a rare case must not raise any.
var (
	costOfAFile = cost{requests: 21, looks: 24, calls: 3, commits: 4}
	costOfATask = cost{requests: 20, looks: 15, calls: 0, commits: 0}
)

const (
	artist, crew = 1234, 4321
	// Work is counted in batches, and the share of each piece is rounded down. That leaves room for what a cluster does by itself.
	costBatch = 10
)

// The user is no owner of the directories, and gets in through a supplementary group.
func TestOrdinaryWorkCostsNoMoreThanItDid(t *testing.T) {
	t.Parallel()
	c := smallCluster(t, "--partitions", "1", "--pprof")
	const inputs, outputs = "show/assets/prop/chair/textures/v1", "show/shots/010/render/beauty/v1"
	shell(t, `cd "$1"; mkdir -p "$2" "$3"; for i in 0 1 2 3 4; do head -c 16384 /dev/urandom >"$2/$i"; done
		chgrp -R "$4" show; find show -type d -exec chmod 2770 {} +`, c.Mount(2), inputs, outputs, fmt.Sprint(crew))
	data, made := randomBytes(16<<10), 0

	wantCost(t, c, "a file that is created, written, closed and renamed", costOfAFile, func() error {
		made++
		name := c.Mount(1, outputs, strconv.Itoa(made))
		fd, err := unix.Open(name+".tmp", unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC|unix.O_CLOEXEC, 0o664)
		if err != nil {
			return err
		}
		_, err = unix.Write(fd, data)
		return errors.Join(err, unix.Close(fd), unix.Rename(name+".tmp", name))
	})

	wantCost(t, c, "a task that reads five inputs and looks for five that are missing", costOfATask, func() error {
		for i := range 5 {
			name := c.Mount(1, inputs, strconv.Itoa(i))
			if err := unix.Stat(name+".override", new(unix.Stat_t)); err != unix.ENOENT {
				return fmt.Errorf("a missing input gave %v", err)
			}
			fd, err := unix.Open(name, unix.O_RDONLY|unix.O_CLOEXEC, 0)
			if err != nil {
				return err
			}
			n, err := unix.Read(fd, data)
			if err := errors.Join(err, unix.Close(fd)); err != nil || n != len(data) {
				return fmt.Errorf("an input gave %d bytes: %v", n, err)
			}
		}
		return nil
	})
}

// wantCost repeats the work until a batch is within the ceiling. Caches take a while to fill, and a busy machine lets them expire, but neither makes work cheaper.
func wantCost(t *testing.T, c *clustertest.Cluster, what string, ceiling cost, work func() error) {
	t.Helper()
	var got cost
	var counts map[string]int
	for began := time.Now(); time.Since(began) < time.Minute; {
		before := countsOf(t, c)
		must(t, asArtist(func() (err error) {
			for i := 0; i < costBatch && err == nil; i++ {
				err = work()
			}
			return err
		}))
		counts = countsOf(t, c)
		sum := func(prefix string) (total int) {
			for name, count := range counts {
				if strings.HasPrefix(name, prefix) {
					total += count
				}
			}
			return total / costBatch
		}
		for name := range counts {
			counts[name] -= before[name]
		}
		got = cost{sum("request"), sum("proc_reads"), sum("calls") + sum(`call_duration_seconds_count{method="grant.Fetch"}`), sum("transactions")}
		if got.requests <= ceiling.requests && got.looks <= ceiling.looks && got.calls <= ceiling.calls && got.commits <= ceiling.commits {
			t.Logf("%s costs %+v, after %v", what, got, time.Since(began).Round(time.Second))
			return
		}
	}
	maps.DeleteFunc(counts, func(_ string, count int) bool { return count == 0 })
	t.Errorf("%s costs %+v, and the ceiling is %+v. The last %d took %v", what, got, ceiling, costBatch, counts)
}

var counted = regexp.MustCompile(`(?m)^paddock_(?:mount_|store_)?((?:request_duration_seconds_count|proc_reads_total|calls_total|call_duration_seconds_count|transactions_total)\S*) (\S+)$`)

func countsOf(t *testing.T, c *clustertest.Cluster) map[string]int {
	t.Helper()
	counts := map[string]int{}
	for _, node := range []string{"mount1", "meta1"} {
		response, err := http.Get("http://" + c.Node(node).Metrics + "/metrics")
		must(t, err)
		text, err := io.ReadAll(response.Body)
		must(t, errors.Join(err, response.Body.Close()))
		for _, line := range counted.FindAllStringSubmatch(string(text), -1) {
			count, err := strconv.ParseFloat(line[2], 64)
			must(t, err)
			counts[line[1]] += int(count)
		}
	}
	return counts
}

// asArtist runs work on a thread that has given up root, and that ends with it.
func asArtist(work func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		groups := [1]uint32{crew}
		_, _, grouped := unix.RawSyscall(unix.SYS_SETGROUPS, 1, uintptr(unsafe.Pointer(&groups)), 0)
		_, _, regrouped := unix.RawSyscall(unix.SYS_SETRESGID, artist, artist, artist)
		_, _, became := unix.RawSyscall(unix.SYS_SETRESUID, artist, artist, artist)
		if errno := max(grouped, regrouped, became); errno != 0 {
			result <- os.NewSyscallError("giving up root", errno)
			return
		}
		result <- work()
	}()
	return <-result
}
