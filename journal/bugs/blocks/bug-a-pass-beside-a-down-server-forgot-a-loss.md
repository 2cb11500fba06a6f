# A scrubber's pass beside a down server forgot a loss

**Found by** an independent test of the operator's tools.

**How it showed.** One block server was paused, and `status` went back to "All is well" while a file gave `EIO`.

**Cause.** No piece is called lost while a server is away, and the scrubber took a pass with no loss for proof that there was none.

**Fix.** A pass records that it left a server unexamined, and then clears nothing.

**Test.** `check`: `TestAPassBesideADownServerForgetsNoLoss`. Case: `found-loss-outlasts-a-down-server`.

**Cost.** One optional field in the scrubber's record.
