# A refill waited for a drain, and all healing for one proof

**Found by** a tester, and by the run of the whole farm.

**How it showed.** While one server was drained, another with an empty disk was given none of its copies, though their source was idle. When that source died, the files gave `EIO`.
After a power cut, the proof of one arena with millions of tiny pieces held up 373 others for over eleven minutes.

**Cause.** A pass took all arenas through one stage before the next, and the next pass began only when it had ended. So the slowest step of any stage held up every later stage, the recording of who had caught up, reports of rot, and every retry.
Any server's restart cancelled all steps, so a long proof began again. The listing of an arena's pieces had one minute in all, and a longer one was taken for a silent partition, which failed every other proof of the pass.

**Fix.** Steps are jobs, which outlast the pass that began them. Each belongs to one server's lane, and a lane goes by sound copies and then by stage. A job holds a place only against tasks that are no more urgent.
It gives up that place while a server that it calls is down, or once its proof is seen to have over 65,536 pieces. Failed steps have lanes of their own. A server is concluded as soon as its own arenas are done.
A pass that has work under way gives way to the next after 5 s, or ten times its planning, and a minute at most. A change to a server cancels only the steps of its arenas. The listing's minute now counts from its last row.

**Siblings.** The same cause made rot wait for a drain or for a new server's share, a plain restart stay in `catching_up` during a drain, and moves that hung on a silent server fill their sources' places until it was lost.
A report of rot that arrives during a proof of that arena is now left with its server until the proof ends, since the proof may have passed the piece.

**Rejected.** A strict order over the whole fleet would have made a drain wait for an unrelated refill into a slow disk. A deadline for each stage would have left one long step holding up the next pass.

**Test.** `arena`: `TestARefillDoesNotWaitForADrain`, `TestLongProofsHoldUpNoOtherArena`, `TestMovesThatHangOnAStalledDiskHoldUpNoOthers`, `TestNewWorkDoesNotQueueBehindStepsThatKeepFailing`. `check`: `TestAProofOfVeryManyPiecesTakesItsTurnAmongTheLongOnes`. Case: `refill-does-not-wait-for-a-drain`.

**Measured.** Of eight block servers, one that held the tiny files and one that held none were given empty disks together. This is when the second had caught up, in one run each on three cores. The first look at `status` took about 2 s.

| Tiny files | Before | After |
|---|---|---|
| 324,000 | 2.2 s, at the first look | 1.8 s, at the first look |
| 3,240,000 | 20 s, when the long proofs ended | 2.7 s, at the first look, while a long proof went on until 29 s |

**Cost.** During a long drain or rebuild the leader plans again and again, for a tenth of the time at most.
