# Write-backs that waited for room kept old pages

**Found by** a model, while it timed the guard's notices. A tester, also a model, found it too, and that a truncation which waits for the servers does the same.

**How it showed.** A node with 78 MiB of stores to one map lost its servers. Three quarters of the pages were still there 18 s after the delegation had lapsed, where a fence would have let another node overwrite them.

**Cause.** A file has 16 MiB on its way to the block servers at most. The next write-back waited for room, and no notice gets past a page whose write-back is unanswered.

**Fix.** A write-back that waits is answered once its delegation is lost, after its look for direct reads. The file's later requests wait until its bytes have been taken.
A truncation holds back write-backs in the kernel, so the guard cuts the range of a notice that still sleeps once the delegation is lost. That has 64 threads, and so gets past about 50 dirty pages.

**Tests.** Cases: `cut-off-mount-shows-no-old-map-beside-many-stores` and `cut-off-mount-shows-no-old-map-beside-a-truncation`. `guard`: `TestAMountThatRunsKeepsNoPageBeyondAWriteBackThatIsHeldBack`. `mount`: `TestAMountThatGetsNoAnswerDropsDirtyPagesAndKeepsTheirStores`.

**Cost.** Those bytes move from the kernel's dirty pages to the mount's memory, outside `--memory`. Reads, writes and closes of that file then wait for the servers, and no signal ends that.
