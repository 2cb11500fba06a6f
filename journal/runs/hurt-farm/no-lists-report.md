
| 60 meta hosts | Least | Half | 90% | Most | Which |
|---|---|---|---|---|---|
| cores busy | 2.6 | 3.4 | 4.2 | 6.1 | h2 |
| cores, the filesystem | 1.4 | 2.0 | 2.6 | 4.3 | h2 |
| cores, the load | 0.0 | 0.0 | 0.0 | 0.0 | h9 |
| cores, kernel and network | 0.8 | 1.4 | 1.5 | 1.7 | h2 |
| % idle | 19.9 | 44.1 | 51.8 | 55.7 | h42 |
| % waiting for the disk | 2.5 | 5.5 | 6.4 | 7.3 | h12 |
| % stolen | 0.0 | 4.4 | 21.4 | 39.0 | h8 |
| % of time that a thread queued | 10.6 | 18.7 | 27.2 | 44.2 | h2 |
| MB/s sent | 2.6 | 5.4 | 7.2 | 27.0 | h2 |
| MB/s written | 9.9 | 21.4 | 39.9 | 80.8 | h40 |
| % of time that the disk worked | 43.5 | 57.7 | 64.6 | 67.5 | h8 |
| % of the disk used, at most | 22.0 | 32.0 | 35.0 | 69.0 | h40 |
| mean sync, ms | 0.5 | 1.1 | 2.1 | 5.4 | h39 |
| commits led a second | 108.3 | 771.4 | 1842.1 | 12342.3 | h2 |
| mean commit, ms | 7.2 | 12.9 | 22.7 | 79.3 | h2 |

| 40 block hosts | Least | Half | 90% | Most | Which |
|---|---|---|---|---|---|
| cores busy | 0.7 | 1.2 | 1.4 | 2.2 | h99 |
| cores, the filesystem | 0.3 | 0.4 | 0.5 | 0.7 | h99 |
| cores, the load | 0.0 | 0.0 | 0.0 | 0.0 | h99 |
| cores, kernel and network | 0.5 | 0.7 | 0.9 | 1.5 | h99 |
| % idle | 16.5 | 56.4 | 68.5 | 75.4 | h80 |
| % waiting for the disk | 4.0 | 6.3 | 7.6 | 8.6 | h67 |
| % stolen | 0.9 | 5.4 | 24.1 | 45.7 | h93 |
| % of time that a thread queued | 6.8 | 15.9 | 25.1 | 46.6 | h93 |
| MB/s sent | 0.9 | 15.4 | 56.0 | 81.0 | h91 |
| MB/s written | 23.8 | 32.5 | 50.4 | 112.8 | h99 |
| % of time that the disk worked | 24.7 | 42.9 | 57.4 | 71.7 | h93 |
| % of the disk used, at most | 24.0 | 28.0 | 35.0 | 54.0 | h93 |
| mean sync, ms | 0.6 | 1.0 | 2.0 | 8.1 | h93 |

| 80 render hosts | Least | Half | 90% | Most | Which |
|---|---|---|---|---|---|
| cores busy | 2.0 | 2.8 | 3.3 | 3.9 | h136 |
| cores, the filesystem | 1.3 | 1.9 | 2.2 | 2.5 | h136 |
| cores, the load | 0.4 | 0.6 | 0.6 | 0.7 | h120 |
| cores, kernel and network | -0.0 | 0.4 | 0.5 | 0.7 | h136 |
| % idle | 19.4 | 53.4 | 62.9 | 70.5 | h167 |
| % waiting for the disk | 3.1 | 3.8 | 4.1 | 4.3 | h175 |
| % stolen | 0.1 | 6.4 | 24.2 | 46.3 | h120 |
| % of time that a thread queued | 8.3 | 18.2 | 31.2 | 45.4 | h120 |
| MB/s sent | 9.4 | 12.0 | 13.0 | 14.2 | h117 |
| MB/s written | 0.0 | 0.0 | 0.0 | 0.0 | h100 |
| % of time that the disk worked | 0.0 | 0.0 | 0.0 | 0.1 | h120 |
| % of the disk used, at most | 1.0 | 1.0 | 1.0 | 1.0 | h179 |
| done a second | 147.3 | 186.8 | 193.4 | 197.3 | h104 |
| median, ms | 638.4 | 5419.2 | 8890.8 | 16755.0 | h134 |
| slowest 1%, ms | 18136.1 | 30349.4 | 38490.3 | 44213.3 | h102 |

CPU for each file, in ms: meta 14.25, block 3.15, render 15.44

Stages of commits, for each file, with the mean ms of one: admission 4.40 (3.5), log 4.40 (2.1), proposal 4.40 (1.6), attestation 4.40 (0.4), note 4.40 (0.2), peers 4.40 (18.1), reply 4.40 (0.9)

Calls to metadata servers, for each file, with the mean ms of one: host.Deliver 15.40 (0.0), grant.Polls 3.11 (970.3), Recalls 2.04 (999.9), Publish 1.00 (28.3), Make 0.98 (28.4), GetAttr 0.95 (5.0), Lookup 0.87 (3.4), Remove 0.84 (29.8), grant.Fetch 0.77 (2.0), SetIntent 0.51 (32.6), Rename 0.50 (28.1), host.AskTerms 0.49 (0.0), host.TellTerms 0.49 (0.0), store.Finish 0.36 (14.7), store.Prepare 0.36 (14.9), host.TellLoad 0.23 (0.0), Extents 0.22 (0.8), store.Read 0.21 (0.5), grant.Poll 0.20 (395.3), route.GetMap 0.19 (0.0), credential.Exchange 0.18 (0.0), Open 0.17 (4.6), witness.Exchange 0.14 (1.7), route.AwaitMap 0.13 (165.6), Renew 0.11 (0.2), grant.FetchShelf 0.09 (1.2), Delegate 0.08 (15.3), Clock 0.05 (0.0), SetAttr 0.05 (25.6), host.AskDigest 0.04 (0.0), store.Validate 0.04 (8.5), reclaim.ListPieces 0.04 (10.1), Locate 0.03 (6.2), witness.Confront 0.03 (0.0), grant.Hold 0.02 (14.1), arena.FindClaims 0.02 (9.9), arena.InstallSeals 0.02 (14.5), store.Clear 0.01 (663.1), store.GetStatus 0.01 (1.0), Census 0.01 (1159.9), reclaim.DiscardDead 0.01 (342.9), Hail 0.01 (9997.9), Seal 0.00 (313.9), reclaim.ListUsed 0.00 (3583.1)

Calls to block servers, for each file, with the mean ms of one: block.Write 2.01 (6.5), block.Read 1.03 (0.1), witness.Exchange 0.49 (4.9), block.Describe 0.08 (0.1), block.Discard 0.02 (4.5)

Requests to one mount of each host, for each file, with the mean ms of one: getxattr 21.28 (0.0), getattr 18.88 (0.7), lookup 13.35 (0.8), flush 3.01 (17.8), release 3.01 (0.0), read 2.08 (3.0), open 2.07 (1.1), write 1.00 (0.3), create 0.95 (37.8), forget 0.86 (0.0), unlink 0.82 (37.4), rename 0.49 (39.2), batch_forget 0.15 (0.1), setattr 0.05 (34.2), interrupt 0.04 (0.0), mkdir 0.02 (57.9), rmdir 0.02 (119.4)

Mean ms of the middle fifth (274892 files): close 59.7, create 143.1, directory 16.9, inputs 15.1, queue 4992.0, rename 74.8, write 0.5

Mean ms of the slowest 1% (13892 files): close 48.6, create 150.3, directory 15.0, inputs 16.4, queue 36431.2, rename 79.5, write 0.6

Mean ms of the slowest 1%, shared (7438 files): close 30.6, create 25.1, directory 10.2, inputs 16.0, queue 36690.2, rename 14.4, write 0.6

Mean ms of the slowest 1%, busiest (4181 files): close 90.2, create 441.5, directory 25.4, inputs 17.2, queue 35998.0, rename 231.4, write 0.7

Mean ms of the slowest 1%, own (2273 files): close 31.0, create 24.3, directory 11.5, inputs 16.0, queue 36380.4, rename 12.8, write 0.6

Seven round trips to servers that do nothing: floor median, ms 24.0, floor slowest 1%, ms 106.8
