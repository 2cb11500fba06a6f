# Scattered discards took quadratic time

**Found by** a profile of a slow test.

**How it showed.** A million discards in random order took minutes under the race detector, and each held the block server's only lock.

**Cause.** An arena's held and dead ranges were each one sorted slice, so every discard shifted half of them.

**Fix.** They are cut into leaves of 128 ranges at most.

**Test.** `block`: `TestABigSetAgreesWithARangeSet`. `TestAFullDeviceCanDiscardEveryPageInAnyOrder` went from over 500 s to 27 s with `-race`.

**Cost.** None.
