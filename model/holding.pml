/*
 * One key of a directory that is granted to its only writer (meta/grant/holding.go, client/cache/holding.go).
 *
 * Two threads of the holder change the key, and so does another mount. Their replies can pass each other, and any can be lost.
 * The holder may ask for the directory again whenever it has none. A lapse of its watch is a recall that it has heeded.
 *
 * The invariant: whatever the holder answers from a holding is the key's present value.
 *
 * Each WITHOUT_ macro takes out one safeguard, and must make the check fail.
 */

#define HOLDS 2

/* The server. */
byte value, changing, news;
byte granted; /* the number of the latest holding */
bool out;     /* the mount may be using it */

/* The mount. */
byte held; /* the number of its holding, or 0 */
byte known, knownAsOf, busy;
bool overtaken; /* a recall has come while its request for a holding was under way */

/* A change that does not pass waits at the gate until the holding has been given back. */
inline Recall()
{
#ifndef WITHOUT_RECALL
	!out
#else
	skip
#endif
}

/* The mount heeds a recall, or gives the holding back, at any time. */
active proctype Watch()
{
end:	do
	:: atomic { out -> held = 0; overtaken = true; out = false }
	od
}

active proctype Asker()
{
	byte number, read, asOf;
end:	do
	:: atomic {
#ifndef WITHOUT_WAITING_FOR_CHANGES
		changing == 0 &&
#endif
		!out && granted < HOLDS -> overtaken = false; out = true; granted++; number = granted
	}
		atomic { read = value; news++; asOf = news }
		atomic {
			if
#ifndef WITHOUT_OVERTAKING
			:: overtaken
#endif
			:: else -> held = number; known = read; knownAsOf = asOf; busy = 0
			fi;
			number = 0; read = 0; asOf = 0
		}
	od
}

active [2] proctype Writer()
{
	byte named, read, asOf;
	bool passes;
	atomic { named = held; busy = (held -> busy + 1 : busy) }
	atomic { changing++; passes = named && named == granted }
	if :: passes :: else -> Recall() fi;
	atomic { value++; changing-- }
	atomic { news++; asOf = news }
	read = value;
	atomic {
		if
		:: !named || named != held
		:: else ->
			busy--;
			if
			:: passes ->
#ifndef WITHOUT_NUMBERED_NEWS
				if :: asOf > knownAsOf -> known = read; knownAsOf = asOf :: else fi
#else
				known = read
#endif
			:: true -> /* the reply is lost, or has no news */
#ifndef WITHOUT_SPOILING
				held = 0
#else
				skip
#endif
			fi
		fi
	}
}

active proctype Other()
{
	changing++;
	Recall();
	atomic { value++; changing-- }
}

active proctype Reader()
{
end:	atomic {
#ifndef WITHOUT_BUSY
		busy == 0 &&
#endif
		held -> assert(known == value)
	}
}
