# An earlier pass cleared a loss that had been found

**Found by** an independent test of the scrubber.

**How it showed.** `scrub --once` found a loss. A background pass that had read the file earlier then ended, and `status` said that all was well.

**Cause.** Any sound pass cleared the flag, whenever it had begun.

**Fix.** Findings are counted. A pass clears the flag only if the count is as it was at its beginning.

**Test.** `found-loss-outlasts-an-older-pass`, `TestAPassForgetsNoLossThatWasFoundAfterItBegan`.

**Cost.** Two stored fields, and one in a message.
