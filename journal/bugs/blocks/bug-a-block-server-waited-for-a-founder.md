# A block server stayed shut until a founder returned

**Found by** an independent test of the servers' fixes, before they were released.

**How it showed.** Two founders had been replaced, and the third died. A block server that restarted then admitted nobody, so mounts could neither read nor write.

**Cause.** A block server now admits nobody until a metadata server has said what is revoked, and at its start it knows only the founders.

**Fix.** A metadata server gives its address when it calls, and a shut server asks there too.

**Test.** `cmd/paddock`: `TestServersRestartWhenOnlyAddedMetadataServersAreUp`. Case: `block-server-restarts-without-a-founder`.

**Cost.** The address travels in the TLS handshake, as `addr1:`, which older servers ignore. It let [a revoked metadata server open a block server](../security/bug-a-revoked-server-opened-a-block-server.md).
