# An earlier writer overwrote a running program

**Found by** a review of [the fix for later writers](bug-another-node-overwrote-a-running-program.md).

**How it showed.** One node opened a program for writing, and another started it. The running program then showed what the first wrote. By reading: if the servers refused a mount's word that a program had ended, its file went on giving `ETXTBSY`.

**Cause.** The servers checked only at the open. The mount took any answer for agreement.

**Fix.** A refusal. Every change of a file's bytes gives `ETXTBSY` while another mount runs it. By itself that would drop writes that had returned. So before a mount accepts bytes for an executable file, it stores that it is writing, and until they are published and that descriptor is closed, the `exec` is refused instead. The mount repeats a report until the servers have stored it.

To refuse `exec` beside any open for writing, as a local disk does, would cost each such open two commits. It would also bar the farm from a script for as long as a gateway keeps it open.

An independent test found two faults in the first version. It ended a writer's claim at each publication, so a start in a pause made `tar` fail half way. That now holds only for an NFS gateway. And a writer that died just after its `close` left `ETXTBSY` for a lease, so a start that is refused for a second now waits until every mount has been heard from or fenced, and tries once more.

**Test.** `client`: `TestAProgramThatIsOpenForWritingIsNeverRunAndWrittenAtOnce`. Cases: `running-program-survives-an-earlier-writer`, `early-start-spoils-no-slow-install`, `closed-program-starts-after-its-writer-dies`. No test has the servers refuse an end: their rule never does.

**Cost.** Two more commits for each saving of an executable file, the first of which its `write` waits for. A refused start takes a few seconds, or a lease beside a dead node.
