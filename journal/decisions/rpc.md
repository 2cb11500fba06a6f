# Which library carries calls

**Choice:** `internal/wire`, a few hundred lines of framing over TLS, with encoders generated by msgp.

A published file costs about ten calls, counting Raft's, so at 40,000 files a second each 10 µs of CPU in a call is four cores.
The plan was to start from gRPC or dRPC. We wrote `wire` first, on the guess that they would cost too much, and then
measured whether it had earned its place. The trial is commit `80f40cc`, in `trials/rpc`.

All three carried the same messages, with the same encoder, over the same mutual TLS on loopback. Both ends shared one
process with 8 threads on a quiet 32-core machine, so CPU is the caller's and the server's together. The reply is 100 bytes.
gRPC 1.85 had a pool of workers and fixed 8 MiB windows; dRPC was 1.1.0. Ranges cover three runs of one second.

| CPU a call, µs | wire | gRPC | dRPC |
|---|---|---|---|
| One caller, 100 bytes | 71-95 | 140-176 | 110-138 |
| 32 nodes of 4 callers, 100 bytes (mounts to a metadata server) | 42-50 | 73-93 | 76-91 |
| One node of 128 callers, 100 bytes (server to server) | 20-25 | 124-130 | 78-87 |
| 32 nodes of 4 callers, 30 KB (mounts to a block server) | 94-108 | 189-205 | 115-139 |

| Thousands of calls a second | wire | gRPC | dRPC |
|---|---|---|---|
| One caller, 100 bytes | 13-17 | 7-9 | 10-11 |
| 32 nodes of 4 callers, 100 bytes | 102-138 | 74-97 | 84-101 |
| One node of 128 callers, 100 bytes | 159-193 | 41-43 | 87-98 |
| 32 nodes of 4 callers, 30 KB | 62-72 | 34-37 | 57-69 |

`wire` costs a little over half of either on a mount's small calls, and a quarter or less where many calls share a
connection, because calls that are made together leave in one system call. On large payloads dRPC is nearly as good.

A dRPC connection carries one call at a time, so the trial gave each caller its own. With 2,000 mounts, every call that
waits would hold a socket and a TLS state on some server. That alone would have ruled it out.

What we give up: no other language can talk to the servers without its own copy of the framing, and there are no ready-made
proxies, tracing or streams. The trial did not tune gRPC's buffer pools, and says nothing of real networks.
