# The last founder never mended its store

**Found by** an independent test of the servers' fixes, before they were released.

**How it showed.** Two founders had been replaced. The third started on a damaged store, and waited for ever for another copy, though two servers had everything.

**Cause.** A damaged store is now kept until others show a copy. Without the store, the server knew only the founders' addresses.

**Fix.** A metadata server notes every address that it hears of in `peers`, beside its store, and asks those too.

**Test.** `cmd/paddock`: `TestServersRestartWhenOnlyAddedMetadataServersAreUp`. Case: `last-founder-mends-its-store`.

**Cost.** One more file in the data directory, which older servers ignore.
