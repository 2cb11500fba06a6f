# A user could not make a whiteout

**Found by** an independent test of containers.

**How it showed.** `mknod x c 0 0` gave `EPERM`, so rootless tools could not unpack a layer.

**Cause.** Every device needed root. Linux exempts 0:0.

**Fix.** The same exemption.

**Test.** `user-can-make-a-whiteout`, `TestAUserMakesAWhiteoutAndNoOtherDevice`.

**Cost.** None.
