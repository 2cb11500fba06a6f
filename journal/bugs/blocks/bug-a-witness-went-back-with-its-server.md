# A witness went back together with the disk that it answered for

**Found by** an independent test of the servers.

**How it showed.** Three hosts each ran a metadata and a block server. One was down, the power failed, and another's disk came back 2 s old. Those two served without 16 confirmed files, and the third, which had them, then gave up its disk.

**Cause.** The block server on the old disk counted towards the quorum that found the disk current. And a history that the others had left was overwritten, though nobody had declared a restore.

**Fix.** When a disk is judged, a witness in the server's failure domain counts only if its process has outlived the server's last, or nobody else is left to wait for (`witness/neighbours.go`).
A history that is abandoned without a restore is first kept in `abandoned-MARK`, from which it can be salvaged.

Two other ways were weighed and not built. Taking the neighbour's seat away would stop a mere restart of a process while another host is down.
Having the abandoned server wait for an operator would leave the history that is being served with a replica fewer.

**Test.** `store`: `TestAWitnessThatWentBackWithTheDiskDoesNotAnswerForIt`, `TestAWitnessOnTheSameHostAnswersForADiskIfItHasRunOn`, `TestAHistoryThatNoRestoreGaveUpCanBeSalvaged`. Case: `one-hosts-old-disk-loses-nothing`.

**Cost.** Where metadata and block servers share three failure domains, one that boots while another is down waits for it, or for `paddock meta vouch`. Nothing that is up can tell that from the run above. Two new fields in an exchange of marks. An abandoned history takes room until it is deleted.
