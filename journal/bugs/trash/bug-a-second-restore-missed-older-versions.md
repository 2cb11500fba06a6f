# A restore that was run again took older versions for missing ones

**Found by** an independent test of the trash.

**How it showed.** A shot's frames had been deleted twice. Its restore was interrupted and run again. That exited with 1, and said to move aside the frames that the first had brought back.

**Cause.** Nothing told a restored file from a newer one.

**Fix.** A file remembers the entry by which it came back, as a directory does. Below the path that was asked for, an older version of it is not missed. A first fix forgot to compare the directory (`restore-names-a-frame-whose-name-another-shots-has-taken`).

**Test.** Case: `rerun-restore-of-a-rerendered-shot-succeeds`.

**Cost.** A restored file's record grows by its name.
