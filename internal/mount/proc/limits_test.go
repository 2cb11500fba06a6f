package proc

import (
	"os"
	"os/exec"
	"syscall"
	"testing"
)

// Without its fix, this fails only where the test lacks CAP_SYS_RESOURCE, as in many containers.
func TestAnotherUsersLimitOnFilesIsSeen(t *testing.T) {
	sleeper := exec.CommandContext(t.Context(), "bash", "-c", "ulimit -f 5; echo; exec sleep 600")
	if os.Geteuid() == 0 {
		sleeper.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 1002, Gid: 1002}}
	}
	sleeper.Dir = "/"
	output, err := sleeper.StdoutPipe()
	if err != nil {
		t.Fatal(err)
	}
	if err := sleeper.Start(); err != nil {
		t.Fatal(err)
	}
	defer sleeper.Wait()
	defer sleeper.Process.Kill()
	output.Read(make([]byte, 1))
	if got, _ := Thread(sleeper.Process.Pid).maxFileBytes(); got != 5<<10 {
		t.Errorf("its limit is taken for %d", got)
	}
}
