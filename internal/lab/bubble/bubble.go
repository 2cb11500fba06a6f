// Package bubble is the TestMain of every package whose tests run on virtual time.
//
// Go 1.26 gives all the timers of a synctest bubble one context in the race detector, which
// crashes if two threads use it at once (https://go.dev/issue/78156). So under the detector a
// process gets one thread, and to make up for that each test gets a process. The detector
// goes by what is ordered, not by what overlaps, and so finds races on one thread too. For the
// orders that only several threads produce, "make test" runs these packages again without it.
package bubble

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"
)

// Main runs a package's tests.
func Main(m *testing.M) {
	if flag.Parse(); !detectsRaces() {
		m.Run()
		return
	}
	if isSet("test.run") || isSet("test.list") || testing.CoverMode() != "" {
		runtime.GOMAXPROCS(1)
		m.Run()
		return
	}
	if err := runApart(); err != nil {
		fmt.Println("FAIL:", err)
		os.Exit(1)
	}
}

func detectsRaces() bool {
	info, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

func isSet(name string) bool { return flag.Lookup(name).Value.String() != "" }

// runApart runs this program once for each test, and returns the first failure.
func runApart() error {
	names, err := exec.Command(os.Args[0], "-test.list=^(Test|Fuzz|Example)").Output()
	if err != nil {
		return fmt.Errorf("listing the tests: %w", err)
	}
	var running errgroup.Group
	running.SetLimit(max(2, runtime.NumCPU()/2)) // other packages are being tested meanwhile
	for name := range strings.FieldsSeq(string(names)) {
		running.Go(func() error {
			args := slices.Concat(os.Args[1:], []string{"-test.run=^" + name + "$", "-test.testlogfile="})
			output, err := exec.Command(os.Args[0], args...).CombinedOutput()
			if os.Stdout.Write(output); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
			return nil
		})
	}
	return running.Wait()
}
