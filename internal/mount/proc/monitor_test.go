package proc

import (
	"bytes"
	"errors"
	"os"
	"strconv"
	"testing"
	"time"
)

func TestTheMonitorHasSlackExceptWhileADisposableThreadRuns(t *testing.T) {
	if err := QuietenMonitor(); errors.Is(err, os.ErrPermission) {
		t.Skip("it needs CAP_SYS_NICE")
	} else if err != nil {
		t.Fatal(err)
	}
	expect := func(when string, want bool) {
		text, err := os.ReadFile(monitor.slack.Name())
		slack, _ := strconv.Atoi(string(bytes.TrimSpace(text)))
		if err != nil || (time.Duration(slack) == monitorSlack) != want {
			t.Errorf("%s its slack is %d ns: %v", when, slack, err)
		}
	}
	expect("at first", true)
	_ = OnDisposableThread(func() error {
		expect("beside one thread", false)
		_ = OnDisposableThread(func() error { return nil })
		expect("after a second has ended", false)
		return nil
	})
	expect("after both", true)
}
