# Edges of grown clusters

**Found by** an independent test of the fixes for growth, renumbering and notes. None loses data. No fix has been tried; each cause is from reading.

| Case | How it shows | Cause |
|---|---|---|
| `late-added-server-follows-a-restore-on-new-addresses` | An added server that starts after the restore stays down at its old address. | `replaceRoster` drops its renumbering before anybody has heard it. |
| `restore-on-new-addresses-outlasts-a-crash` | So do all added servers, after a kill in mid-restore. | Their new addresses are only in the databases that the restore deletes. |
| `founder-takes-an-added-servers-old-address` | Such a founder never catches up. | `isShared` skips it once, and nothing tries again. |
| `backup-begins-beside-a-hung-note` | `backup begin` fails under "All is well". | `noteSeal` waits for the note without limit. |
| `drain-makes-no-rack-vital` | A drain leaves one rack with half of the replicas. | `Roster.Sparing` does not ask `Endangers`. |

The first three lack one rule: a server should keep saying where it is until the roster agrees.
