# A refused start waited for every mount

**Found by** an independent test of the fixes for running programs.

**How it showed.** `ETXTBSY` took 9.5 s beside a dead bystander, and 33 s for 32 starts with no fault.

**Cause.** The server took a census of all mounts, and the starts took turns to ask for one.

**Fix.** Each waits for the writer alone, outside its turn.

**Test.** `dead-bystander-stalls-no-start`, also with `STARTS=32`.

**Cost.** A refusal still takes about 2 s.
