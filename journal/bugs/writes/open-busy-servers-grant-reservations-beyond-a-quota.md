# Open: busy servers grant reservations beyond a quota

**Found by** a tester, with `busy-servers-grant-no-reservation-beyond-a-quota`. `b081fdbd` has it too.

**How it shows.** On three cores, with round trips of 4 ms, 1,024 tasks each asked for 30 MiB, seven levels below a quota of 20 MiB. In two runs 116 and 149 were granted.

**Cause,** by reading. `weighFor` gives the climb to the root 500 ms, so that a partition which is down stops no writer, and then finds no quotas. The call is neither weighed nor counted.

**The fix to try,** for which there was no time: let a reservation climb for longer unless a partition on its way is known to be away, and keep the first reading if a second runs out of time. Such a call is refused as late after 400 ms, so the climb must outlast one attempt.
