```
render: 800 mounts, 6400 threads, 10000 files/s offered, seed 1799560788
  rate     9976 files/s, 34285 transactions/s, 298 MB/s; waits in ms: median 58.1, slowest 1% 1068.4, longest 19864
  all      5687004 small files; mean ms: queue 21.4 inputs 13.1 directory 11.7 create 30.4 write 0.4 close 27.8 rename 15.9
  late     3474551 small files; mean ms: queue 34.6 inputs 16.9 directory 17.3 create 43.3 write 0.5 close 37.1 rename 23.5
  replace  0 inputs/s, 0 MB/s; waits in ms: median 198.5, slowest 1% 3051.6, longest 3904
  rerun    1 files/s, 0 MB/s; waits in ms: median 150.4, slowest 1% 1409.7, longest 1814
           longest stall 16293 ms; 5388757 deleted, 347314 read back; 0 unfinished, 0 errors, 0 wrong answers
  victims  25 files/s, 85 transactions/s, 1 MB/s; waits in ms: median 91.7, slowest 1% 29170.9, longest 30912
           longest stall 30910 ms; 13403 deleted, 0 read back; 0 unfinished, 237 errors, 0 wrong answers
```

| 60 meta hosts | Least | Half | 90% | Most | Which |
|---|---|---|---|---|---|
| cores busy | 2.1 | 2.6 | 3.1 | 5.5 | host6 |
| cores, the filesystem | 0.9 | 1.3 | 1.6 | 4.1 | host6 |
| cores, the load | 0.0 | 0.0 | 0.0 | 0.0 | host9 |
| cores, kernel and network | 1.1 | 1.3 | 1.4 | 1.6 | host0 |
| % idle | 18.8 | 52.6 | 58.4 | 62.2 | host24 |
| % waiting for the disk | 2.9 | 5.9 | 6.8 | 7.0 | host9 |
| % stolen | 1.6 | 7.6 | 15.4 | 22.4 | host21 |
| % of time that a thread queued | 8.8 | 12.6 | 16.4 | 39.4 | host6 |
| MB/s sent | 2.6 | 4.0 | 5.3 | 25.6 | host6 |
| MB/s written | 9.0 | 17.7 | 20.9 | 52.3 | host57 |
| % of time that the disk worked | 52.4 | 58.6 | 62.2 | 64.1 | host21 |
| % of the disk used, at most | 25.0 | 33.0 | 34.0 | 36.0 | host69 |
| mean sync, ms | 0.6 | 0.8 | 1.3 | 2.3 | host6 |
| commits led a second | 94.9 | 451.4 | 1148.8 | 8200.9 | host6 |
| mean commit, ms | 5.7 | 8.4 | 10.6 | 32.1 | host6 |

| 20 block hosts | Least | Half | 90% | Most | Which |
|---|---|---|---|---|---|
| cores busy | 1.1 | 1.5 | 1.7 | 1.8 | host107 |
| cores, the filesystem | 0.4 | 0.5 | 0.6 | 0.7 | host101 |
| cores, the load | 0.0 | 0.0 | 0.0 | 0.0 | host98 |
| cores, kernel and network | 0.7 | 1.0 | 1.1 | 1.2 | host107 |
| % idle | 55.3 | 70.1 | 77.2 | 82.3 | host111 |
| % waiting for the disk | 2.6 | 4.4 | 4.8 | 4.9 | host101 |
| % stolen | 2.0 | 8.0 | 14.3 | 20.2 | host96 |
| % of time that a thread queued | 3.5 | 5.7 | 8.2 | 9.1 | host96 |
| MB/s sent | 6.2 | 23.8 | 50.2 | 78.3 | host86 |
| MB/s written | 36.3 | 43.5 | 49.3 | 55.9 | host101 |
| % of time that the disk worked | 30.2 | 45.5 | 55.6 | 57.4 | host101 |
| % of the disk used, at most | 21.0 | 27.0 | 33.0 | 37.0 | host101 |
| mean sync, ms | 0.4 | 0.7 | 0.9 | 1.3 | host96 |

| 80 render hosts | Least | Half | 90% | Most | Which |
|---|---|---|---|---|---|
| cores busy | 1.8 | 2.2 | 2.4 | 2.7 | host158 |
| cores, the filesystem | 1.2 | 1.5 | 1.7 | 1.8 | host127 |
| cores, the load | 0.4 | 0.5 | 0.5 | 0.6 | host126 |
| cores, kernel and network | -0.1 | 0.2 | 0.3 | 0.5 | host171 |
| % idle | 31.6 | 61.5 | 67.7 | 73.0 | host195 |
| % waiting for the disk | 2.3 | 2.9 | 3.2 | 7.5 | host143 |
| % stolen | 1.4 | 8.4 | 18.8 | 38.1 | host126 |
| % of time that a thread queued | 7.7 | 12.0 | 18.2 | 34.5 | host126 |
| MB/s sent | 7.7 | 8.2 | 8.5 | 8.7 | host129 |
| MB/s written | 0.0 | 0.0 | 0.0 | 0.0 | host143 |
| % of time that the disk worked | 0.0 | 0.0 | 1.0 | 4.0 | host186 |
| % of the disk used, at most | 1.0 | 1.0 | 1.0 | 1.0 | host216 |
| done a second | 100.0 | 125.0 | 125.0 | 125.1 | host114 |
| median, ms | 50.6 | 57.0 | 68.1 | 130.9 | host126 |
| slowest 1%, ms | 625.9 | 859.2 | 1409.7 | 9816.1 | host126 |

CPU for each file, in ms: meta 16.09, block 2.93, render 17.60

Stages of commits, for each file, with the mean ms of one: attestation 4.13 (0.0), log 4.13 (1.7), note 4.13 (0.1), peers 4.13 (6.2), admission 4.13 (3.1), proposal 4.13 (1.1), reply 4.13 (0.7)

Calls to metadata servers, for each file, with the mean ms of one: host.Deliver 22.61 (0.0), grant.Polls 4.64 (975.9), Recalls 2.35 (997.2), Publish 1.00 (14.5), Make 0.98 (14.7), Remove 0.91 (15.2), GetAttr 0.90 (1.6), host.TellTerms 0.69 (0.0), host.AskTerms 0.69 (0.0), Lookup 0.55 (1.8), Rename 0.50 (14.1), grant.Fetch 0.45 (1.5), SetIntent 0.38 (15.9), host.TellLoad 0.35 (0.0), credential.Exchange 0.24 (0.0), route.GetMap 0.23 (0.0), grant.Poll 0.21 (357.5), Renew 0.16 (0.3), witness.Exchange 0.15 (1.3), Open 0.14 (3.6), store.Finish 0.14 (8.1), store.Prepare 0.14 (9.3), Extents 0.12 (0.7), store.Read 0.10 (0.2), reclaim.ListPieces 0.10 (6.5), route.AwaitMap 0.09 (600.0), Clock 0.07 (0.0), Delegate 0.07 (9.3), SetAttr 0.05 (15.1), grant.FetchShelf 0.05 (0.5), List 0.05 (23.5), Locate 0.04 (4.7), witness.Confront 0.04 (0.0), reclaim.ListUsed 0.03 (32.7), arena.FindClaims 0.02 (6.2), arena.InstallSeals 0.02 (8.7), grant.Hold 0.02 (8.3), reclaim.DiscardDead 0.01 (105.0), store.Validate 0.01 (6.5), Census 0.01 (1407.4), Hail 0.01 (9999.0)

Calls to block servers, for each file, with the mean ms of one: block.Write 2.02 (2.0), block.Read 0.99 (0.0), witness.Exchange 0.52 (3.4), block.Describe 0.04 (0.1), block.Discard 0.02 (2.2)

Requests to one mount of each host, for each file, with the mean ms of one: getxattr 36.50 (0.0), getattr 18.69 (0.4), lookup 16.06 (0.3), flush 3.05 (9.1), release 3.05 (0.1), open 2.10 (0.8), read 2.08 (2.3), write 1.01 (0.2), create 0.96 (20.4), forget 0.95 (0.0), unlink 0.90 (20.3), interrupt 0.71 (0.0), rename 0.50 (21.1), batch_forget 0.18 (0.1), readdir 0.05 (30.1), setattr 0.05 (20.7), rmdir 0.02 (57.7), mkdir 0.02 (29.3)
