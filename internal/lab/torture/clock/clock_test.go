package clock_test

import (
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/paddockfs/paddock/internal/lab/torture/clock"
)

// tellTime answers each byte of input with how far the two clocks have moved.
func tellTime() {
	began := time.Now()
	for {
		if _, err := os.Stdin.Read([]byte{0}); err != nil {
			return
		}
		fmt.Println(int64(time.Now().Round(0).Sub(began)), int64(time.Since(began)))
	}
}

func TestMain(m *testing.M) {
	if os.Getenv("TELL_TIME") != "" {
		tellTime()
		return
	}
	m.Run()
}

func TestJumpsAddUpAndMoveOnlyTheWallClockOfOneProcess(t *testing.T) {
	child := exec.Command(os.Args[0])
	child.Env = append(os.Environ(), "TELL_TIME=1")
	questions, _ := child.StdinPipe()
	answers, _ := child.StdoutPipe()
	if err := child.Start(); err != nil {
		t.Fatal(err)
	}
	defer child.Wait()
	defer questions.Close()
	began := time.Now()
	var want time.Duration
	for _, by := range []time.Duration{0, 5 * time.Hour, -100 * time.Hour} {
		if by != 0 {
			if err := clock.Jump(child.Process.Pid, by); (err == nil) != clock.Supported() {
				t.Fatalf("Supported says %v, and Jump %v", clock.Supported(), err)
			} else if err == nil {
				want += by
			}
		}
		var wall, steady time.Duration
		questions.Write([]byte{0})
		if _, err := fmt.Fscanln(answers, &wall, &steady); err != nil || wall.Round(time.Hour) != want || steady.Round(time.Hour) != 0 {
			t.Fatalf("the clocks have moved by %v and %v, not by %v and 0 (%v)", wall, steady, want, err)
		}
	}
	if moved := time.Now().Round(0).Sub(began); moved.Round(time.Hour) != 0 {
		t.Fatalf("this process's clock has moved by %v", moved)
	}
}
