# Runs on older kernels

These ran through [`cases/on-kernel`](../../cases/README.md), on Debian's kernels under emulation, mostly once each, and all before format 6.
[fault-tests.md](../fault-tests.md#the-runs-of-format-5) has more of format 5.

| Case | 5.10.223 | 6.1.170 | 6.12.124 |
|---|---|---|---|
| `render-load-gets-right-answers`, the main job | holds | holds | holds |
| `sqlite-wal-loses-no-commit` | no verdict | holds² | holds² |
| `follower-gets-the-logs-bytes` | | holds¹ | |
| `writes-at-the-end-beside-a-map-spare-others` | | holds¹, with one false error | |
| `plain-write-beside-a-dirty-page-survives` | | holds¹ | |
| `execs-do-not-deadlock` | | holds² | |
| `mount-survives-a-lock` | holds | | |

¹ Run two to five times as long, with one metadata server. As it stands, it does too little there for a verdict.
² With 330 s to finish, in place of 120 s.

## Format 6, on 6.1

Each author ran the cases of their own change, mostly once, on a busy machine. These did not hold.

| Case | Outcome |
|---|---|
| `write-beside-a-dying-writer-follows-its-call`, `killed-writes-offset-outlasts-a-pwrite`, `report-after-a-killed-job-follows-its-write` | The first two ended with `EIO`, and the third failed with an empty log. By reading, the emulated guest makes the killed write of 64 to 128 MB wait over 250 ms, so it is dropped whole and the shared descriptor fails. Copies that write 12 MB held. |
| `death-of-a-read-only-mapper-fails-no-fsync` | It fails, with [a false error that needs Linux 6.6 to cure](../decisions/pages-that-leave-unasked.md#a-read-only-map-beside-an-o_rdwr-descriptor). |
| `bound-file-outlives-its-name` | It gives `ESTALE`, as before, since it needs Linux 6.18. |
| `every-option-is-obeyed-or-refused` | No verdict. |
