package block

import (
	"slices"
	"syscall"
	"testing"

	"github.com/paddockfs/paddock/internal/net/wire"
)

func TestAnArenaWithTooManyRangesForOneMessageIsMerged(t *testing.T) {
	defer func(whole, page int) { maxSurveyRanges, surveyPageRanges = whole, page }(maxSurveyRanges, surveyPageRanges)
	maxSurveyRanges, surveyPageRanges = 20, 7
	inRack(t, func(r *rack) {
		a, b := r.fresh("block1"), r.fresh("block2")
		a.open(1, 1)
		var held, dead []Range
		for i := range uint64(90) {
			if piece := rangeAt(i*pageBytes, 100); i%3 == 0 == (i < 45) {
				dead = append(dead, piece)
			} else {
				held = append(held, piece)
			}
		}
		a.write(1, 1, held...)
		a.discard(1, dead...)
		_, err := try(a, Survey, SurveyRequest{1})
		r.expect(err, syscall.EMSGSIZE)

		r.expect(b.mergeFrom(a, 1, 1), nil)
		b.holds(1, held...)
		all, err := FullSurvey.Call(r.Context(), r.leader.To(a.name), &SurveyRequest{1})
		r.expect(err, nil)
		if !slices.Equal(all.Held, held) || !slices.Equal(all.Dead, dead) {
			r.Errorf("got %v", all)
		}
	})
}

func TestTheLongestSurveyFitsInAMessage(t *testing.T) {
	last := Range{ArenaBytes - 1, ArenaBytes}
	encoded, _ := last.MarshalMsg(nil)
	if headers := 1 + 2*5; headers+maxSurveyRanges*len(encoded) > wire.MaxMessageBytes {
		t.Errorf("%d ranges of %d bytes do not fit", maxSurveyRanges, len(encoded))
	}
}
