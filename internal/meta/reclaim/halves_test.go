package reclaim

import (
	"errors"
	"slices"
	"syscall"
	"testing"
)

func TestAPieceWithTooManyExtentsToMoveHoldsUpNoOther(t *testing.T) {
	const most = 10
	extents := []int{4, 4, 4, 11, 1, 10, 25, 2}
	var moves []move
	for i := range extents {
		moves = append(moves, move{From: uint64(i)})
	}
	var moved []uint64
	err := inHalves(moves, func(some []move) error {
		total := 0
		for _, m := range some {
			total += extents[m.From]
		}
		if total > most {
			return syscall.E2BIG
		}
		for _, m := range some {
			moved = append(moved, m.From)
		}
		return nil
	})
	if err != nil || !slices.Equal(moved, []uint64{0, 1, 2, 4, 5, 7}) {
		t.Errorf("it moved %v; error %v", moved, err)
	}
	if err := inHalves(moves, func([]move) error { return syscall.EINVAL }); !errors.Is(err, syscall.EINVAL) {
		t.Errorf("a false copy gave %v", err)
	}
}
