package fusedev

import (
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// play drains a mount that always has the request in hand. Before each round, step may note answers.
// It returns how many rounds there were, and how many of them waited for that request.
func play(inHand fuse.InHeader, step func(dr *drain, round int)) (rounds, waited int) {
	dr := &drain{isDir: func(node uint64) bool { return node == fuse.FUSE_ROOT_ID }, ended: map[uint32]bool{}, refused: map[uint32]bool{}}
	dr.run(func(counts func(*fuse.InHeader) bool) (idle bool, err error) {
		step(dr, rounds)
		rounds++
		if !counts(&inHand) {
			return true, nil
		}
		waited++
		return false, nil
	})
	return rounds, waited
}

func from(thread int, opcode uint32) fuse.InHeader {
	return fuse.InHeader{Opcode: opcode, Caller: fuse.Caller{Pid: uint32(thread)}}
}

func TestADrainOutlastsALongQueueForOneDirectory(t *testing.T) {
	const queued, roundsEach = 4000, 5
	for _, seen := range []int{0, 1} {
		rounds, _ := play(from(0, opLookup), func(dr *drain, round int) {
			if round%roundsEach == 0 && round <= queued*roundsEach {
				dr.note(new(from(seen*round, 0)), syscall.EROFS)
			}
		})
		if rounds <= queued*roundsEach {
			t.Errorf("it ended after %d rounds, and the queue takes %d", rounds, queued*roundsEach)
		}
	}
}

func TestCallersThatKeepTryingDoNotKeepAMountOut(t *testing.T) {
	rounds, _ := play(from(0, opLookup), func(dr *drain, round int) { dr.note(new(from(1+round%8, 0)), syscall.EROFS) })
	if rounds > 2*walkRounds {
		t.Errorf("eight threads made it take %d rounds", rounds)
	}
	play(from(0, opLookup), func(dr *drain, _ int) { dr.note(new(from(0, 0)), syscall.EROFS) }) // it must end
}

// playIdle drains a mount that is idle but for a new caller's refusal in the chosen rounds, and returns how many there were.
func playIdle(seen int, refuses func(round int) bool) (rounds int) {
	rounds, _ = play(from(0, opGetXattr), func(dr *drain, round int) {
		if refuses(round) {
			dr.note(new(from(seen*round, 0)), syscall.EROFS)
		}
	})
	return rounds
}

func TestATaskThatSleepsBetweenItsTriesIsNotTakenForAQueue(t *testing.T) {
	for _, seen := range []int{0, 1} {
		for pause := 4; pause <= 2*quietRounds; pause++ {
			if rounds := playIdle(seen, func(round int) bool { return round%pause == 0 }); rounds > 3000 {
				t.Errorf("a try in every %d rounds made it take %d", pause, rounds)
			}
		}
	}
}

func TestADrainOutlastsAQueueWhoseCallersWaitForAProcessor(t *testing.T) {
	const last = 2 * 4000
	for _, seen := range []int{0, 1} {
		// Each takes two rounds on average, and one in ten takes eleven.
		if rounds := playIdle(seen, func(round int) bool { return round%20 < 10 && round <= last }); rounds <= last {
			t.Errorf("it ended after %d rounds, and the queue takes %d", rounds, last)
		}
	}
}

func TestADrainSeldomWaitsForWhatIsNoPartOfAnOldCall(t *testing.T) {
	const opener, walker = 1, 2
	for request, isOld := range map[fuse.InHeader]bool{
		from(walker, opLookup):  true,
		from(0, opLookup):       true,
		from(opener, opLookup):  false,
		from(walker, opRead):    false,
		from(walker, opGetAttr): false, // of a file, which may wait a second for its size
	} {
		_, waited := play(request, func(dr *drain, _ int) {
			dr.note(new(from(opener, opOpen)), 0)
			dr.note(new(from(walker, opOpen)), syscall.ESTALE)
			dr.note(new(from(0, opOpen)), 0)
		})
		if isOld && waited < walkRounds || !isOld && (waited < quietRounds || waited > 2*quietRounds) {
			t.Errorf("%d rounds waited for operation %d of thread %d", waited, request.Opcode, request.Pid)
		}
	}
}
