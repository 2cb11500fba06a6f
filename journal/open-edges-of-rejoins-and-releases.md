# Edges of rejoins and releases

**Found by** an independent test of fences. None loses data, and each leaves a mount read-only that should not be. The causes are inferred from the code, and no fix was tried.

| Case | How it shows | Cause |
|---|---|---|
| `interrupted-rejoin-leaves-a-mount-listed` | A `paddock rejoin` is killed just after the servers have given the new epoch. The mount gives `EROFS`, but `status` shows it as live and `release` passes over it. `252704b` has it too. | The mount abandons the new lease, and says that it is held under an epoch that is still live. `withHeld` (`lease/held.go`) lists neither epoch until that lease ends. |
| `release-follows-a-fence-under-a-long-lease` | With `--lease 30s`, `release --all` straight after a fence succeeds and leaves idle mounts held. `252704b` has it too. | It waits 1.5 s for mounts to say that they are held. An idle one hears of its fence at its next renewal, after up to a tenth of the lease. |
