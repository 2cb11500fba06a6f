# Two stalls of a second failed the checks

The checks failed at `3b7a74c` in two tests on virtual time, which had passed twice on nearly the same code. Goroutines never run in the same order, so each failed now and then. Both were faults of the product, and neither test was changed.

**Seed 57 of the mix `rollbacks`** failed 2 runs of 98: an impatient mount could not take its leave in 1.5 s. We guessed that a new leader was waiting out an inherited watch. A dump of the goroutines showed otherwise.
The fence's change had reached the gate just after its server handed the lead over, and waited there a whole second for a ledger that would never open. Any change could, at any hand-over. The gate now hears that the term has ended.

**`TestDelegatedCounterLosesNoStore…`** failed 1 run of 200: one mount had no turn between three elections. When the reply that carried a recall was lost, the next poll waited for further news, so the file lay idle for a tenth of a lease.
A repeated poll is now answered at once. The mounts had 35 turns amid the faults, and now have 120. The unluckiest had fewer than ten in 143 runs of 200, and now in none of 300.

## A cover that did not follow

At `de8b12e8`, on a very busy machine, `TestWhatIsMountedOnAFileFollowsAnotherMountsRename` once read a file through its cover. It then passed 48 runs of 48, so the cause is from reading only.
The mount read one process's table for each namespace, and chose that process by what it remembered for a second. One that had since ended or moved hid its old namespace, and any new one with the same number. The choice is now checked before and after the reading.

## A timer that outlived its server

At `be67b5e9`, `FuzzAMountCannotStopTheServers` ended with a goroutine still asleep. It was the fair queue's check of the processors, which ran on for 2 ms after the last call. `Serve` now waits for it.
