/*
 * A change whose mount hears from the followers, and does not wait for the leader's commit.
 *
 * The leader sends the mount the change's answer once its own log has the entry. Each follower tells the mount when its log has it.
 * Any message may be late or lost. Any three voters may elect the next leader, which may put another entry in the same place, and
 * record a fence. One voter's disk may be put back unnoticed. A mount that hears too little asks the next leader again.
 *
 * Once the call has returned, the change must be in the next leader's log, and every read must see it. It takes effect once, and not after a fence.
 *
 * Each WITHOUT_ macro takes out one safeguard, and must make the check fail.
 */

#define COUNT(set) ((set & 1) + (set >> 1 & 1) + (set >> 2 & 1) + (set >> 3 & 1) + (set >> 4 & 1))
#define IN(set, i) (set >> i & 1)

/* Sets of voters. Voter 0 is the old leader, and heard is what the mount has been told. */
byte holding, voted, acknowledged, heard;
bool committed, wentBack, elected, successorHolds, fenced, returned;
byte effects;

inline Voter(i)
{
	if
	:: !IN(voted, i) && !IN(holding, i) -> holding = holding | 1 << i
	:: IN(holding, i) && !IN(voted, i) -> acknowledged = acknowledged | 1 << i
	:: IN(holding, i) && !IN(voted, i) -> heard = heard | 1 << i
#ifdef WITHOUT_TELLING_AFTER_THE_SYNC
	:: !IN(voted, i) -> heard = heard | 1 << i
#endif
#ifdef WITHOUT_COMPARING_TERMS
	:: elected && i != 0 -> heard = heard | 1 << i /* it has the next leader's entry of that index */
#endif
	:: IN(holding, i) && !wentBack -> wentBack = true; holding = holding & ~(1 << i)
	:: !elected && !IN(voted, i) ->
		voted = voted | 1 << i;
		successorHolds = successorHolds || IN(holding, i);
		elected = COUNT(voted) == 3;
		effects = (elected && successorHolds -> 1 : 0)
	fi
}

active proctype Partition()
{
	do
	:: atomic { Voter(0) }
	:: atomic { Voter(1) }
	:: atomic { Voter(2) }
	:: atomic { Voter(3) }
	:: atomic { Voter(4) }
	:: atomic { IN(acknowledged, 0) && COUNT(acknowledged) >= 4 -> committed = true }
#ifdef WITHOUT_THE_FOURTH_VOTER
	:: atomic { IN(heard, 0) && COUNT(heard) >= 3 -> returned = true }
#else
	:: atomic { IN(heard, 0) && COUNT(heard) >= 4 -> returned = true }
#endif
	:: atomic { elected -> fenced = true }
	/* The mount asks again. The receipt is in the entry. */
#ifdef WITHOUT_THE_RECEIPT
	:: atomic { elected && !fenced && !returned -> effects++; successorHolds = true; returned = true }
#else
	:: atomic { elected && !fenced && !returned -> effects = 1; successorHolds = true; returned = true }
#endif
	/* Another mount reads the key at the old leader, which lays only committed entries over its state. */
#ifdef WITHOUT_READS_THAT_WAIT
	:: atomic { !elected && returned -> assert(committed) }
#else
	:: atomic { !elected && returned && committed -> skip }
#endif
	:: atomic { elected -> assert((!returned || successorHolds) && effects <= 1) }
	od
}
