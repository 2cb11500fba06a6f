# The units gave up on a server whose address or disk came late

**Found by** a tester, a model, for the address. The disk was found by reading.

**How it showed.** After a boot with slow DHCP the servers stayed `failed`. One whose disk missed systemd's time for the device was never started.

**Cause.** systemd allows five starts in 10 s. And `Restart=` does not apply when a dependency has failed.

**Fix.** No unit limits its starts. A server's unit has `OnFailure=`, which a failed dependency does trigger, and that starts it again a second later.
To drop `RequiresMountsFor=` would not do, since `StateDirectory=` implies it. `Upholds=` would undo `systemctl stop`.

**Tests.** `TestNoUnitGivesUp`, and the cases `server-starts-once-its-address-has-come` and `server-starts-once-its-disk-has-come`, under systemd 252.
