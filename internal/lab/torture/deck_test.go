package torture

import (
	"math/rand/v2"
	"testing"
)

func TestOneDeckHasEveryKindAloneAndWithALostMount(t *testing.T) {
	d, random := deck{kinds: kinds()}, rand.New(rand.NewPCG(1, 0))
	alone, withMount := map[string]bool{}, map[string]bool{}
	for range mostAtOnce * len(d.kinds) {
		switch storm := d.deal(random); {
		case len(storm) == 1:
			alone[storm[0].name] = true
		case len(storm) == 2 && storm[1].name == loseMount:
			withMount[storm[0].name] = true
		}
	}
	if len(alone) != len(d.kinds) || len(withMount) != len(d.kinds) {
		t.Fatalf("of %d kinds, these came alone: %v; and these with a lost mount: %v", len(d.kinds), alone, withMount)
	}
}
