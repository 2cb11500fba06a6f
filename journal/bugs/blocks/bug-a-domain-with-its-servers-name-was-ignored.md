# A domain with its server's name was ignored

**Found by** an independent test of the operator's tools.

**How it showed.** `init --block a:1@block1,a:2@block2` was refused for having one failure domain. In a larger layout the servers were silently grouped by host.

**Cause.** A block server that has no domain registers with its name for one, as older leaders expect, so that name was read as none everywhere.

**Fix.** The registration and the record also say whether the domain was given.

**Test.** `arena`: `TestADomainMayHaveItsServersName`. `cmd/paddock`: a row of `TestInitRefusesOrWarnsOfALayoutThatOneFailureWouldBreak`.

**Cost.** A field at the end of each. An older leader drops it, until the server next starts.
