# Two salvages at once crashed the servers for good

## Found by

An independent test of the operator's tools.

## How it showed

With `meta salvage` run for two survivors together, servers died with `panic: removed all voters`, and again at each start (`two-salvages-at-once`).

## Cause

Each survivor won its own tie, and both leapt to the same term and index, so followers mixed two logs.

## Fix

A server says that it is salvaging before it asks the others, and is refused if one of them says so too. In case they cannot see each other, the leap depends on the time and the server, so one history replaces the other whole.

## Test

`TestOfTwoSalvagesAtOnceOneIsRefused` and `TestSalvagesThatCannotSeeEachOtherEndInOneHistory` in `internal/store`.

## Cost

The reply to `host.AskEndings` has two more fields, which an older release ignores and leaves out.
