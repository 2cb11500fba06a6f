# Samba listed an old modification time

**Found by** an independent test of gateways.

**How it showed.** While one workstation had a file open, the others saw its old time after another node had rewritten it.

**Cause.** Samba answers from the time that it noted at the open. A share of ext4 does the same.

**Fix.** The example share has `smbd search ask sharemode = no`. That cures listings alone. With the like setting for questions about one file, the test saw a time in 1970.

**Test.** `samba-shows-another-nodes-mtime`.

**Cost.** None known.
