# Sweeps for an absent copy never came to rest

**Found by** a tester, a model, at `b081fdbd`.

**How it showed.** One of three block servers died, and one file in 40 of 400,000 was deleted. The idle metadata servers then used 2.4 cores until it returned, and at 900,000 files a dead writer's orphans took 18 to 30 s to go.

**Cause.** Each discard that missed a copy asked for a sweep. That read every partition, failed for the absent copy, and was tried again after 10 s. A new request waited for the whole round of old ones.

**Fix.** Sweeps follow [the rule of background jobs](../../../internal/meta/job/job.go). A request that only an absent copy needs waits for that server, and reads no partition meanwhile. One that needs an absent partition waits for it likewise.
There are no rounds: the sweeper takes from each end of its queue in turn. The script now measures 0.4 cores, no listing, and orphans freed in 0.8 s.

**Test.** `TestSweepsWaitForAnAbsentCopyAndDelayNoOther`, and `down-server-delays-no-sweep`.

**Siblings.** With two copies away, a request still waits for the first, and the other is swept within five minutes of its return.
