package main

import "testing"

// settle returns the count that a steady demand for cores leads to, and fails if it never stops changing.
func settle(t *testing.T, p processors, count int, demand float64) int {
	for range 20 {
		next := p.after(count, min(demand, float64(count)))
		if next == count {
			return count
		}
		count = next
	}
	t.Fatalf("%+v never settle under a demand for %.1f cores", p, demand)
	return 0
}

func TestAServerHasSpareProcessorsOnlyWhileItNeedsItsCores(t *testing.T) {
	for cores := 1; cores <= 64; cores++ {
		p := serverProcessors(cores)
		for _, from := range []int{p.least, cores, cores + diskProcessors} {
			for share := 0.0; share <= 1; share += 0.05 {
				count := settle(t, p, from, share*float64(cores))
				if share > busyShare && count != cores+diskProcessors || share < 0.33 && count > cores || share == 0 && count > minServerProcessors {
					t.Fatalf("%d cores, of which a share of %.2f is wanted, get %d processors", cores, share, count)
				}
			}
		}
	}
}

func TestAMountHasOneProcessorUntilThatIsBusy(t *testing.T) {
	p := processors{least: 1, most: maxMountProcessors}
	for demand, want := range map[float64]int{0.4: 1, 0.9: 2, 20: maxMountProcessors} {
		if count := settle(t, p, 1, demand); count != want || settle(t, p, count, 0.4) != 1 {
			t.Errorf("a demand for %.1f cores gets %d processors, and then %d", demand, count, settle(t, p, count, 0.4))
		}
	}
}
