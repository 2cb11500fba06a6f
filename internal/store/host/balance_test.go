package host

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// settle moves leads among five servers until none is due, and returns how many moves that took. Partition p prefers server p%5.
func settle(t *testing.T, loads []float64, leaders []int) (moves int) {
	loadOf := func(server int) (sum, busiest float64) {
		for p, load := range loads {
			if leaders[p] == server {
				sum, busiest = sum+load, max(busiest, load)
			}
		}
		return sum, busiest
	}
	for before := -1; moves != before; {
		before = moves
		for p := range loads {
			for i := range 5 {
				server := (p + i) % 5
				own, busiest := loadOf(leaders[p])
				if other, _ := loadOf(server); server != leaders[p] && shouldMove(loads[p], own, busiest, other, i == 0) {
					leaders[p] = server
					moves++
					break
				}
			}
		}
		if moves > 10*len(loads) {
			t.Fatalf("the leads never rest under the loads %v", loads)
		}
	}
	return moves
}

func preferredLeaders() []int { return slices.Repeat([]int{0, 1, 2, 3, 4}, 4) }

func TestABusyPartitionGetsAServerToItselfAndGivesItBack(t *testing.T) {
	loads, leaders := slices.Repeat([]float64{busyLoad / 2}, 20), preferredLeaders()
	if moves := settle(t, loads, leaders); moves != 0 {
		t.Errorf("an even load moved %d leads", moves)
	}
	loads[7] = 10 * busyLoad
	if moves := settle(t, loads, leaders); moves != 3 || leaders[7] != 2 || slices.Contains(slices.Delete(slices.Clone(leaders), 7, 8), 2) {
		t.Errorf("after %d moves the leaders are %v", moves, leaders)
	}
	loads[7] = busyLoad / 2
	if settle(t, loads, leaders); !slices.Equal(leaders, preferredLeaders()) {
		t.Errorf("afterwards the leaders are %v", leaders)
	}
}

func TestLeadsComeToRestUnderAnyLoads(t *testing.T) {
	random, leaders := rand.New(rand.NewPCG(1, 2)), preferredLeaders()
	for range 3000 {
		loads, scale := make([]float64, 20), busyLoad*random.ExpFloat64()
		for p := range loads {
			loads[p] = scale * random.ExpFloat64() * random.ExpFloat64() * float64(random.IntN(3))
		}
		settle(t, loads, leaders)
	}
}
