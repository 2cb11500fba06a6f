# A metadata server ran on without its directory

**Found by** an independent test of the operator's tools.

**How it showed.** A running server's directory was deleted. It went on confirming changes, and `status` said "All is well".

**Cause.** Its files were open, so writes and syncs worked until Pebble next made a file.

**Fix.** Each second it checks that the locks of both databases are still the files that it opened, and stops otherwise. That also notices a late disk that is mounted over a running server.

**Test.** `store`: `TestAServerWhoseDirectoryIsDeletedStops`. `disk`: `TestADirectoryThatIsDeletedOrReplacedIsNoticed`.

**Cost.** None.
