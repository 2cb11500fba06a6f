# After a hiccup, `status` had sound servers catching up

**Found by** `TestANewClusterIsWellAsSoonAsItIsUp`, in CI on an overloaded machine.

**How it showed.** Just after `up`, two of three metadata servers of an idle cluster were said to be catching up. Pausing any one of them for 1.5 s showed the same, 6 times of 6.

**Cause.** A leader counts a server as lacking something until it has heard otherwise: from its election until the first answers, and from a silence until the next report. `status` passed on that moment's doubt. Which of the two the test met is not known.

**Fix.** While every server answers and some are said to be catching up, `status` asks again, for up to 2 s. It prints only what a whole survey said, so it is no quicker to call a server well.

**Test.** `cmd/paddock`: `TestStatusOutwaitsAPassingDoubtAndNoMore`. The case `hiccup-leaves-nobody-catching-up` fails without the fix, and holds with it for pauses of 0.4, 1.5 and 3 s. The test that found it is unchanged. It would now miss an `up` that returned a moment early, so `TestUpWaitsForANewServerThatIsCatchingUp…` checks that.

**Cost.** `status` takes 2 s while a server is really catching up.
