# Servers that may have forgotten a revocation admit no mount

**The problem.** Copies of stopped servers, started on new machines, accepted a credential that had been revoked since (`started-copies-know-of-later-revocations`).
`paddock restore` guessed whether it ran on new machines from the notes in `joined/`, and the guess had been patched three times: for standby machines, for former ones, and for notes that were begun late.
It still let former machines pass, and it refused a second restore on the farm's own (`second-restore-needs-no-authority`).

**Why no guess can work.** Back a farm up on machines A, run on for a day, move to B, and revoke there. Restore the backup on A. A's notes are ahead of the backup, exactly as if the farm had never left.

**The rule.** A server's list of revocations is complete or not, and it admits no mount while it is not.
A metadata server stores that with the start that finds it (`host/disk_gap.go`). A list becomes complete from another complete one of the same incarnation, or from a command beside the authority (`credential/complete.go`).

| Option | Outcome |
|---|---|
| Store the state in the note | Not built. A farm that cannot write to `joined/` would lose it at each restart, and it could not change together with the start's mark. |
| Compare the note's mark with the disk's | Not built. A start stores its mark before the note has it, so a power cut in between would have needed an operator. The disk now stores the last start that the note is known to have seen, after the note has it. |
| Refuse the connection | Not built. A TLS alert carries no advice, and a connection from before the server judged its disk would have stayed. Each call is checked instead, which costs two atomic loads. |
| Have the server trust an authority that lies in its own directory | Not built. That directory may be a copy too. |
| Have the server check the authority's signature | Not built. `--forget-revocations` must work without one, so an administrator can say so anyway. |
| Refuse a restore without the authority, as before | Replaced. The restore goes ahead and says what is left to run, so the long reading of every file need not wait for the authority. |

**A wrong guess.** Format 1 kept no notes, and the first version knew such a disk by its having no lineage. But the migration gives it one, so an upgrade from `f7c9a75` waited for the authority.
The new case `upgrade-keeps-every-kind-of-file` showed that, because it takes the authority away first. The migration now says that the disk was never noted.

**What it costs.** Every restore needs one command beside the authority, and so does an unattended start of all servers without their notes, as where `joined/` is made afresh at each boot.
A server's start makes one more call to each metadata server, and writes the second copy of its revocations even if there are none, which tells it whether it can keep notes.

**Administrators and servers, later.** They were admitted meanwhile, with a proof that no server could do better. A second reader found that it held only because a credential was enough to restore.
Now a server that doubts its disk admits nobody until it is *cleared* (`credential/clearance.go`): by the authority's list, signed with a challenge of that process; by a file that only its machine's operator can make; or by two servers.

| Option | Outcome |
|---|---|
| Refuse servers until the list is complete | Not built. The list completes only after the witnesses have judged the disk, and they are servers. So the doubt is judged first from the disk and the note alone. |
| One other server's word | Not built. A revoked server is hung up on before it hears of its revocation, and so honestly vouches for a list without it. |
| A flag of `paddock meta` | Not built. It would stay in a unit's file for good. The file is removed when it is seen. |
| Refuse callers on an empty disk too | Not built. `format` would need the authority, and the disk has nothing to lose until it is filled. |

That costs a restore away from the authority, which is now refused, and a command beside the authority where an old disk or a lost note meets fewer than two sound servers, as in a farm of two.
A block server acts as a witness before it is cleared, since `format` must hear from it. A revoked server could use that to make disks count as old, if two empty metadata servers have opened the block server.

**What it does not cover.** Whole machines that go back with their notes cannot know, nor can copies of format 1, or of servers that could keep no notes.
