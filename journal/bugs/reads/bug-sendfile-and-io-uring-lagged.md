# sendfile and io_uring lagged behind other nodes

## Found by

Reading the documents' own list of limits, and an independent test of the mount.

## How it showed

An open file is to show other nodes' publications within 0.1 s. `sendfile` gave old bytes for up to a second. A read by io_uring gave the old end, for six seconds if a thousand files were open.

## Cause

Neither sends a request. Only a round of all the open files brought the kernel up to date, every 0.4 s at best.

## Fix

The 32 files that have last had pages loaded, or been found to have changed lately, are looked at every 50 ms (`mount/followed.go`).

## What is left

- Other files wait for the round. Twenty calls a second for every open file would swamp the servers. A recall would cost nothing meanwhile, but then every writer waits for every reader, dead ones too.
- A size beyond a padded page is still [held back for half a second](bug-sendfile-met-the-old-end-within-a-write.md), or readers would get the padding.

## Tried since

One build followed 1,024 files, and held a size back for 50 ms. Both of the open cases held, in one run each. Neither change was kept.

- More files only move the bound. At twenty calls a second each, one mount with 500 such files would make 10,000.
- The half second is all that keeps a reader that has lost its CPU [from the padding](open-zeros-for-a-starved-reader.md), and a map from writing that back over an append. A busy machine often stops a thread for 50 ms, and zeros are worse than a late end. We did not measure how often they would come.

## Test

"Pages are soon dropped" in `TestCachedPages`. The cases `sendfile-is-prompt` and `async-read-follows-the-file`. `sendfile-is-prompt-after-an-append` and `sendfile-is-prompt-for-many-files` are expected to fail.

## Cost

Twenty calls a second for each such file whose attributes are not cached: at most 640 for a mount.
