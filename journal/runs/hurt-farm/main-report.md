
| 60 meta hosts | Least | Half | 90% | Most | Which |
|---|---|---|---|---|---|
| cores busy | 2.3 | 2.9 | 3.4 | 6.2 | h49 |
| cores, the filesystem | 1.2 | 1.5 | 1.9 | 4.2 | h49 |
| cores, the load | 0.0 | 0.0 | 0.0 | 0.0 | h9 |
| cores, kernel and network | 1.0 | 1.4 | 1.5 | 2.0 | h49 |
| % idle | 17.6 | 50.0 | 56.1 | 57.6 | h38 |
| % waiting for the disk | 2.8 | 6.0 | 6.9 | 8.2 | h45 |
| % stolen | 0.8 | 6.1 | 15.9 | 29.6 | h39 |
| % of time that a thread queued | 9.8 | 13.8 | 20.4 | 44.7 | h49 |
| MB/s sent | 3.3 | 4.6 | 6.0 | 66.0 | h49 |
| MB/s written | 14.1 | 20.9 | 32.1 | 51.4 | h48 |
| % of time that the disk worked | 50.7 | 60.1 | 63.5 | 71.2 | h57 |
| % of the disk used, at most | 27.0 | 35.0 | 36.0 | 37.0 | h4 |
| mean sync, ms | 0.6 | 0.9 | 1.8 | 2.7 | h49 |
| commits led a second | 123.9 | 613.0 | 1406.9 | 11367.8 | h49 |
| mean commit, ms | 5.8 | 8.6 | 16.1 | 49.6 | h49 |

| 40 block hosts | Least | Half | 90% | Most | Which |
|---|---|---|---|---|---|
| cores busy | 0.9 | 1.1 | 1.3 | 1.5 | h66 |
| cores, the filesystem | 0.3 | 0.4 | 0.5 | 0.6 | h66 |
| cores, the load | 0.0 | 0.0 | 0.0 | 0.0 | h99 |
| cores, kernel and network | 0.5 | 0.7 | 0.8 | 0.9 | h73 |
| % idle | 36.0 | 57.0 | 66.2 | 69.5 | h91 |
| % waiting for the disk | 5.4 | 6.7 | 8.4 | 8.7 | h70 |
| % stolen | 1.5 | 6.5 | 16.1 | 35.9 | h93 |
| % of time that a thread queued | 8.3 | 15.4 | 21.2 | 24.1 | h66 |
| MB/s sent | 0.8 | 12.6 | 35.7 | 50.0 | h66 |
| MB/s written | 28.5 | 34.6 | 38.8 | 42.6 | h85 |
| % of time that the disk worked | 32.4 | 45.4 | 54.4 | 58.5 | h89 |
| % of the disk used, at most | 16.0 | 20.0 | 25.0 | 30.0 | h64 |
| mean sync, ms | 0.8 | 1.2 | 1.8 | 2.9 | h93 |

| 80 render hosts | Least | Half | 90% | Most | Which |
|---|---|---|---|---|---|
| cores busy | 2.2 | 2.6 | 3.0 | 3.5 | h136 |
| cores, the filesystem | 1.4 | 1.7 | 2.0 | 2.3 | h136 |
| cores, the load | 0.5 | 0.6 | 0.6 | 0.7 | h147 |
| cores, kernel and network | 0.1 | 0.4 | 0.5 | 0.6 | h100 |
| % idle | 28.6 | 54.5 | 63.7 | 67.4 | h104 |
| % waiting for the disk | 2.8 | 3.4 | 3.7 | 3.9 | h171 |
| % stolen | 1.4 | 8.9 | 19.2 | 32.6 | h120 |
| % of time that a thread queued | 9.0 | 16.3 | 24.6 | 38.4 | h147 |
| MB/s sent | 9.6 | 10.7 | 11.2 | 11.7 | h135 |
| MB/s written | 0.0 | 0.0 | 0.0 | 0.0 | h100 |
| % of time that the disk worked | 0.0 | 0.0 | 0.0 | 4.7 | h138 |
| % of the disk used, at most | 1.0 | 1.0 | 1.0 | 1.0 | h179 |
| done a second | 126.3 | 165.8 | 172.0 | 175.3 | h135 |
| median, ms | 16426.5 | 34178.3 | 43346.3 | 65698.6 | h139 |
| slowest 1%, ms | 107785.5 | 153944.3 | 183977.6 | 215559.1 | h120 |

CPU for each file, in ms: meta 13.72, block 3.40, render 15.90

Stages of commits, for each file, with the mean ms of one: peers 4.21 (12.3), admission 4.21 (1.1), attestation 4.21 (0.0), log 4.21 (2.1), note 4.21 (0.1), proposal 4.21 (1.5), reply 4.21 (0.9)

Calls to metadata servers, for each file, with the mean ms of one: host.Deliver 16.37 (0.0), grant.Polls 3.56 (973.9), Recalls 1.85 (1000.2), Publish 1.00 (17.9), Make 0.98 (18.1), Remove 0.91 (18.9), GetAttr 0.88 (0.5), Lookup 0.84 (1.2), host.TellTerms 0.60 (0.0), host.AskTerms 0.60 (0.0), SetIntent 0.52 (22.4), Rename 0.50 (17.7), grant.Fetch 0.36 (1.6), host.TellLoad 0.26 (0.0), credential.Exchange 0.22 (0.0), route.GetMap 0.22 (0.0), List 0.20 (42.2), grant.Poll 0.15 (417.2), Open 0.13 (2.9), Renew 0.12 (0.1), store.Finish 0.10 (9.5), store.Prepare 0.10 (10.6), store.Read 0.10 (0.1), Extents 0.10 (0.2), reclaim.ListPieces 0.09 (7.4), Delegate 0.06 (10.0), Clock 0.05 (0.0), route.AwaitMap 0.05 (905.7), witness.Exchange 0.05 (1.4), SetAttr 0.05 (16.5), Locate 0.04 (4.8), grant.FetchShelf 0.03 (0.3), witness.Confront 0.03 (0.0), reclaim.ListUsed 0.02 (55.5), arena.FindClaims 0.02 (7.2), grant.Hold 0.02 (10.6), arena.InstallSeals 0.02 (10.4), store.Validate 0.01 (17.1), reclaim.DiscardDead 0.01 (145.6), Census 0.01 (1450.8), Hail 0.01 (9999.6)

Calls to block servers, for each file, with the mean ms of one: block.Write 2.02 (3.4), block.Read 0.91 (0.1), witness.Exchange 0.19 (5.4), block.Describe 0.05 (0.1), block.Discard 0.03 (3.6)

Requests to one mount of each host, for each file, with the mean ms of one: getxattr 20.78 (0.0), getattr 18.20 (0.5), lookup 13.62 (1.2), release 3.04 (0.0), flush 3.04 (12.5), open 2.09 (0.9), read 1.92 (2.3), write 1.01 (0.2), create 0.95 (27.6), forget 0.93 (0.0), unlink 0.88 (28.0), rename 0.50 (27.9), readdir 0.21 (76.6), batch_forget 0.14 (0.1), setattr 0.05 (25.1), interrupt 0.05 (0.0), mkdir 0.02 (35.4), rmdir 0.02 (64.3)

Mean ms of the middle fifth (1531997 files): close 37.5, create 133.2, directory 42.8, inputs 10.4, queue 27514.5, rename 70.1, write 0.4

Mean ms of the slowest 1% (76620 files): close 43.8, create 157.8, directory 893.5, inputs 12.3, queue 171756.9, rename 84.6, write 0.5

Mean ms of the slowest 1%, shared (44335 files): close 27.7, create 20.8, directory 7.1, inputs 11.7, queue 172654.8, rename 11.6, write 0.5

Mean ms of the slowest 1%, busiest (16030 files): close 99.0, create 638.9, directory 30.3, inputs 14.1, queue 171539.1, rename 340.7, write 0.6

Mean ms of the slowest 1%, busiest, listed (1223 files): close 97.2, create 506.4, directory 55202.3, inputs 12.7, queue 121481.5, rename 274.6, write 0.6

Mean ms of the slowest 1%, own, listed (145 files): close 28.6, create 20.3, directory 19.2, inputs 11.6, queue 172575.0, rename 10.6, write 0.4

Mean ms of the slowest 1%, shared, listed (389 files): close 25.6, create 18.9, directory 76.4, inputs 11.6, queue 172669.4, rename 10.8, write 0.6

Mean ms of the slowest 1%, own (14498 files): close 28.1, create 20.8, directory 7.5, inputs 11.9, queue 173460.5, rename 11.5, write 0.5

Seven round trips to servers that do nothing: floor median, ms 21.1, floor slowest 1%, ms 94.2
