package bench

import (
	"fmt"
	"syscall"
	"testing"

	"github.com/paddockfs/paddock/internal/client"
)

func TestAnOpenIsMadeOnceMoreIfAServerCallsItStale(t *testing.T) {
	for errno, wanted := range map[syscall.Errno]int{syscall.ESTALE: 2, syscall.ENOENT: 1} {
		opens := 0
		againIfStale(func() (*client.Handle, error) {
			opens++
			return nil, fmt.Errorf("from a server: %w", errno)
		})
		if opens != wanted {
			t.Errorf("%v: %d opens, want %d", errno, opens, wanted)
		}
	}
}
