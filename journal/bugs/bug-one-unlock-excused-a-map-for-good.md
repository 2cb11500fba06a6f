# One unlock excused a map for good

**Found by** an independent test of the hand-over of maps at an unlock.

**How it showed.** A program sets up a mapped file under a lock, and ends. Later users take no turns. One's node dies, and the others see the map go back with no error.

**Cause.** The file's record says that its users take turns, and nothing took that back when they had gone.

**Fix.** A mount believes it only if a user of its own has, since the file was opened there, unlocked it, locked it exclusively, or taken a second lock.

**Test.** The case `once-unlocked-map-tells-of-lost-stores`.

**Cost.** A node's very first turn, under one shared lock, is taken for a lock that is only kept. It gets `SIGBUS` if stores are lost meanwhile.
