# Copies that were started on new machines never heard of later revocations

**Found by** an independent test of restores.

**How it showed.** Stopped servers were copied, and a credential was revoked. The copies were started on new machines, with no `restore`. The credential was good until it expired, though the authority had its note.

**Cause.** Only `restore` and a salvage passed the notes on.

**Fix.** `status` does so too, as does any administrator's command that begins by reaching the servers. So the hole ends with the first that is run beside the authority.

Until then nothing can know. In one run the servers stop, and their disks are moved to new machines. In another they are copied, run on, hear of a revocation, and are lost, and the copies go to those machines.
Every disk and message on the new machines is the same in both, so they admit the credential in both or in neither. To admit nobody without the authority would stop every farm whose system disks were replaced, and end the promise that such a copy needs no command. That was not built.

**Test.** Case: `started-copies-hear-of-later-revocations`. `started-copies-know-of-later-revocations` shows what is left.

**Cost.** Where there are notes, a command reads them, and makes one more call to each founder.
