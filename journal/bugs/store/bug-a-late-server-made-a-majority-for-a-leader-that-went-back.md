# A late server made a majority for a leader that had gone back

**Found by** `TestAServerThatRanThroughARestoreIsRefilledOnceThatIsDeclared`, which failed the checks at `9222b13d`, and then 2 runs of 172.

**How it showed.** Two servers of three went back to old disks with their witness, while the third ran on, cut off. When it was heard again, both should have stood by until an operator chose a history. The follower stood by for one tick, and then gave up its disk's place.

**Cause.** A server stops standing by once every partition has a leader with a majority. It counted every voter that was up and held its replica. If the follower heard the late server before the leader did, it counted those two, though they were of different histories and took nothing from each other.

**Fix.** A voter counts only if it reports that it hears that leader (`hasMajority`). Servers of level 1 do not say whom they hear, and uphold no history, so they count as before.

**Siblings.** The end of a restore uses the same count, and has the same fix. The other users of `isAlive` run on the leader itself, which sees a server of another history as down, or only make an election wait.

**Test.** `TestALateServerIsNoPartOfTheMajorityOfALeaderThatWentBack` forces the order, and failed 20 runs of 20 without the fix. The first test is unchanged, and passed 125 runs of 125.
