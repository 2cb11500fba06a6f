package mount

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/paddockfs/paddock/internal/mount/fusedev"
	"github.com/paddockfs/paddock/internal/mount/proc"
)

// capabilities are those that a mount needs. Without one of them it would lose data or give wrong answers.
var capabilities = []struct {
	number     int
	name       string
	onlyToSync bool
}{
	{unix.CAP_SYS_ADMIN, "CAP_SYS_ADMIN", false},             // to mount, and to read its callers' kernel stacks
	{unix.CAP_SYS_PTRACE, "CAP_SYS_PTRACE", false},           // to read their system calls, descriptors and memory
	{unix.CAP_SYS_NICE, "CAP_SYS_NICE", false},               // to reclaim the pages of their memory maps
	{unix.CAP_DAC_OVERRIDE, "CAP_DAC_OVERRIDE", false},       // to open every file that the kernel holds
	{unix.CAP_DAC_READ_SEARCH, "CAP_DAC_READ_SEARCH", false}, // to do that by handle, which takes no lock
	{unix.CAP_MKNOD, "CAP_MKNOD", true},                      // to give its loop device the name of the mount's source
	{unix.CAP_SYS_CHROOT, "CAP_SYS_CHROOT", true},            // to do that where nobody else sees it
}

// CheckMachine says what this process or its machine lacks for a mount. Only a writable one needs a loop device, to hear of syncfs(2).
func CheckMachine(writable bool) error {
	if missing := missingPowers(writable); len(missing) > 0 {
		return fmt.Errorf("only root can make a mount, and this process lacks %s", strings.Join(missing, ", "))
	}
	if scope, _ := os.ReadFile("/proc/sys/kernel/yama/ptrace_scope"); string(scope) == "3\n" { // there is no such file without Yama
		return errors.New("a mount must read its callers' system calls, which kernel.yama.ptrace_scope=3 forbids: set it to 2 or less, and reboot")
	}
	device, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	if err != nil {
		return fmt.Errorf("FUSE is missing (%w): run \"modprobe fuse\", or give the container --device /dev/fuse", err)
	}
	device.Close()
	if !writable {
		return nil
	}
	if err := fusedev.CheckLoopDevices(); err != nil {
		return fmt.Errorf("a writable mount needs a loop device (%w): run \"modprobe loop\", or give the container the host's /dev", err)
	}
	return nil
}

func missingPowers(writable bool) (missing []string) {
	if os.Geteuid() != 0 {
		return []string{"user 0: run it with sudo"}
	}
	self := proc.Self().Record()
	if !self.ReachesAllUsers() {
		return []string{"the powers of root outside any user namespace: make the mount on the host, and bind it into the container"}
	}
	for _, c := range capabilities {
		if (writable || !c.onlyToSync) && !self.Has(c.number) {
			missing = append(missing, c.name)
		}
	}
	return missing
}
