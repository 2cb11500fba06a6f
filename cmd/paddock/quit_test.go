package main

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/paddockfs/paddock/internal/lab/clustertest"
)

// The torture gathers its evidence this way. A busy thread is often inside the race detector, but not always, hence the tries.
func TestSIGQUITListsTheGoroutinesWhicheverThreadItMeets(t *testing.T) {
	t.Parallel()
	if os.Getenv("PADDOCK_TEST_SPIN") != "" {
		fmt.Fprintln(os.Stderr, "spinning")
		for counts := map[byte]int{}; ; {
			counts[0]++
		}
	}
	for range 20 {
		busy := exec.CommandContext(t.Context(), os.Args[0], "-test.run", t.Name(), "-test.timeout", "5m")
		busy.Env = append(os.Environ(), "PADDOCK_TEST_SPIN=1")
		pipe, err := busy.StderrPipe()
		must(t, err)
		must(t, busy.Start())
		stderr := bufio.NewReader(pipe)
		_, err = stderr.ReadString('\n')
		must(t, err)
		clustertest.Eventually(t, "a thread is running", func() bool { return quitRunningThread(busy.Process.Pid) })
		text, err := io.ReadAll(stderr)
		must(t, err)
		busy.Wait()
		if log := string(text); busy.ProcessState.ExitCode() != 2 || !strings.Contains(log, "main.main()") || strings.Contains(log, "fatal error: ") {
			t.Fatalf("%v:\n%.3000s", busy.ProcessState, log)
		}
	}
}

func quitRunningThread(pid int) bool {
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	for _, thread := range threads {
		stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%s/stat", pid, thread.Name()))
		if tid, _ := strconv.Atoi(thread.Name()); strings.Contains(string(stat), ") R ") {
			return syscall.Tgkill(pid, tid, syscall.SIGQUIT) == nil
		}
	}
	return false
}
