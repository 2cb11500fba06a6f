# A ring's hint published a writev in parts, and a rename overtook a doubt

**Found by** a tester, a model, before any release had them.

**How they showed.** A program appended a line and then a batch of 1,024 buffers to a file that only its ring had open, and used each vector again at once. Another node saw each batch arrive in four parts, with no fault.
And a task that was killed in such a batch was reaped, and its file renamed at once: 6 and 8 torn files of 60 replaced a good one.

**Causes.** One entry with few buffers that named the place was taken to show that a short part was its call's last. That entry may be an earlier or a later request's.
A call that is kept on such a hint made its file incomplete only at the `RELEASE`, which for a registered file comes after the task has been reaped.

**Fix.** The kernel itself shows where it has cut a direct write. A request that is spliced from the device takes one place in the pipe for each page, so the longest just fills a pipe of 256 places.
While a file that a ring writes is open, the mount reads requests in that way (`fusedev/pipe.go`). A part that has not filled its request is the last, and one that has is never taken for that.
Only for a file's first part, if no ring opened it, does the mount go by the entries, and then all that name the place must agree.
A doubt is now settled as soon as its program has ended, and before a close or a rename on that node returns.

That also ends an older bug: the close of a direct descriptor published no write whose entry had been used again.

**Test.** `ring-writes-are-published-only-without-a-descriptor`. With liburing, `ring-write-without-a-descriptor-is-seen-whole`, `doubted-ring-write-replaces-nothing-at-once` and `close-of-a-direct-descriptor-publishes-an-unfound-write`.

**Cost.** Meanwhile each request of the mount takes two more system calls, and a write three.

**What is left.** A write whose request is not found, and whose last part just fills a request, is still published only after the close. So is a first write to a file that was opened plainly, registered and closed.
