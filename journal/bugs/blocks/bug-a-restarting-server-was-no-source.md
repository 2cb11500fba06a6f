# The only copy was never rebuilt from a server that kept restarting

**Found by** an independent test of the fixes for sick servers.

**How it showed.** One holder of a file died for good. The other had a sound disk, and was killed and started again every 10 s. The file was never copied, and went with that disk.

**Cause.** The fix for crash loops, which made this bug. No server can catch up while its partner is down, so the survivor was taken to be in a loop. It then counted as down, and was no source.

**Fix.** The runs of a server that holds copies are not counted while another is lost with copies still to rebuild, or is filling a new disk.

**Test.** `arena`: `TestAServerThatKeepsRestartingIsStillTheSourceOfItsOnlyCopy`. Case: `only-copy-on-a-restarting-server-is-rebuilt`.

**Cost.** A real crash loop is noticed only a minute after the other server's copies have been made good. A server in a loop is still no source for a piece that is rotten on its partner; its copy is kept until a run has lasted.
