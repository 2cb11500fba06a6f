# status showed a held mount as live

**Found by** reading the code.

**How it showed.** The answer to a mount's rejoin was lost. It went on refusing changes, while `status` had it live and not held, and `paddock release` took it to have rejoined.

**Cause.** A mount was no longer listed as held once its next epoch had been granted.

**Fix.** It is listed as held until it first renews that epoch, which it does as soon as it hears of it (`noteRejoin` in `lease/held.go`), and `paddock release` waits for that.
The new epoch has its own row meanwhile, as every live one must, since it may need a fence.

No protocol can tell the servers that their last answer arrived. If that of the renewal is lost too, or the leader changes, the mount looks like any other that has just been cut off: live until its lease ends.
That is `status-shows-a-mount-held-when-its-renewal-is-unanswered`, which is expected to fail. The mount changes its state on one message and the servers on another, and the later of the two can be lost.
If the servers went last, `status` would call a mount held that can already write, which is the worse mistake.

**Test.** `TestAMountIsListedAsHeldWhileTheAnswerToItsRejoinIsLost`.

**Cost.** One more read for each rejoin.
