package block

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// These are variables for tests to lower.
var (
	// A range takes 11 bytes at most in a message.
	maxSurveyRanges = wire.MaxMessageBytes/11 - 2
	// surveyPageRanges bounds each list of a page.
	surveyPageRanges = 1 << 17
)

// FullSurvey is Survey for an arena with any number of ranges.
var FullSurvey fullSurvey

type fullSurvey struct{}

// Call asks in pages if one message is too short. Each byte is then given as it was at some moment of the call.
func (fullSurvey) Call(ctx context.Context, server *wire.Client, request *SurveyRequest) (*SurveyReply, error) {
	if reply, err := Survey.Call(ctx, server, request); !errors.Is(err, syscall.EMSGSIZE) {
		return reply, err
	}
	var held, dead rangeSet
	for from := uint64(0); from < ArenaBytes; {
		page, err := SurveyPage.Call(ctx, server, &SurveyPageRequest{Arena: request.Arena, From: from})
		if err != nil {
			return nil, err
		}
		if page.Next <= from {
			return nil, fmt.Errorf("the survey of arena %d does not get past %d: %w", request.Arena, from, paddock.ErrCorrupt)
		}
		for _, r := range page.Held {
			held.add(r)
		}
		for _, r := range page.Dead {
			dead.add(r)
		}
		from = page.Next
	}
	return &SurveyReply{Held: held, Dead: dead}, nil
}

func (s *server) survey(_ context.Context, request *SurveyRequest) (reply *SurveyReply, err error) {
	s.volume.inspect(request.Arena, func(h *holding) {
		if count := h.held.count + h.dead.count; count > maxSurveyRanges {
			err = fmt.Errorf("arena %d has %d ranges: %w", request.Arena, count, syscall.EMSGSIZE)
			return
		}
		reply = &SurveyReply{Held: h.held.within(wholeArena), Dead: h.dead.within(wholeArena)}
	})
	return reply, err
}

func (s *server) surveyPage(_ context.Context, request *SurveyPageRequest) (reply *SurveyPageReply, _ error) {
	page := Range{request.From, ArenaBytes}
	if err := page.check(); err != nil {
		return nil, err
	}
	s.volume.inspect(request.Arena, func(h *holding) {
		page = shorten(shorten(page, &h.held), &h.dead)
		reply = &SurveyPageReply{Held: h.held.within(page), Dead: h.dead.within(page), Next: page.To}
		for c, k := range h.chunks {
			if k != 0 && s.volume.pin.has(k) {
				reply.PinnedTo = cell(c).bytes().To
			}
		}
	})
	return reply, nil
}

// shorten ends the page before it has too many of the set's ranges.
func shorten(page Range, set *bigSet) Range {
	count := 0
	for r := range set.parts(page) {
		if count++; count > surveyPageRanges {
			return Range{page.From, r.From}
		}
	}
	return page
}
