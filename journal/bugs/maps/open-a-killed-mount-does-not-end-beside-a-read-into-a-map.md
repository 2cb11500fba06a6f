# Open: a killed mount does not end beside a read into its own map

**Found by** a tester, a model, with `killed-mount-ends-beside-a-read-into-a-map`. `b081fdbd` has it too. The case provokes a race, and does not always fail.

**How it shows.** A mount gets `SIGKILL` during a long read into a shared map of one of its files. Its process never ends, and its readers cannot be killed until `umount -f`.

**Cause.** `Fetch`, and the check in `Fill`, read the caller's memory through `unlessLocked`, on a thread that has the device open. If that is faulting on one of the mount's pages, the connection outlives the process.

**What was tried.** Both read on their own thread instead, by `Get`, and `TestLockedMemoryIsNotTakenForAMapOrABadAddress` was changed to match. That was not kept.
`crossed-direct-reads-into-maps-do-not-stall` gave two errors and a stall of 12.5 s in one run of three. Without the change it gave no error in four runs, though one stalled for 9.7 s, all on a very busy machine.
So it is not known whether the change was the cause. It should be tried again on an idle machine.
