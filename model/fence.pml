/*
 * Leases, fences and the reuse of an arena.
 *
 * Two epochs use one arena in turn. It has a copy on each of two block servers,
 * and there are two partitions. There is no clock: the first epoch's lease may end
 * at any moment, and its mount never finds out. Any message may be late or lost.
 * A block server may lose power. The leader may die at any step of the fence, or
 * carry on beside its successor. A store transaction is one atomic step.
 *
 * Each WITHOUT_ macro takes out one safeguard, and must make the check fail.
 */

#define NOBODY 0
#define FIRST  1
#define SECOND 2
#define SLOTS  2 /* room for one piece from each epoch */

mtype = { live, fencing, fenced };

/* The store. An epoch's token is its number. */
mtype state[3] = live;
typedef Partition { bool refuses[3] };
Partition partition[2];
byte owner = NOBODY;
byte sealed = 0;       /* where the next tenure starts */
bool retired = false;  /* the arena is never lent again */
byte published[SLOTS]; /* whose piece a file refers to */

typedef Server {
	byte open;      /* the token that it accepts; in memory only */
	byte closed;    /* it refuses to open this token or a lesser one */
	byte admitted;  /* writes that passed the check and are not yet synced */
	bool restarted; /* since the tenure began */
	byte boot;
	byte cached[SLOTS];
	byte synced[SLOTS]
};
Server server[2];

typedef Confirmations { bool from[2] };
Confirmations confirmed[3];

/* One append on its way to one server. */
proctype Append(byte epoch; byte s; byte slot)
{
	byte boot;
end_refused:
	atomic {
#ifndef WITHOUT_TOKEN_CHECK
		server[s].open == epoch;
#endif
		boot = server[s].boot;
		server[s].admitted++
	}
end_lost:
	atomic { server[s].boot == boot; server[s].cached[slot] = epoch }
#ifdef WITHOUT_SYNC_BEFORE_REPLY
	confirmed[epoch].from[s] = true;
#endif
end_lost_unsynced:
	atomic {
		server[s].boot == boot;
		server[s].synced[slot] = server[s].cached[slot];
		server[s].admitted--
	}
	confirmed[epoch].from[s] = true
}

/* The leader's word that a tenure has begun. It may arrive after the tenure's end. */
proctype Open(byte token; byte s; byte boot)
{
end:	atomic {
		server[s].boot == boot && server[s].closed < token;
		server[s].open = token
	}
}

proctype Mount(byte epoch)
{
	byte slot, p;
end_no_arena:
	atomic {
		owner == NOBODY && !retired && state[epoch] == live && (epoch == FIRST || state[FIRST] != live);
		owner = epoch;
		slot = sealed;
		server[0].restarted = false;
		server[1].restarted = false;
		run Open(epoch, 0, server[0].boot);
		run Open(epoch, 1, server[1].boot);
		run Append(epoch, 0, slot);
		run Append(epoch, 1, slot)
	}
end_unconfirmed:
	confirmed[epoch].from[0] && confirmed[epoch].from[1];
	atomic {
		if
		:: p = 0
		:: p = 1
		fi;
		if
#ifndef WITHOUT_EPOCH_CHECK
		:: partition[p].refuses[epoch]
#endif
		:: else ->
			assert(state[epoch] != fenced); /* a recorded fence is in force */
			assert(published[slot] == NOBODY); /* no space has two owners */
			published[slot] = epoch
		fi
	}
}

/* Close ends the tenure on one server, and learns how far it got. */
inline Close(s)
{
	atomic {
		server[s].closed = FIRST;
		server[s].open = (server[s].open == FIRST -> NOBODY : server[s].open)
	}
	atomic {
#ifndef WITHOUT_DRAIN
		server[s].admitted == 0;
#endif
		longest = (server[s].synced[0] != NOBODY -> 1 : longest);
		doubtful = doubtful || server[s].restarted
	}
}

/* A leader that is mortal may stop after any step. */
#define MAY_DIE if :: mortal -> goto died :: skip fi

proctype Leader(bool mortal)
{
	byte longest;
	bool doubtful;

	state[FIRST] = (state[FIRST] == live -> fencing : state[FIRST]); /* revoke */
	MAY_DIE;
	partition[0].refuses[FIRST] = true; /* install */
	MAY_DIE;
#ifndef WITHOUT_EVERY_PARTITION
	partition[1].refuses[FIRST] = true;
#endif
	MAY_DIE;
	state[FIRST] = fenced; /* record, without waiting for any block server */
	Close(0);
	MAY_DIE;
#ifndef WITHOUT_EVERY_COPY
	Close(1);
#endif
	MAY_DIE;
	atomic { /* hand on, if no other leader has */
		if
		:: owner == FIRST -> owner = NOBODY; sealed = longest; retired = doubtful
		:: else
		fi
	}
died:	skip
}

/* What lies below the seal and is not published is an orphan. */
proctype Sweep()
{
end:	atomic {
		sealed > 0 && published[0] == NOBODY;
		server[0].cached[0] = NOBODY; server[0].synced[0] = NOBODY;
		server[1].cached[0] = NOBODY; server[1].synced[0] = NOBODY
	}
}

proctype PowerLoss(byte s)
{
	d_step {
		server[s].boot++;
		server[s].restarted = true;
		server[s].open = NOBODY;
		server[s].closed = NOBODY;
		server[s].admitted = 0;
		server[s].cached[0] = server[s].synced[0];
		server[s].cached[1] = server[s].synced[1]
	}
}

#define INTACT(slot) (published[slot] == NOBODY || \
	server[0].cached[slot] == published[slot] && server[1].cached[slot] == published[slot])

/* Published bytes are on every copy, whatever happens afterwards. */
proctype Witness()
{
end:	atomic { !(INTACT(0) && INTACT(1)); assert(false) }
}

/* A leader has no end label, so the check also fails if a fence can get stuck. */
init
{
	atomic {
		run Witness();
		run Mount(FIRST);
		run Mount(SECOND);
		run Leader(true);
		run Leader(false);
		run Sweep();
		run PowerLoss(0);
		run PowerLoss(1)
	}
}
