/*
 * One name that is leased to the kernel, in a directory whose attributes may be lent.
 *
 * Walkers check the directory and then use the name. Each may be kept off its CPU for any time, also between
 * getting a reply and starting its timeout. Another node changes the name once it is recalled, or the mount's window has closed.
 * The mount may stop for any time at any step, and its watch may lapse and begin again.
 *
 * Time is not counted. Three facts about it are taken as given, and docs/caching.md says what they rest on:
 * a loan of attributes is over before the window closes; the mount knows when its window has closed; and it can tell
 * that a timeout is over only if it knows when that began.
 *
 * The invariant: a walk that begins after a change has committed never uses the name as it was before.
 *
 * Each WITHOUT_ macro takes out one safeguard, and must make the check fail.
 */

#define WALKERS 2
#define CHANGES 2

/* The servers. */
byte version;
bool holds;   /* the mount may be using the entry */
bool wanted;  /* a change waits */

/* The mount. */
bool cached, lapsed, runs, owed;
byte untaken;
byte leased; /* the version in the lease that runs */
bool unknown[WALKERS]; /* that it has taken its reply */

/* The kernel. */
bool lent;
bool fresh; /* the name has a timeout */
byte believed;
bool inHand[WALKERS]; /* a reply that has a timeout */

active proctype Server()
{
end:	do
	:: atomic { !wanted && version < CHANGES -> wanted = true }
	:: atomic { wanted && !holds -> version++; wanted = false }
	:: atomic { holds && !lent -> holds = false; lapsed = true } /* the window closes */
	od
}

active proctype Watch()
{
end:	do
	:: atomic { !wanted && !lapsed && !cached -> cached = true; holds = true }
	:: atomic { wanted && holds && cached -> cached = false }
		atomic { owed = runs }
#ifndef WITHOUT_NOTICE
		atomic { lent = (owed -> false : lent) }
#endif
		holds = false
	:: atomic {
		lapsed -> cached = false; lapsed = false;
#ifndef WITHOUT_BACKING
		owed = runs
#endif
	}
	od
}

active proctype Clock()
{
end:	do
	:: atomic { lent -> lent = false }
	:: atomic { fresh -> fresh = false }
	/* The mount sees that the term is over, or its visitor has the kernel check the name again. */
#ifndef WITHOUT_WAITING_FOR_CALLERS
	:: atomic { runs && untaken == 0 -> fresh = false; runs = false; owed = false }
#else
	:: atomic { runs -> fresh = false; runs = false; owed = false }
#endif
	od
}

#define OWED (owed || runs && lapsed)

inline Heard(w) { if :: unknown[w] -> unknown[w] = false; untaken-- :: else fi }

inline Lend()
{
#ifndef WITHOUT_WITHHOLDING
	if :: !OWED && !lapsed -> lent = true :: skip fi
#else
	if :: !lapsed -> lent = true :: skip fi
#endif
}

/* The mount sees in /proc that a caller has run. */
active proctype Reviewer()
{
end:	do
	:: atomic { unknown[0] && !inHand[0] -> Heard(0) }
	:: atomic { unknown[1] && !inHand[1] -> Heard(1) }
	:: atomic { !lent -> Lend() } /* in the reply to a stat, which waits for nothing */
	od
}

proctype Walker(byte w)
{
	byte began, answer;
end:	do
	:: began = version;
		if
		:: atomic { lent -> skip }
		:: atomic { !lent -> Heard(w) }
#ifndef WITHOUT_HOLDING_STEPS
endWait:		if
			:: atomic { !OWED -> Lend() }
			/* A server has said, since the walk began, that the name is as the lease has it. */
#ifndef WITHOUT_VERIFYING
			:: atomic { OWED && leased == version -> skip }
#else
			:: atomic { OWED -> skip }
#endif
			fi
#endif
		fi;
		if
		:: atomic { fresh -> assert(believed >= began); began = 0 }
		:: atomic {
			!fresh -> Heard(w); answer = version; began = 0;
			if
			:: cached && !lapsed && !owed -> runs = true; leased = version; untaken++; unknown[w] = true; inHand[w] = true
			:: skip
			fi
		}
			atomic { fresh = inHand[w]; believed = (inHand[w] -> answer : believed); inHand[w] = false; answer = 0 }
		fi
	od
}

init { atomic { run Walker(0); run Walker(1) } }
