# A metadata server took six times its `--memory`

**Found by** two testers, both models, at `b081fdbd`.

**How it showed.** With `--memory 256MiB` a server took up to 791 MiB once its state had been read, and 1,400 to 1,600 MiB while 32 mounts cached their inputs. The manual allows twice the setting.

**Cause.** Pebble's cache is on Go's heap in a static binary, and the collector let the heap double, with the ballast on top. The records of grants were bounded by constants, for each partition.

**Fix.** The collector has a limit, as a mount's has. All the ledgers of a server share a budget of a quarter of `--memory`. At that budget nothing more is granted, and just below it the ledgers that take more than the mean recall keys at random. The two scripts then took 488 and 502 MiB, in one run each.

**What is not bounded.** A new leader reads all its partition's marks, whatever the budget, and sheds them afterwards. The limit gives way if what is in use outgrows it, which it does below about 256 MiB. Calls under way are bounded for each connection, so a mount that opens thousands on purpose can still exhaust a server.

**Tests.** `TestAServersLedgersShareOneBudget`, `TestAMetadataServersCollectorKeepsToTwiceItsMemory`, `server-takes-twice-its-memory-at-most`, and `cached-inputs-fit-the-servers-memory`, which now allows twice the setting and not four times.
