# A salvage could not find the pieces that compaction had moved

**Found by** an independent test of [the first fix](../blocks/bug-compaction-outran-a-down-replica.md).

**How it showed.** Room was short, so compaction went on while a metadata server was down. After a salvage from that server, old files that nobody had changed gave `EIO`, and their bytes were freed as leaks.

**Cause.** Only the lost replicas knew where the pieces had gone.

**Fix.** While a replica is down, compaction and repacks write a note of each move to the block servers, in a file with no name that is freed once the replica has caught up.
A salvaged partition lets no orphan be freed until `fsck --repair` has run. That searches the orphans for notes, follows them, and gives each file the copy that matches its checksums, where it lies.
At first it wrote the piece again. An independent test found that this filled the disks, and that the files left over were then called lost.

Searching for the pieces by their checksums alone was rejected: among gigabytes of orphans, 32 bits often match the wrong bytes.

**Since replaced.** These notes missed a salvage from a backup, so [each moved piece now carries its own](bug-a-salvage-from-a-backup-lost-moved-files.md).

**Test.** `sim`: `TestRepairFindsWhatWasMovedBehindTheBackOfTheReplicaThatIsSalvaged`.
Cases: `compacted-files-survive-a-salvage-when-half-full`, `salvage-calls-no-moved-file-lost`.

**Cost.** 48 bytes for each piece that is moved beside a down replica, and one more write for each batch. After a salvage, a repair that meets a loss reads every orphan, and leaks wait for that repair.
There are two new counters, a new call, and fields at the ends of `Unlinked` and two messages. An older leader ignores them, and keeps no notes.
