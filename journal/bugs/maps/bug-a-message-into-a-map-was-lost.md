# What `process_vm_writev` put into a shared map was lost

**Found by** a tester, a model, with no fault.

**How it showed.** One process put 16 MiB into another's map, while another node wrote one byte elsewhere in the file. `msync` succeeded, and 15 of 20 messages lacked up to 3 MB.

**Cause.** The call pins up to 1,024 pages and then fills them. A recall dropped them in between. The mount looked only for direct reads, and only by the map's own users.

**Fix.** A load by a thread in that call marks the open file, and so does one of the map's users or their descendants that sleeps in it (`mount/page_senders.go`). A recall of such a file waits while a sender is seen, and then has the pages reclaimed, which spares those of a sender that it could not see.
If the wait lasts 10 s, or the kernel drops a page by itself while a sender is seen, the next sync fails.

**Test.** The transcript `recall-in-a-send`. Cases: `message-put-into-a-map-survives`, `first-message-into-a-loaded-map-survives`.

**Cost.** Each load through an `O_RDWR` descriptor reads one file in `/proc`. Other nodes wait for a message to end, and a sender that never pauses can make its receiver's sync fail.

**A stranger's first message.** Any other sender was unknown, so its first message into pages that the receiver had touched was lost, in 20 tries of 20. Any process may be that sender.
So every recall of a map now has its pages reclaimed once, which spares those that are pinned. If some are left, the mount looks for a sender among all the machine's threads, in a search that recalls share.
`first-message-from-a-stranger-survives` then lost none of 40. It provokes a race, so the checks do not run it.

That makes a turn of a map between two nodes slower: 84 ms against 71, and 120 against 78 if two processes share it, on a busy machine.
Pages that two processes have mapped are never reclaimed, so each of their recalls searches. On a machine with a load of 60 to 150, `locked-mapping-loses-no-update` took 68 and 86 s before, and twice passed its limit of 100 s afterwards, with no verdict. It was not timed on an idle one.
With 25 rounds, at a load of 200 and with 2,300 threads, it took 8 to 14 s at `b081fdbd`, 21 to 59 s with the search, and 10 s with only the search taken out. One search took 80 ms.
A search now skips each process that has had no processor time since the last. That made it 52 ms there, and the case 16 s in one run. The rest is the price of not losing a stranger's bytes, and grows with a machine's busy threads.
`/proc` shows no call of a thread that has a processor. Such a sender is missed, and its bytes are safe only because it fills its 1,024 pages before they are dropped, or sleeps and is seen.
