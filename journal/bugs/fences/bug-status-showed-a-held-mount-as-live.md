# status showed a held mount as live

**Found by** reading the code.

**How it showed.** The answer to a mount's rejoin was lost. It went on refusing changes, while `status` had it live and not held, and `paddock release` took it to have rejoined.

**Cause.** A mount was no longer listed as held once its next epoch had been granted.

**Fix.** It is listed as held until it first renews that epoch, which it does as soon as it hears of it (`noteRejoin` in `lease/held.go`), and `paddock release` waits for that.
The new epoch has its own row meanwhile, as every live one must, since it may need a fence.

That left the loss of the renewal's answer, which was [fixed later](../reads/bug-a-mount-was-listed-as-rejoined-too-soon.md).

**Test.** `TestAMountIsListedAsHeldWhileTheAnswerToItsRejoinIsLost`.

**Cost.** One more read for each rejoin.
