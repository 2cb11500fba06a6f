# Changes waited for the wrong witnesses

## Found by

An independent test of the fix for [a disk's last second](../store/bug-a-disks-last-second-was-lost.md), which caused it.

## How it showed

- Three racks each had a metadata server and three block servers, listed rack by rack. The loss of the first rack stopped the filesystem.
- Of five metadata servers, two were lost or drained, and held nothing. When a third died, nothing was committed, though every partition had two of its three replicas.

## Cause

Commits and votes had come to wait for witnesses, whose seats had been drawn with only a start in mind. The block servers' seat went to the first five, three of them in one rack.
And every metadata server that had not been removed had a seat.

## Fix

Either of two choices of block servers may attest, and the second is larger, and spread over the failure domains. The metadata servers that are neither lost nor draining may attest by themselves.
A start asks a majority of every such drawing, so it still meets whoever attested, under this release or the last.

We did not just take the seats from the roster. An old copy of a disk has an old roster, and would ask servers that had heard nothing. So a server notes on its disk whom it will do without,
and has a later mark recorded by its former seats, before it relies on the new ones.

## Test

`TestServersThatHoldNothingAreNotWaitedFor`, `TestSparesThatComeBackDoNotPassAnOldCopy`,
`TestNoServerIsExcusedBeforeOlderCopiesAreKnownForOld` and `TestEitherChoiceOfBlockServersAttestsAndAStartAsksBoth` in `store`,
`TestNoDomainThatMayBeLostHasMostOfTheWitnesses` in `cmd/paddock`, and the cases `one-rack-stops-nothing` and `spare-servers-cost-no-majority`.

## Cost

- Where the two choices differ, as they do with more than five block servers, about fifteen at most sync marks and not five, and a start while another metadata server is down needs a majority of both.
  With block servers in just two domains, that can mean some of each.
- A start needs no fewer witnesses than before. So a server that is restarted during either outage above still waits, until they return or an operator vouches.
- The log has a new optional key, which an older program ignores. The protocol is unchanged.
