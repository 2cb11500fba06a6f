
| 60 meta hosts | Least | Half | 90% | Most | Which |
|---|---|---|---|---|---|
| cores busy | 2.8 | 3.6 | 4.3 | 5.7 | h40 |
| cores, the filesystem | 1.3 | 2.0 | 2.5 | 3.8 | h40 |
| cores, the load | 0.0 | 0.0 | 0.0 | 0.0 | h9 |
| cores, kernel and network | 1.1 | 1.6 | 1.9 | 2.1 | h20 |
| % idle | 19.5 | 41.6 | 50.7 | 55.9 | h7 |
| % waiting for the disk | 2.6 | 5.0 | 5.9 | 7.5 | h45 |
| % stolen | 0.1 | 6.2 | 18.3 | 32.0 | h46 |
| % of time that a thread queued | 12.9 | 23.3 | 29.1 | 46.2 | h33 |
| MB/s sent | 3.8 | 7.2 | 10.2 | 45.5 | h40 |
| MB/s written | 10.5 | 23.2 | 39.8 | 60.0 | h44 |
| % of time that the disk worked | 46.0 | 56.3 | 60.8 | 71.0 | h46 |
| % of the disk used, at most | 23.0 | 32.0 | 36.0 | 39.0 | h23 |
| mean sync, ms | 0.0 | 1.2 | 2.4 | 7.8 | h46 |
| commits led a second | 0.0 | 743.2 | 1321.2 | 2558.9 | h3 |
| mean commit, ms | 0.0 | 20.9 | 29.8 | 75.6 | h33 |

| 40 block hosts | Least | Half | 90% | Most | Which |
|---|---|---|---|---|---|
| cores busy | 0.8 | 1.1 | 1.4 | 1.5 | h60 |
| cores, the filesystem | 0.3 | 0.4 | 0.5 | 0.6 | h73 |
| cores, the load | 0.0 | 0.0 | 0.0 | 0.0 | h99 |
| cores, kernel and network | 0.5 | 0.7 | 0.9 | 1.0 | h70 |
| % idle | 22.4 | 59.3 | 71.2 | 74.3 | h84 |
| % waiting for the disk | 4.4 | 6.1 | 7.2 | 8.3 | h71 |
| % stolen | 0.1 | 4.4 | 23.5 | 51.6 | h93 |
| % of time that a thread queued | 7.6 | 14.7 | 21.7 | 29.6 | h73 |
| MB/s sent | 0.6 | 15.7 | 40.6 | 62.8 | h64 |
| MB/s written | 27.2 | 37.3 | 41.4 | 43.6 | h99 |
| % of time that the disk worked | 26.1 | 40.2 | 54.4 | 67.4 | h93 |
| % of the disk used, at most | 21.0 | 25.0 | 30.0 | 34.0 | h64 |
| mean sync, ms | 0.5 | 1.0 | 2.1 | 7.2 | h93 |

| 80 render hosts | Least | Half | 90% | Most | Which |
|---|---|---|---|---|---|
| cores busy | 2.2 | 3.5 | 4.1 | 4.4 | h178 |
| cores, the filesystem | 1.8 | 2.3 | 2.7 | 2.9 | h136 |
| cores, the load | 0.4 | 0.5 | 0.5 | 0.5 | h136 |
| cores, kernel and network | 0.0 | 0.7 | 0.8 | 1.0 | h178 |
| % idle | 17.0 | 41.7 | 52.5 | 57.7 | h173 |
| % waiting for the disk | 2.5 | 2.8 | 2.9 | 3.4 | h136 |
| % stolen | 1.0 | 8.7 | 24.5 | 53.1 | h120 |
| % of time that a thread queued | 19.4 | 31.4 | 39.2 | 47.8 | h134 |
| MB/s sent | 7.2 | 11.5 | 12.6 | 13.3 | h112 |
| MB/s written | 0.0 | 0.0 | 0.0 | 0.0 | h159 |
| % of time that the disk worked | 0.0 | 0.0 | 0.1 | 0.2 | h165 |
| % of the disk used, at most | 1.0 | 1.0 | 1.0 | 1.0 | h179 |
| done a second | 107.2 | 164.2 | 166.9 | 173.8 | h165 |
| median, ms | 1496.0 | 5865.9 | 14019.8 | 59505.2 | h120 |
| slowest 1%, ms | 20424.2 | 29754.3 | 50787.2 | 109941.2 | h120 |

CPU for each file, in ms: meta 17.15, block 3.53, render 21.68

Stages of commits, for each file, with the mean ms of one: admission 4.08 (3.8), note 4.08 (0.1), reply 4.08 (0.8), attestation 4.08 (0.2), log 4.08 (2.3), proposal 4.08 (1.8), peers 4.08 (15.3)

Calls to metadata servers, for each file, with the mean ms of one: host.Deliver 16.23 (0.0), GetAttr 9.01 (2.1), grant.Fetch 6.90 (0.8), Lookup 4.66 (21.6), grant.FetchShelf 3.57 (0.8), grant.Polls 3.52 (859.4), Recalls 2.02 (955.6), grant.Poll 1.64 (278.5), host.AskTerms 0.93 (0.0), host.TellTerms 0.90 (0.0), Publish 0.80 (21.5), Make 0.80 (29.6), Remove 0.75 (36.9), SetIntent 0.63 (20.8), store.Prepare 0.43 (19.4), store.Finish 0.43 (19.7), Rename 0.40 (22.0), store.Read 0.37 (0.6), route.AwaitMap 0.33 (3878.9), host.TellLoad 0.26 (0.0), Extents 0.23 (1.1), route.GetMap 0.22 (0.0), credential.Exchange 0.21 (0.0), Open 0.16 (4.9), Clock 0.14 (0.0), witness.Exchange 0.14 (1.7), store.GetStatus 0.13 (1.0), Renew 0.12 (0.1), Delegate 0.11 (21.8), reclaim.Renewal 0.08 (13.6), reclaim.ListPieces 0.07 (14.8), store.Clear 0.06 (359.9), SetAttr 0.04 (21.9), Locate 0.04 (8.4), store.Release 0.03 (0.1), witness.Confront 0.03 (0.0), store.Validate 0.03 (16.6), grant.Hold 0.02 (20.2), arena.InstallSeals 0.02 (27.2), arena.FindClaims 0.02 (14.0), Hail 0.02 (4133.1), reclaim.ListUsed 0.02 (77.4), reclaim.Trash 0.02 (0.0), List 0.01 (16.8), host.AskDigest 0.01 (0.0), Census 0.01 (1164.4), Seal 0.00 (492.9)

Calls to block servers, for each file, with the mean ms of one: block.Write 2.04 (3.1), block.Read 1.05 (0.1), witness.Exchange 0.56 (4.1), block.Describe 0.13 (0.1), block.Discard 0.03 (3.2)

Requests to one mount of each host, for each file, with the mean ms of one: getxattr 21.21 (2.6), getattr 19.43 (2.2), lookup 18.60 (11.2), flush 3.09 (13.8), release 3.09 (0.0), read 2.26 (3.5), open 2.13 (1.6), write 1.03 (0.3), create 0.98 (32.4), forget 0.96 (0.0), unlink 0.91 (34.2), rename 0.51 (33.8), batch_forget 0.19 (0.1), interrupt 0.12 (0.0), readdir 0.08 (27.5), setattr 0.05 (32.0), mkdir 0.02 (378.1), rmdir 0.02 (593.2)

Mean ms of the middle fifth (633369 files): close 42.4, create 99.3, directory 76.8, inputs 31.1, queue 5777.8, rename 81.2, write 0.6

Mean ms of the slowest 1% (31663 files): close 83.8, create 152.5, directory 113.8, inputs 71.6, queue 70544.7, rename 124.0, write 2.1

Mean ms of the slowest 1%, shared (18336 files): close 84.2, create 159.8, directory 120.9, inputs 74.7, queue 70027.2, rename 138.9, write 2.2

Mean ms of the slowest 1%, busiest (7062 files): close 100.0, create 165.1, directory 20.3, inputs 68.0, queue 71042.2, rename 82.9, write 2.2

Mean ms of the slowest 1%, own (6025 files): close 64.7, create 117.0, directory 143.4, inputs 66.2, queue 71555.7, rename 125.6, write 2.0

Mean ms of the slowest 1%, busiest, listed (64 files): close 78.3, create 142.5, directory 5134.4, inputs 68.5, queue 67371.8, rename 51.2, write 1.9

Mean ms of the slowest 1%, own, listed (41 files): close 51.9, create 67.8, directory 130.8, inputs 37.1, queue 68527.0, rename 481.6, write 1.6

Mean ms of the slowest 1%, shared, listed (135 files): close 56.4, create 115.0, directory 340.5, inputs 77.8, queue 71803.5, rename 104.7, write 2.5

Seven round trips to servers that do nothing: floor median, ms 31.9, floor slowest 1%, ms 116.7
