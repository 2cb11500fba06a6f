# The option nosymfollow was refused

**Found by** an independent test of remounts.

**How it showed.** `mount -o remount,nosymfollow` said that the option is unknown.

**Cause.** It was not in the list of the kernel's options.

**Fix.** It is.

**Test.** `remount-takes-nosymfollow`.

**Cost.** None.
