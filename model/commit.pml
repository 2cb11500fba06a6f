/*
 * One entry of a partition with five voters, from its proposal to the next leader.
 *
 * Messages may be late or lost. Any three voters may elect the next leader, so the other two may be dead. One voter's
 * disk may be put back, note and all, to before the entry. That is noticed only if it had attested the entry. Votes are always attested.
 *
 * An entry that was confirmed must be in the next leader's log. The old leader must answer no read
 * that began after the next one had confirmed a change. It may take the entry's commit for proof that it still led.
 *
 * Each WITHOUT_ macro takes out one safeguard, and must make the check fail.
 */

#define COUNT(set) ((set & 1) + (set >> 1 & 1) + (set >> 2 & 1) + (set >> 3 & 1) + (set >> 4 & 1))
#define IN(set, i) (set >> i & 1)

/* Sets of voters. Voter 0 is the old leader. */
byte holding, attested, voted, retired;

/* The old leader's memory. */
byte acknowledged, heardAttested;
bool proposed, confirmed, reading, readCameFirst;

bool wentBack, elected, successorHolds, changedSince, readIsLate;

inline Voter(i)
{
	if
	:: proposed && !IN(voted, i) && !IN(retired, i) && !IN(holding, i) -> holding = holding | 1 << i
	:: IN(holding, i) && !IN(voted, i) -> acknowledged = acknowledged | 1 << i
	:: IN(holding, i) && !IN(voted, i) -> attested = attested | 1 << i; heardAttested = heardAttested | 1 << i
	:: IN(holding, i) && !wentBack ->
		wentBack = true;
		holding = holding & ~(1 << i);
#ifndef WITHOUT_ASKING_WITNESSES
		retired = retired | attested & 1 << i
#endif
	:: !elected && !IN(retired, i) && !IN(voted, i) ->
		/* The winner's log is as long as that of any who votes for it. */
		voted = voted | 1 << i;
		successorHolds = successorHolds || IN(holding, i);
		elected = COUNT(voted) == 3
	fi
}

active proctype Partition()
{
	do
	:: atomic { !proposed -> proposed = true; readCameFirst = reading }
	:: atomic { Voter(0) }
	:: atomic { Voter(1) }
	:: atomic { Voter(2) }
	:: atomic { Voter(3) }
	:: atomic { Voter(4) }
#ifdef WITHOUT_THE_FOURTH_VOTER
	:: atomic { COUNT(acknowledged) >= 3 -> confirmed = true }
#else
	:: atomic { COUNT(acknowledged) >= 4 -> confirmed = true }
#endif
	:: atomic { COUNT(heardAttested) >= 3 -> confirmed = true }
	:: atomic { elected -> changedSince = true }
	:: atomic { !reading -> reading = true; readIsLate = changedSince }
#ifdef WITHOUT_DATING_BY_THE_PROPOSAL
	:: atomic { reading && confirmed -> assert(!readIsLate) }
#else
	:: atomic { reading && confirmed && readCameFirst -> assert(!readIsLate) }
#endif
	:: atomic { confirmed && elected -> assert(successorHolds) }
	od
}
