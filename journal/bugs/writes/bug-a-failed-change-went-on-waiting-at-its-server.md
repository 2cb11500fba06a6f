# A failed change went on waiting at its server, and took effect later

**Found by** a review of the limits that the documents admitted.

**How it showed.** A rename waited for a paused reader's cache, and its mount lost the route to the servers. It gave `EIO`.
Another node read the old file, and seconds later the new one.

**Cause.** A mount waits out the time that it has allowed an attempt before it reports a failure, but the server looked at that time only on arrival.
After that only a withdrawal could stop the change. Also, reads are ordered before an entry that is not yet committed, so a slow log could show the same.

**Fix.** The attempt's time is now the transaction's deadline (`store/deadline.go`), checked under the mutex that admits it to the log.
One that has missed it is refused as late and keeps its place in the gate, so the mount's next attempt does not wait again.
A read waits for an uncommitted entry that has passed its deadline. The later steps of a truncation show nothing, and have no deadline.

**Test.** `internal/client`: `TestAChangeThatWaitsAtItsServerIsNeverMadeOnceItHasFailed`. `internal/store`: `deadline_test.go`. Case: `failed-change-takes-no-effect-later`.

**Cost.** A change that waits or works for over 0.4 s at its server is run again, after two more round trips, with twice the time.
For 10 s after that, a signal takes that much longer to end a change whose server does not answer. Reads of a key wait behind a commit that is that slow.
No message or format has changed. An older server still looks at no deadline.
