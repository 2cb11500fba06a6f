package fusedev

import "testing"

// roundsToDrain plays a mount that is never idle, and whose every fifth round refuses the thread that next gives, if any.
func roundsToDrain(next func(call uint32) (thread uint32, any bool)) (rounds int) {
	p := &progress{refused: map[uint32]bool{}}
	for rounds = 1; !p.endRound(false); rounds++ {
		if thread, any := next(uint32(rounds / 5)); any && rounds%5 == 0 {
			p.noteRefusal(thread)
		}
	}
	return rounds
}

func TestADrainOutlastsALongQueueForOneDirectory(t *testing.T) {
	const queued = 4000
	seen := roundsToDrain(func(call uint32) (uint32, bool) { return call, call <= queued })
	unseen := roundsToDrain(func(call uint32) (uint32, bool) { return 0, call <= queued })
	if min(seen, unseen) <= 5*queued {
		t.Errorf("it ended after %d rounds, or %d if the callers cannot be seen; the queue takes %d", seen, unseen, 5*queued)
	}
}

func TestCallersThatKeepTryingDoNotKeepAMountOut(t *testing.T) {
	if rounds := roundsToDrain(func(call uint32) (uint32, bool) { return 1 + call%8, true }); rounds > 2*drainRounds {
		t.Errorf("eight threads made it take %d rounds", rounds)
	}
	roundsToDrain(func(uint32) (uint32, bool) { return 0, true }) // it must end
}
