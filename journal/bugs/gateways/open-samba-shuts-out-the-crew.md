# What was saved through Samba shut out the rest of the crew

**Found by** an independent test of gateways.

**How it showed.** Under a default ACL, new files and directories got the mask `r--` or `r-x`.

**Cause.** Samba's default masks took the group's write bit, which is the ACL's mask. A share of ext4 does the same.

**Fix.** The example share has `inherit permissions`.

**Test.** `samba-saves-what-the-crew-can-change`.

**Cost.** A new file takes its read and write bits from its directory.

**Undone.** An independent test found that this setting let anybody change a file that was saved in a directory of mode 1777 (`samba-save-is-not-writable-by-all`), which is worse.

**Also tried,** with Samba 4.17:

| Setting | The crew can write | But |
|---|---|---|
| `inherit acls` | No | Samba logs `NT_STATUS_INVALID_OWNER`, and leaves the masks. |
| That, with `create mask = 0664` and `directory mask = 0775` | Yes | The owning group can write whatever is saved where there is no ACL. |
| That, with `force unknown acl user` | Yes | In a setgid directory, new files go to their maker's own group. |
