# A fence did the dead node's bookkeeping first

**Found by** two testers, both models, on real mounts.

**How it showed.** Twelve nodes died with 200 outputs open each, and their lock was held for 50 s. With twenty it was 188 s. A node that was writing 64 files of 270 names each, after a snapshot, was never fenced. `status` said "All is well".

**Cause.** The fence was recorded only once every file was listed in each directory above it. Each listing also tidied that directory's list, by climbing from two other files.
So a file cost the square of its depth in reads, and the scans of the shared lists made all fences spoil each other. A batch was always 64 files, and one that was too large was repeated for ever.

**Fix.** [The listing follows the record](../../decisions/listing-after-the-fence.md). It reads each directory once for a batch, and tidies nothing. `kv.UpdateEach` sizes its batches. `status` names a fence or a file that is stuck.

A change that carried the end of 16 much-linked files' writing could be too large in the same way, and so could a step of `snapshot exclude`. Both now take steps by bytes.

**Tests.** `TestAFenceCostsTheSameWhateverItsMountWasWriting`, `lease/listing_test.go`, `kv/batches_test.go`, `TestStatusNamesAStuckFenceAndItsError` and `TestACallThatSavesManyLargeRecordsTakesSteps`.
Cases: `many-open-outputs-delay-no-fence` and `fence-ends-beside-much-linked-files`.
