# A torn draft outlived its task

**Found by** a tester, a model.

**How it showed.** A task was killed in a long call while a server was paused for 1 s, and was reaped. Its rerun on that node got `EIO`, and another node could rename its file over a good one.

**Cause.** A draft with a torn call fails only once the calls before that are published, and a killed task does not wait so long. Meanwhile an open joined the draft, and the servers knew of no loss.

**Fix.** An open for writing, and a change of attributes, wait for the draft's end. The loss is reported as soon as the call is found torn, and the draft's own report later replaces that one.

**Test.** `TestARerunDoesNotFailWithATornCall` and `TestATornFileReplacesNothingWhileItsEarlierCallsAreUnpublished`. The tester's case is `rerun-after-a-killed-copy-succeeds`, for [a killed copy](bug-a-killed-copy-was-published-in-part.md).

**Cost.** One more commit for each torn call that follows finished ones.

**What is left.** If the metadata server is slow, a rename from another node can still get there before the report.
