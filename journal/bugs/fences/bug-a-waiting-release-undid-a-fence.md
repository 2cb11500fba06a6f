# A release that was still waiting undid a fence

**Found by** an independent test of the core.

**How it showed.** A held mount was paused while `paddock release` waited for it. A scheduler fenced the node again and reran its task.
The mount woke, rejoined, and replaced the rerun's frame (`cases/fences/fence-outlasts-a-waiting-release`).

**Cause.** The command repeats its call, and the leader drew a fresh [pardon](bug-an-earlier-release-undid-a-fence.md) for each repeat.
A mount that was fenced in the command's first 1.5 s, while it waits to hear of held mounts, was released too.

**Fix.** The list of epochs gives each one's pardon. The command keeps those of its first listing and sends them with every repeat,
and the leader ignores one that a fence has overruled. The command then fails, and names the mounts that stay held.

**Test.** `lease`: `TestARepeatedReleaseKeepsItsDate`. `cmd/paddock`: `TestAFenceOverrulesAReleaseThatIsStillRunning`.

**Cost.** One new field in the list of epochs, and one in a release. With an older leader, or an older command, the bug remains.
