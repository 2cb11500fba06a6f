# An earlier writer overwrote a running program

**Found by** a review of [the fix for later writers](bug-another-node-overwrote-a-running-program.md).

**How it showed.** One node opened a program for writing, and another started it. The running program then showed what the first wrote. By reading: if the servers refused a mount's word that a program had ended, its file went on giving `ETXTBSY`.

**Cause.** The servers checked only at the open. The mount took any answer for agreement.

**Fix.** A refusal. Every change of a file's bytes gives `ETXTBSY` while another mount runs it. By itself that would drop writes that had returned. So before a mount accepts bytes for an executable file, it stores that it is writing, and until they are published the `exec` is refused instead. The mount repeats a report until the servers have stored it.

To refuse `exec` beside any open for writing, as a local disk does, would cost each such open two commits. It would also bar the farm from a script for as long as a gateway keeps it open.

**Test.** `client`: `TestAProgramThatIsOpenForWritingIsNeverRunAndWrittenAtOnce`. Case: `running-program-survives-an-earlier-writer`. No test has the servers refuse an end: their rule never does.

**Cost.** Up to two more commits for each publication of an executable file, the first of which its `write` waits for.
