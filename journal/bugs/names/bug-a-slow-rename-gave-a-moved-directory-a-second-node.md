# A slow rename gave a moved directory a second node

**Found by** a tester, a model, at `b081fdbd`.

**How it showed.** Another node moved a directory that was open here, while an unrelated rename here waited for a paused node. A listing of the new path gave `ESTALE`.

**Cause.** To bring a directory to its new parent takes the lock that every rename between directories holds. The mount gave up after a second, and gave the directory a second node.

**Fix.** The look-up tries again for as long as such renames are being served, up to `--patience`. A kill ends it.

**Test.** `open-directory-is-listed-after-a-move-beside-a-slow-rename`.

**Siblings.** The mount's own threads still give up, since a rename may be waiting for them. So do the moves of a directory that has mounts beneath it.
