package mount

import (
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/mount/proc"
)

// checkPowers refuses a mount that could not read every caller's system call, or reach every file that its kernel holds.
// Such a mount gives wrong answers even if it is read-only.
func checkPowers() error {
	var missing []string
	if os.Geteuid() != 0 {
		missing = append(missing, "user 0")
	}
	for _, c := range []struct {
		number int
		name   string
	}{
		{unix.CAP_SYS_ADMIN, "CAP_SYS_ADMIN"}, {unix.CAP_SYS_PTRACE, "CAP_SYS_PTRACE"}, {unix.CAP_SYS_NICE, "CAP_SYS_NICE"},
		{unix.CAP_DAC_OVERRIDE, "CAP_DAC_OVERRIDE"}, {unix.CAP_DAC_READ_SEARCH, "CAP_DAC_READ_SEARCH"},
	} {
		if !proc.Self().Has(c.number) {
			missing = append(missing, c.name)
		}
	}
	if scope, _ := os.ReadFile("/proc/sys/kernel/yama/ptrace_scope"); string(scope) == "3\n" {
		missing = append(missing, "a kernel.yama.ptrace_scope below 3")
	}
	if len(missing) > 0 {
		return fmt.Errorf("root must make the mount, outside any user namespace: it lacks %s", strings.Join(missing, ", "))
	}
	return nil
}
