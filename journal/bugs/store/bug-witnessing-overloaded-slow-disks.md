# Witnessing overloaded the disks that had made it necessary

**Found by** the tortures in `make test`, two of which outlasted their 270 s beside the other packages.

**How it showed.** While a follower was slow, everything else on the metadata servers' disks became slower too. One torture took 84 s where it took 65 before commits were witnessed, side by side on one machine.

**Cause.** A slow follower has commits witnessed, so each metadata server saved its ledger about 30 times a second in place of 2. Each save made a file, synced it, renamed it and synced the directory.
Proofs of copies also make the cluster take longer to become whole, and that remains.

**Fix.** Only a process's first save replaces the file. Later ones overwrite two slots in turn, with one write and one sync, as block servers already did.

**Test.** `internal/store/disk`: `TestAHotFileIsSavedWithOneWriteAndOneSync`, which cannot be built against the old code, and `TestAHotFileLosesNoSaveToAPowerCutAtAnyStep`.

**Cost.** Format: a metadata server's directory has two more files, `witness.0` and `witness.1`. An older release ignores them, and so remembers the others' marks only as of the newer one's last start.
