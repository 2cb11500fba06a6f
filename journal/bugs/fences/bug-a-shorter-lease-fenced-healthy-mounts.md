# A shorter lease fenced healthy mounts

## Found by

An independent test of the leases.

## How it showed

The lease was cut from 2 minutes to 10 s, and the servers were restarted one at a time. Every mount was fenced about 10 s later.

## Cause

A mount renewed at a tenth of the length that it was told at its join, and the keeper judged it by its own.

## Fix

An epoch's record has the length that it was told, and a keeper allows it that much. Each renewal's reply has the present length. A mount that hears of a shorter one renews sooner,
says so, and is held to it from then on.

## Test

`TestAShorterLeaseHoldsForAMountOnceItHasHeardOfIt` in `lease`, and the case `shorter-lease-fences-nobody`.

## Cost

The epoch's record and both messages of a renewal have an optional field. After a cut, a mount that dies just as the leader changes is allowed its old lease.
An epoch that an older server granted [gets its length later](bug-a-cut-fenced-leases-from-the-last-release.md).
