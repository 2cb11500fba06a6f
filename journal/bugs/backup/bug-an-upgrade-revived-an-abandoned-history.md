# An upgrade from format 1 revived an abandoned history

**Found by** an independent test of the operator's tools.

**How it showed.** A metadata server that had missed a restore under `abd52b1` started with the others after the upgrade. Abandoned directories came back, and confirmed files could not be read.

**Cause.** Format 1 knew an abandoned mark by the gaps that each start skipped. The migration dropped them, and took all its starts for one boot, which had reached every mark.

**Fix.** The gaps become boots, each with the range of marks that it reached (`witness/migrate.go`). A server stores its own before its ledger can be rewritten, and a witness keeps the others', so the two sides fork as they do in later formats. A disk that `7e310c6` has migrated has lost its gaps already.

**Test.** `witness`: `TestMarksThatAStartOfFormat1SkippedStayAbandoned`, `TestWitnessesOfFormat1ForkOnlyIfTheySawDifferentHistories`. Case: `upgrade-survives-a-server-that-missed-a-restore`.

**Cost.** One new last field in each boot of a lineage.
