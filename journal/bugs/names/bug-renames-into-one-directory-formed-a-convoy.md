# Renames into one directory formed a convoy

**Found by** an independent test of the core. [Giving tickets sooner](bug-two-moves-refused-each-other-in-step.md) brought it in.

**How it showed.** With no fault, 20 mounts renamed files of different names into one directory. They fell to a tenth of their speed or less, and stayed there. Some waited over 10 s.

**Cause.** A ticket claims every key that it reads, here the directory's inode, and a claim refused even a prepared part that only read the key. Each that was refused took a ticket, and refused the next.

**Fix.** A claim keeps away such readers only once its holder has been kept from changing that key. A snapshot relied on the old rule to see a moment with no new prepared part, so it now disregards parts that change nothing.

**Test.** `store`: `TestAClaimOnWhatIsOnlyReadHoldsUpNoOtherReader`. `TestPreparedReadsStarveNeitherAWriterNorASnapshot` guards what the old rule gave. Case: `renames-into-one-directory-form-no-convoy`.

**Cost.** A transaction with a ticket that reads and changes a key can lose once more, in each partition, to parts that read it.
