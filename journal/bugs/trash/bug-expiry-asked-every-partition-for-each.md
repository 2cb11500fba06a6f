# Expiry asked every partition for each partition

**Found by** a tester at `b081fdbd`, with `expiry-is-cheap-among-many-partitions`.

**How it showed.** With 256 partitions, the servers' CPU for each deleted file went from 11 to 68 ms once entries began to expire, and the deletes from 100 to 32 a second.

**Cause.** An outage of any partition renews the trash of all. So each pass that found an expired entry asked every partition, and each partition passes once a second.

**Fix.** A server's partitions share an inquiry, and its inquiries are 20 ms times the partitions apart. So a server makes 50 such calls a second at most. Each pass still waits for an inquiry that began after its view was taken, as before: a cached answer could have missed a clock that was set back. The script then gave 8 and 10 ms.
The drops follow the rule of background jobs now, so an entry that fails is set aside and named by `status`.

**Siblings.** `keepTrashTime` asks each server for each partition, every 5 s. That is linear in the partitions, and was left.

**Test.** `TestAServersPartitionsShareTheInquiryThatExpiryNeeds`.
