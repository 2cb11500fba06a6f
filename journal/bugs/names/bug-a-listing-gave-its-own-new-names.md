# A listing gave its own loop's new names for ever

**Found by** a tester, a model, with `converting-while-listing-ends`.

**Cause.** A listing learns that a name is new from the failed look-up before its create. Where that look-up was left to the create, it learnt nothing.

**Fix.** No look-up is left to its change while the directory is open on the mount.
To note the name at the deferred look-up would have been cheaper, and wrong: that answer is unchecked, so a listing would omit a name that a rename only replaced.

**Cost.** One more call for each change in a shared directory, while a program on that node has it open.
