package torture

import (
	"math/rand/v2"
	"slices"
)

const mostAtOnce = 4

// A deck deals the faults of each storm. Chance alone would leave some kinds never tried
// by themselves, or never with a lost mount. So every kind leads one storm of each size
// before any does so again, and in a storm of two the other fault is the loss of a mount.
type deck struct {
	kinds []kind
	cards []card
}

type card struct {
	lead kind
	size int
}

func (d *deck) deal(random *rand.Rand) []kind {
	if len(d.cards) == 0 {
		d.shuffle(random)
	}
	c := d.cards[0]
	d.cards = d.cards[1:]
	drawn := []kind{c.lead}
	if i := slices.IndexFunc(d.kinds, func(k kind) bool { return k.name == loseMount }); c.size == 2 && i >= 0 {
		return append(drawn, d.kinds[i])
	}
	for range c.size - 1 {
		if k := d.draw(random); !k.costly || !slices.ContainsFunc(drawn, isCostly) {
			drawn = append(drawn, k)
		}
	}
	return drawn
}

func (d *deck) shuffle(random *rand.Rand) {
	for _, k := range d.kinds {
		for size := 1; size <= mostAtOnce; size++ {
			d.cards = append(d.cards, card{k, size})
		}
	}
	random.Shuffle(len(d.cards), func(i, j int) { d.cards[i], d.cards[j] = d.cards[j], d.cards[i] })
}

// draw picks a kind by weight.
func (d *deck) draw(random *rand.Rand) kind {
	var weighted []kind
	for _, k := range d.kinds {
		weighted = append(weighted, slices.Repeat([]kind{k}, k.weight)...)
	}
	return pick(random, weighted)
}
