# An exclusive create made its file, and gave `EEXIST`

**Found by** an independent record of calls under faults.

**How it showed.** A mount was fenced just after `open` with `O_EXCL` had made a file. Other nodes saw that file, removed it, and made another. The `open` then gave `EEXIST`.

**Cause.** The kernel asks for a new file's attributes before `open` returns. The fence had let the file be freed, so the answer was `ESTALE`, and the kernel made the whole call again.

**Fix.** That one question is answered with the attributes that the file had, and no links.

**Test.** `exclusive-create-is-not-refused-its-own-file`.

**Cost.** None.
