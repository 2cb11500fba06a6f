# A long record did not fit its reply, and the mount took that for a refusal

**Found by** a tester, a model, with `new-directory-takes-two-thousand-links`.

**How it showed.** From about 1,500 links to one file in a new directory, `link`, `unlink` and a save gave `EIO` and took effect. That mount then gave old answers about the directory for seconds.

**Cause.** A reply brings the new values of the keys that the mount holds. Its decoder takes 64 KiB for a value, and a record can have over four times that. The mount took every lasting error for "nothing changed", and kept its holding.

**Fix.**

- No value of over 48 KiB is granted, in a fetch, a shelf or a holding. We first meant to raise the decoder's limit, but 256 such records would then pass the limit of a whole message, and mounts of the last release would still have failed.
  A file with that many names is not cached, so each `stat` of it asks its server. Before, it also kept its neighbours from being fetched.
- Only a refusal with an errno leaves a holding true. Any other error spoils it.
- A change whose reply cannot be read is sent once more, and gets its receipt.

We looked at the other messages that carry stored values. The store's and the snapshots' take 8 MiB, an extended attribute is limited to what its message takes, and no reply that a receipt stores has a list of names.

**Tests.** `TestTheLongestRecordFitsEveryMessageThatCarriesIt`, `TestAFullShelfOfTheLongestGrantsIsRead` and `TestAChangeWhoseReplyCannotBeReadAsksOnceForItsReceipt`.
