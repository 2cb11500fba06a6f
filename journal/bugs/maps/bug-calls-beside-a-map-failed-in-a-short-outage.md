# Calls beside a memory map failed in a short outage

## Found by

An independent test of the fixes to the mount.

## How it showed

With the block servers paused for 15 s and a page of the file being read, `chmod`, `utime` and `SEEK_DATA` gave `EIO`, though the patience was two minutes.

## Cause

They wait for the file's pages to be dropped, and had 10 s for that. The dropping waits for the page's read.

## Fix

They wait as long as any call, and a signal ends the wait as it does others (`mount/pages.go`).

## Test

`TestACallBesideAPageReadOutlastsAShortOutage`, and `cases/maps/calls-beside-a-map-outlast-an-outage`.

## Cost

On a mount without `CAP_DAC_READ_SEARCH`, the rare deadlock of a seek to the end with a rename now lasts for the patience.
