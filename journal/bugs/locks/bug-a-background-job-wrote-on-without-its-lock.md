# A background job wrote on without its lock

**Found by** an independent test of the bar on lost locks, and by reading it.

**How it showed.** A job that had a lost lock's descriptor replaced the next holder's synced file, if its parent had gone or it was forked after the rejoin. So did a shell on a mount that may not trace it, and a job whose mount was replaced while it hung.
A process that only waited for the same lock was barred.

**Cause.** Heirs were one list, made at the rejoin from who had the file open. A mount that gave no answer passed for a live one.

**Fix.** While such a lock is lost, each caller's own descriptors are looked at, and its ancestors'. The mount tests a lock through a copy of one, and the request tells it which open file that is (`mount/heirs.go`).
If it may not trace the process that opened the file, it notes that beside the taker. A silent mount counts as dead until it answers.

An untraced job whose parents have all gone is still missed. A child from which its shell withholds the descriptor is spared on purpose (`exited-locker-bars-nobody`).

**Test.** `mount`: `TestALostLockBarsAJobThatOutlivesItsShell`, `TestALostLockSparesWhoeverOpenedItsFileApart`.
Cases: `lost-lock-bars-a-background-job`, `lost-shell-lock-bars-writes-without-ptrace`, `lost-lock-bars-writes-after-a-hung-container`.

**Cost.** While a lock is lost, the first change of each process reads its descriptors in `/proc`.
