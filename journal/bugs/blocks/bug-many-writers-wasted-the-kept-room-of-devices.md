# Many writers wasted the kept room of devices

**Found by** a tester.

**How it showed.** Sixteen nodes each reserved 1,100 KiB on raw devices, which then filled. Five got `ENOSPC` for their reserved bytes.

**Cause.** Each writer's arena leaves a chunk partly empty, and the slack was four chunks however many wrote.

**Fix.** A device keeps a 32nd of itself as slack, from 4 MiB to 1 GiB. The leader lends its kept room to only as many mounts at once as that has chunks for. It asks those for their arenas when others wait, and the next writer goes on in the same chunk.
A mount that has a turn may take further arenas, or it could wait for itself.

**Rejected.** A chunk for each reserved file would not cover many nodes that write one file. A chunk for each mount would not cover those that join after the disks have filled.

**Test.** `sim`: `TestManyNodesFillTheirReservationsOnFullDevices`. Case: `many-nodes-fill-their-reservations-on-devices`.

**Cost.** While any file has a reservation, a device keeps up to 1 GiB more. On a full device of under 32 GiB, a whole farm's writers take turns of a second or two.

**What is left.** The turns are in the leader's memory, so an election lets as many again begin.
