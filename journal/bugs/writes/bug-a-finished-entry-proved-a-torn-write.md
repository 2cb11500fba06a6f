# A ring's finished entry proved that a killed write was whole

**Found by** a tester, a model. `b081fdbd` has it too.

**How it showed.** A program appended batches from one vector through io_uring: first 256 records, and then 1,024 at a time. After 25 kills of 30 a batch was cut short, and the file could replace a good one.

**Cause.** The first batch's entry stays in the ring, and names the same vector. It matched the first part of each later call exactly, and one request that ended there was enough.

**Fix.** A call has ended only if no longer request matches from which the kernel could have cut that part. Otherwise the next part goes on with the call, unless its bytes differ from all such requests'.

**Test.** `killed-ring-write-is-whole-after-a-shorter-one`.

**Cost.** A finished write of just one full part is dropped if its program is killed within 2 s, and a longer write of the same bytes is still in its ring.

**Siblings.** The same rule judges `io_submit`, plain buffers, and writes through the page cache, which can be cut at any page's end. The case has only a ring's vector.
