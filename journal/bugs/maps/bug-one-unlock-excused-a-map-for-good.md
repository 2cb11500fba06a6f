# One unlock excused a map for good

**Found by** an independent test of the hand-over of maps at an unlock.

**How it showed.** A program sets up a mapped file under a lock, and ends. Later users take no turns. One's node dies, and the others see the map go back with no error.

**Cause.** The file's record says that its users take turns, and nothing took that back when they had gone.

**Fix.** A mount believes it only while a user of its own holds locks, and has had an exclusive or a second one among them.
Our first form remembered any unlock until the file was closed. A second independent test had the program that set the map up stay on.
A third used LMDB, which keeps an exclusive lock, and lost a synced commit. The missing rule was the record's own: each mount's first page of a map now clears it, until the next unlock.

**Test.** The cases `once-unlocked-map-tells-of-lost-stores`, `lmdb-hears-of-lost-stores`, `keeper-of-a-pid-lock-hears-of-lost-stores` and `maker-of-a-map-hears-of-lost-stores`.

**Cost.** A turn under one shared lock is taken for a lock that is only kept. It gets `SIGBUS` if stores are lost meanwhile.
