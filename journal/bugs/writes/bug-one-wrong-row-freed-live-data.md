# One wrong row let reclaiming erase live data

## Found by
An independent test that edited the databases of a stopped cluster.

## How it showed
With one row of the reverse map missing or short, the next sweep discarded a file's bytes on every copy. A stray row of dead bytes did
the same at the next start. Reading the code showed two more: a reverse-map row whose count was too low, and an arena's seal that was too high.
An extent that pointed beyond its arena made a read hang.

## Cause
Each of those rows was the only evidence on which bytes were freed.

## Fix
- A sweep needs a second witness for whatever a copy still holds: a signed dead row, a copy that has discarded it, or a scan of
  every extent (`reclaim/evidence.go`). It also compares the seal with the start of the tenure that is under way.
- A piece dies only if the file's extents agree with the count. The dead row is then signed with a checksum of its key and length,
  and a row that is not signed only asks for a sweep.
- A read refuses an extent that passes its arena.

## Test
`reclaim`: `TestOneWrongRowFreesNothingThatAFileHas`, `TestACountThatIsTooLowCondemnsNoPiece`, `TestASealThatIsTooHighCostsALiveWriterNothing`.

## Cost
Speed: a sweep that finds orphans, as after a writer's death, reads every extent of the filesystem once. The last overwrite of a piece
that was overwritten in parts scans that stretch of the file. Format: `Dead` has a second field, which earlier versions skip. Protocol: a new call, `reclaim.ListUsed`,
and an optional field of `reclaim.ListPieces`. During an upgrade orphans stay until every partition's leader has the new call, and what
an earlier version left on the list of the dead stays until its arena is sealed.
