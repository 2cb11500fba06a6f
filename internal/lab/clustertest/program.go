package clustertest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
)

// Program returns the path of the paddock program. Unless PADDOCK_UNDER_TEST names one, it is built on first
// use: as bin/paddock-test, or with the race detector, if the test has it, as bin/paddock-race.
func Program(t testing.TB) string {
	t.Helper()
	path, err := build()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

var build = sync.OnceValues(func() (string, error) {
	if program := os.Getenv("PADDOCK_UNDER_TEST"); program != "" {
		return program, nil
	}
	module, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", err
	}
	root := filepath.Dir(strings.TrimSpace(string(module)))
	program, race := filepath.Join(root, "bin", "paddock-test"), "-race=false"
	if info, ok := debug.ReadBuildInfo(); ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		program, race = filepath.Join(root, "bin", "paddock-race"), "-race"
	}
	// Packages are tested side by side. The first builds, and the rest find the program up to date.
	lock, err := os.Open(root)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return "", err
	}
	command := exec.Command("go", "build", race, "-buildvcs=false", "-o", program, "./cmd/paddock")
	command.Dir = root
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("building paddock: %w\n%s", err, output)
	}
	return program, nil
})
