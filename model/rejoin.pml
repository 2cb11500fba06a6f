/*
 * A fenced mount, and its way back.
 *
 * The mount starts with the first epoch of its name. Any epoch may be fenced at any
 * moment, and the mount hears of that late or never. A task's call may begin at any moment,
 * reach the mount much later, and reach the store later still. The reply to a join may be lost,
 * and a rejoin may be given up once it has its epoch.
 * An epoch may be fenced again while the order to rejoin is on its way. The two are taken to be dated exactly.
 * A second mount may start under the same name.
 * The drain stands for internal/mount/proc/census.go, which refuses each call that it cannot prove to be new.
 *
 * Each WITHOUT_ macro takes out one safeguard, and must make the check fail.
 */

#define EPOCHS 5
#define FENCES 2
#define TASKS  2

mtype = { live, fencing, fenced };
mtype = { ours, successor };

/* The store. */
byte latest = 1;
mtype state[EPOCHS + 1] = live;
mtype nonce[EPOCHS + 1] = ours;
bool refuses[EPOCHS + 1];
byte number; /* of the name's last fence by an administrator */

/* The mount. */
byte life = 1;
bool held = false;
byte quoted;
bool allowed = false; /* somebody has run "paddock rejoin" */
bool overruled = false; /* there has been a fence since */
bool underWay[TASKS];
bool awaited[TASKS];

/* Only for the assertions: the newest epoch whose fence was recorded when a rejoin was last allowed. */
byte forgiven = 0;

inline Revoke(e) { state[e] = (state[e] == live -> fencing : state[e]) }

inline Step(e)
{
	atomic {
		state[e] == fencing;
		state[e] = (refuses[e] -> fenced : fencing);
		refuses[e] = true
	}
}

/* The leader finishes the fences that have begun, and begins others as it likes. */
active proctype Keeper()
{
end:	do
	:: atomic { state[latest] == live && latest < 4 -> Revoke(latest) }
	:: Step(latest)
	:: Step(life)
	od
}

active [TASKS] proctype Task()
{
	byte me = _pid - 1, before, under;
	atomic {
		underWay[me] = true;
		before = (state[latest] == fenced -> 0 : latest) /* it began before this epoch's fence */
	}
	if
	:: atomic { !held -> under = life }
	:: held
	fi;
	atomic { underWay[me] = false; awaited[me] = false } /* the caller may give up, while the change is on its way */
	atomic {
		if
		:: under != 0 && !refuses[under] ->
			assert(before == 0 || state[before] != fenced); /* no call crosses a fence */
			assert(under == latest) /* a mount that was replaced changes nothing */
		:: else
		fi
	}
}

inline Drain()
{
#ifndef WITHOUT_DRAIN
	atomic { awaited[0] = underWay[0]; awaited[1] = underWay[1] }
	!awaited[0] && !awaited[1];
#endif
	skip
}

inline Grant(who)
{
	latest++;
	nonce[latest] = who
}

active proctype Mount()
{
	byte granted;
end_live:
	state[life] != live -> held = true;
end_held:
#ifndef WITHOUT_HOLD
	allowed;
#endif
	atomic {
		state[life] == fenced -> quoted = number; /* Leave */
#ifndef WITHOUT_DATING_THE_ORDER
		if
		:: overruled -> allowed = false; goto end_held
		:: else
		fi
#endif
	}
	Drain();
join:
	atomic {
		if
#ifndef WITHOUT_SAME_EPOCH_AGAIN
		:: nonce[latest] == ours && latest > life -> granted = latest
#else
		:: nonce[latest] == ours && latest > life && state[latest] == live -> granted = latest
#endif
#ifndef WITHOUT_GIVING_WAY
		:: nonce[latest] != ours -> goto end_replaced
#endif
		:: else ->
			assert(nonce[latest] == ours); /* it fences no successor */
			if
			:: state[latest] == fenced && latest < EPOCHS - 1 ->
#ifndef WITHOUT_FENCE_NUMBERS
				if
				:: quoted < number -> allowed = false; goto end_held
				:: else
				fi;
#endif
				assert(latest <= forgiven && !overruled); /* it stays out until it is let in */
				Grant(ours);
				granted = latest
			:: else -> goto join
			fi
		fi
	}
	if
	:: goto join /* the reply is lost */
	:: atomic { allowed = false; life = granted; granted = 0 } /* it is given up */
		Revoke(life); /* at the mount's word that it is held */
		goto end_held
	:: skip
	fi;
	atomic { allowed = false; life = granted; held = false; granted = 0 }
	goto end_live;
end_replaced:
	false
}

/* A rejoin is tied to the epoch that the mount has when it is asked. */
active proctype Scheduler()
{
end:	do
	:: atomic { held && !allowed -> allowed = true; overruled = false; forgiven = life }
	:: atomic { allowed && number < FENCES -> overruled = true; number++ }
	od
}

active proctype Successor()
{
end:	do
	:: atomic { state[latest] == live -> Revoke(latest) }
#ifndef WITHOUT_WAITING_FOR_THE_FENCE
	:: atomic { state[latest] == fenced -> Grant(successor); break }
#else
	:: atomic { state[latest] != live -> Grant(successor); break }
#endif
	od
}
