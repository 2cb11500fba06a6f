# Bugs: security

- [A live namesake, or one with another credential, hid a waiting rejoin from a fence](bug-a-live-namesake-hid-a-rejoin-from-a-fence.md)
- [A renewal was dated before the last credential](bug-a-renewal-was-dated-before-the-last-credential.md)
- [A restore forgot revocations, and so did a renewal](bug-a-restore-forgot-revocations.md)
- [A note of a revocation was passed over in silence](bug-a-revocation-note-was-passed-over.md)
- [With no leader, a revocation skipped the block servers](bug-a-revocation-skipped-block-servers.md)
- [A revocation whose save failed was never saved](bug-a-revocation-was-not-saved-again.md)
- [A revoked metadata server could open a block server](bug-a-revoked-server-opened-a-block-server.md)
- [After 2 s, a revoked server's own word opened a block server](bug-a-wait-made-one-servers-word-enough.md)
- [A revocation did not reach added servers, or a block server that started alone](bug-revocation-missed-servers.md)
- [`credential revoke` said "Revoked" and revoked nothing](bug-revoke-named-nobody.md)
- [`revoke` ended nothing if the clock had gone back](bug-revoke-went-by-a-clock-that-was-behind.md)
- [`status` asked for the renewal of a revoked credential](bug-status-asked-to-renew-a-revoked-credential.md)
- [A late revocation took a later delegation](bug-a-late-revocation-took-a-later-grant.md)
- [A name could not be revoked without its file](bug-a-name-without-its-file-could-not-be-revoked.md)
- [A restore brought back a revoked credential](bug-a-restore-brought-back-a-revoked-credential.md)
- [A restore of stopped servers' copies on new machines forgot revocations](bug-a-restore-of-stopped-copies-on-new-machines-forgot-revocations.md)
- [A restore on new machines forgot later revocations, in silence](bug-a-restore-on-new-machines-forgot-revocations.md)
- [A revocation without a file missed a fast clock's credential](bug-a-revocation-missed-a-fast-clocks-credential.md)
- [A revocation that was not saved was confirmed](bug-an-unsaved-revocation-was-confirmed.md)
- [A restore on standby machines forgot revocations](bug-standby-machines-forgot-revocations.md)
- [Copies that were started on new machines never heard of later revocations](bug-started-copies-never-heard-of-later-revocations.md)
- [`paddock slow` showed a user a path in a closed directory](bug-slow-showed-a-private-path.md)
