# `make cases` skipped eight cases

**Found by** a review of the list of expected failures.

**How it showed.** Eight cases were never run unless they were named, and nothing said so. Six of them are expected to fail.

**Cause.** `cases/run-all` took a file for a case only if it sourced `lib.sh`. These eight set a variable and run another case.

**Fix.** Every file in `cases/` is a case, but for seven that `run-all` names. It prints those that it leaves out for want of another kernel. `run-all --list` shows its choice.

**Test.** `TestNoCaseIsLeftOutInSilence` and `TestEveryExpectedFailureIsRunAndIsAKnownIssue`, in the root package. Both fail with the old pattern.

**Cost.** Eight more cases in `make cases`.
