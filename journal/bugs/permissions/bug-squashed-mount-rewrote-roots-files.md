# A squashed credential could rewrite root's files

## Found by
An independent test of the credentials.

## How it showed
The holder of a `--squash-root` credential sent a publication, a truncation and a punch with no open before them, and changed three scripts that only root may write.

## Cause
Those calls relied on the check at open, and a server keeps nothing of an open.

## Fix
Every change to a file's bytes by a squashed credential is refused if no user but root could have opened the file for writing (`access.WriteSquashed`).

## Test
`TestASquashedMountChangesNoBytesThatOnlyRootMayWrite`; the case `squashed-root-spares-roots-files`.

## Cost
On a squashed mount, writes through an open descriptor fail with `EACCES` once the file has become writable by root alone. No change of format or protocol.
