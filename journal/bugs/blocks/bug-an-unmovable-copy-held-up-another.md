# A copy that had nowhere to go held up the rebuild of another

**Found by** an independent test of the servers.

**How it showed.** With three copies in three racks, one rack was down and a server died in another. Some arenas stayed at one copy, though that rack had a second server with room.

**Cause.** The healer tried only the first copy that should move, and gave the arena up if that found no place.

**Fix.** It tries each in turn.

**Test.** Case: `unmovable-copy-holds-up-no-other`.

**Cost.** None.
