/*
 * Two mounts that map one file, and a third that only writes to it.
 *
 * Any copy of a call may arrive late, or again, and any reply may be lost. At any moment there may be an
 * election, an epoch may be fenced, and a shared delegation may be revoked: no clock is trusted, and the mount
 * hears of none of it. A mount may return its delegation at any moment, which covers every recall and lapse.
 * The queue only refuses more calls than are refused here, so it is left out.
 *
 * A page that is written back must not undo another mount's write. A page that
 * is read must be current, unless its mount has been fenced or its delegation revoked.
 *
 * Each WITHOUT_ macro takes out one safeguard, and must make the check fail.
 */

#define MOUNTS 2
#define CALLS  3

mtype = { none, shared, exclusive, upgrade, release, publish, publishAndRelease };

/* The store. */
mtype granted[MOUNTS] = none;
bool fenced[MOUNTS];
byte receipt[MOUNTS];
bool succeeded[MOUNTS]; /* what the receipt says */

/* The network has every call that was ever sent. */
mtype sent[MOUNTS * CALLS];
byte calls[MOUNTS];

/* The mounts. */
bool paged[MOUNTS];

/* Only for the assertions. */
bool stale[MOUNTS]; /* another mount has written since the page was loaded */
bool revoked[MOUNTS];

#define Holds(m, mode) (granted[m] == mode && !fenced[m])
#define HoldsAny(m)    (granted[m] != none && !fenced[m])

#ifdef WITHOUT_FENCE_CHECK
#define Refuses(m) false
#else
#define Refuses(m) fenced[m]
#endif

#ifdef WITHOUT_UPGRADE_CHECK
#define MayUpgrade(m) true
#else
#define MayUpgrade(m) (granted[m] == shared)
#endif

#ifdef WITHOUT_RECEIPTS
#define IsNew(m, n) true
#else
#define IsNew(m, n) (n >= receipt[m])
#endif

/* One transaction, for the nth call of mount m. */
inline Decide(m, n)
{
	call = sent[m * CALLS + n];
	done = true;
	if
	:: !Refuses(m) && call == shared && !Holds(1 - m, exclusive) -> granted[m] = shared
	:: !Refuses(m) && (call == exclusive || call == upgrade && MayUpgrade(m)) && !HoldsAny(1 - m) -> granted[m] = exclusive
	:: !Refuses(m) && call == release -> granted[m] = none
	:: !Refuses(m) && (call == publish || call == publishAndRelease) && !HoldsAny(1 - m) ->
		assert(!stale[m]);
		stale[1 - m] = paged[1 - m];
		granted[m] = (call == publish -> granted[m] : none)
	:: else -> done = false
	fi;
	if
	:: n >= receipt[m] -> receipt[m] = n + 1; succeeded[m] = done
	:: else
	fi;
	call = 0; done = false
}

active [MOUNTS * CALLS] proctype Delivery()
{
	byte from = _pid / CALLS, number = _pid % CALLS;
	mtype call;
	bool done;
end:	do
	:: d_step { number < calls[from] && IsNew(from, number); Decide(from, number) }
	od
}

active [MOUNTS] proctype Leader()
{
	byte m = _pid % MOUNTS;
end:	do
	:: d_step { !fenced[m]; fenced[m] = true }
	:: d_step { granted[m] == shared; granted[m] = none; revoked[m] = true }
#ifdef WITHOUT_SPARING_EXCLUSIVE
	:: d_step { granted[m] == exclusive; granted[m] = none; revoked[m] = true }
#endif
#ifdef WITHOUT_STORED_HOLDERS
	:: d_step { granted[m] != none; granted[m] = none } /* an election */
#endif
	od
}

/* It has no pages, so it asks for no delegation. */
active proctype Writer()
{
end:	do
	:: d_step {
#ifndef WITHOUT_WRITE_CHECK
		!HoldsAny(0) && !HoldsAny(1);
#endif
		stale[0] = paged[0]; stale[1] = paged[1]
	}
	od
}

inline Call(what)
{
	d_step { sent[m * CALLS + calls[m]] = what; calls[m]++ }
	receipt[m] == calls[m]
}

inline DropPage() { paged[m] = false; stale[m] = false; dirty = false }

active [MOUNTS] proctype Mount()
{
	byte m = _pid % MOUNTS;
	mtype held = none;
	bool dirty;
end:	do
	:: d_step { held != none; paged[m] = true; assert(!stale[m] || fenced[m] || revoked[m]) }
	:: d_step { held == exclusive && paged[m]; dirty = true }
	:: calls[m] < CALLS && held == none && !dirty ->
		revoked[m] = false;
		if
		:: Call(shared); held = (succeeded[m] -> shared : none)
		:: Call(exclusive); held = (succeeded[m] -> exclusive : none)
		fi
	:: calls[m] < CALLS && held == shared -> Call(upgrade); held = (succeeded[m] -> exclusive : shared)
	:: calls[m] < CALLS && dirty -> Call(publish); dirty = !succeeded[m]
	:: calls[m] < CALLS && dirty -> held = none; Call(publishAndRelease); d_step { DropPage() }
	:: calls[m] < CALLS && held != none && !dirty -> d_step { held = none; DropPage() }; Call(release)
#ifdef WITHOUT_DRAIN
	:: calls[m] < CALLS && held != none -> held = none; Call(release)
#endif
	od
}
