# Calls that were given up filled a connection, and waiters shut out the calls that would end their wait

**Found by** an independent test of the store.

**How it showed.** Two of five metadata servers died during two changes that spanned partitions, while look-ups of those files
piled up. With every server back, two of them stayed deadlocked for good under "All is well". On one mount, 2,048 look-ups that had
been given up got its renewals refused, so a healthy mount was fenced. A rebuild never ended while an unrelated block server kept
restarting, because each restart began new merges beside the old ones.

**Cause.** A caller that gave up told the server nothing, and a handler ran for as long as its connection lasted. All calls of
a connection shared one limit, so look-ups that waited for a prepared key took the room of `Finish` and `Inquire`, which release it.

**Fix.** A caller that gives up sends a notice, which cancels the handler's context a second later. On a full connection every method still has
a reserve of 128 calls, so no kind of call can shut out another. We chose that over a list of urgent methods, which would have missed
`Commit` waiting for `Prepare`. Three things must outlive their caller, and say so with `wire.Lasting`: a truncation of several steps,
a snapshot that has come in part, and a witness's note.

**Test.** `wire`: `TestCallsThatWereGivenUpLeaveTheServer`, `TestWaitersLeaveRoomForTheCallThatEndsTheirWait`. `meta`:
`TestACallOfManyStepsIsFinishedThoughItsCallerGivesUp`. Cases: `waiters-do-not-wedge-servers`, `abandoned-calls-fence-nobody`, `rebuild-ends-beside-a-crash-loop`.

**Cost.** A context and a map entry for each call. A connection can hold more: 128 calls or 2 MiB for each method that its credential may use.
The notice has method 0, which older servers ignore, so the protocol's number is unchanged.
