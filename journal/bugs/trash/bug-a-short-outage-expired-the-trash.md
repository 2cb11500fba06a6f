# A short outage expired the trash

**Found by** an independent test of the latest fixes.

**How it showed.** An entry fell due while a partition was down for 16 s, and was dropped as that returned.

**Cause.** Since `917574ad` a partition may take 10 s to say whether it has been out. It judged that by the time of the asking.

**Fix.** A slow answer is asked for again, with the time that has passed.

**Test.** `trash-outlasts-an-outage-of-16-seconds`.

**Cost.** One more call to a slow partition.
