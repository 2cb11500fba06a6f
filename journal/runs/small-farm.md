# Twenty machines

## The questions

These were written before the machines were borrowed. One machine cannot answer them, since its round trips take microseconds and all its servers share one disk and one page cache.

1. How do a file's wait and its CPU divide among the steps and the roles, once round trips are real and no disk is shared? What is the floor of that many round trips on the same machines?
2. How do `0d7faa3` and MooseFS fare there, under the same load, as an ordinary user?
3. Does every confirmed file outlast a real loss of unsynced writes on every server at once? The notes and the witnesses have never met one.

The smallest farm that has the real shape is five voters, four block servers and eleven render nodes. Its share of 40,000 files a second is about 6,500, going by the 122 machines of [the last whole farm](farm.md).
