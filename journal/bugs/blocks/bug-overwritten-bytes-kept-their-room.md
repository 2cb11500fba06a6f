# Overwritten bytes kept their room

**Found by** an independent test of full disks.

**How it showed.** A file of 586 KiB, whose trailer was written again after each short record, kept the room of every trailer.

**Cause.** A piece keeps all its room while any byte of it is in use.

**Fix.** The server refuses a publication that would leave a sixteenth or less of a piece beside its writes, and waste 32 KiB. The mount then writes that sliver again, on condition that its extent is unchanged, and publishes. This is how it already joined fragments.
Compaction was left alone: a salvage finds a moved piece by the checksums of all of it, so to move only a part would put unchanged files at risk.

A piece still keeps its room if more is left, if a truncation or a punch made the sliver, or if the sliver cannot be copied within a second.

**Test.** `TestOverwrittenBytesGiveTheirRoomBack`, `TestASliverThatIsWrittenAgainUndoesNoOtherMountsWrite`. Case: `overwritten-space-returns`. With every remainder counted as a sliver, 300 seeds of the simulation met 4,111 refusals, and passed.

**Cost.** An overwrite reads up to eight more extents. One that leaves a sliver takes three more calls, a read and a store, and moves the mtime even if its mount dies before the rest.
