# `meta add`, `meta drain` and `populate` reported what they had not done

## Found by

An independent test of the operator's tools.

## How it showed

`meta add` with a wrong address said "meta4 is added." after a minute (`meta-add-reports-truly`). A drain that somebody called off exited with 0, so
`drain && wipe` was unsafe. `populate --files 5000` after `--files 1000` left 2,400 (`populate-makes-what-it-says`).

## Cause

They waited for work to end, and did not look at how it had ended. `populate` counted a shot that existed, however few files it had.

## Fix

Each checks the state of the server that it named, and fails if that is not what was asked. `populate` refuses a shot that lacks its last file.

## Test

In `cmd/paddock/outcome_test.go`: `TestAddingAServerThatNeverAnswersFails`, `TestAMetadataDrainThatIsCalledOffFails` and
`TestPopulateDoesNotCountFilesThatAnEarlierLoadLeftOut`.

## Cost

None.
