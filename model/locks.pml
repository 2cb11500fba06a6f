/*
 * One file on one mount, with the kernel's locks. It follows internal/mount/vfs, whose table.go states their order.
 *
 * One program writes, truncates and changes the mode. A second faults on a map and stores to it, and a third renames
 * the file, which drops its pages. The kernel reads ahead in other files. The delegation may be recalled at any moment.
 * The kernel is from before Linux 6.6, where a write goes through the pages, or from after. The file has one page.
 * No wait gives up. The one timer, after which a recall does without the inode's lock, may run out at any moment.
 *
 * Every call and every recall must end. Two nodes that each write from a map of the other's file are left out.
 *
 * Each WITHOUT_ macro takes out one safeguard, and must make the check fail.
 */

#define CALLS 3
#define SLOTS 2

#define NONE      0
#define SHARED    1
#define EXCLUSIVE 2

/* These are chosen at the start. */
bool cachedWrites, openToWrite;

/* The kernel. */
bool inodeLocked, pageLocked, present, dirty, writeBacksHeld;
byte freeSlots = SLOTS;

/* The file's record. */
byte held, users;
bool recalled, closed, busy, locker, standsIn;
bool hasPages, unlanded, parked, through, invalidating;
bool loadedSince; /* the invalidation began */

/* The threads that take the inode's lock: for a recall, and for a rename's drop. */
#define RECALL 0
#define RENAME 1
bool asked[2], settled[2];

byte ended;

#define Take(lock)   atomic { !lock -> lock = true }
#define ForPages     (openToWrite -> EXCLUSIVE : SHARED)
#define Admits(mode) (held >= mode && !closed)
#define CopiedTo     (cachedWrites && openToWrite)
#define NeedsLock    (!standsIn && (unlanded || hasPages && (held == EXCLUSIVE || CopiedTo)))
#define MayGoOn      (settled[RECALL] || !NeedsLock || LooksStuck)

/* The lock's holder may be waiting, in the kernel, for the page of a load that waits for the recall. */
#ifdef WITHOUT_GOING_ON_UNLOCKED
#define LooksStuck false
#else
#define LooksStuck (asked[RECALL] && users == 0 && !locker && parked)
#endif

/* A chmod after a write would wait for a recall, and that for the chmod's lock. */
#ifdef WITHOUT_STANDING_IN
#define MayStandIn false
#else
#define MayStandIn (held != EXCLUSIVE)
#endif

/* A rename's drop would keep busy while the kernel waits for a write or a truncation, which wants that. */
#ifdef WITHOUT_YIELDING
#define MustYield false
#else
#define MustYield (locker && !standsIn)
#endif

/* Two nodes that read ahead in each other's maps would have no slot left for their write-backs. */
#ifdef WITHOUT_A_SPARE_SLOT
#define SPARE 0
#else
#define SPARE 1
#endif

/* A write that has a page locked must not wait for that page's drop. */
#ifdef WITHOUT_DOING_WITHOUT
#define HoldsUpDrop false
#else
#define HoldsUpDrop (held != EXCLUSIVE && CopiedTo && hasPages)
#endif

/* Nor must a load. */
#ifdef WITHOUT_LETTING_LOADS_THROUGH
#define AwaitsLoad false
#else
#define AwaitsLoad (parked && !through)
#endif

inline enter(mode, locked, givesUp) {
	do
	:: atomic { Admits(mode) -> users++; entered = true; break }
	:: atomic { held == NONE && !recalled -> held = mode }
	:: atomic { held != NONE && held < mode && !recalled -> recalled = true }
	:: atomic { locked && MayStandIn && recalled && !Admits(mode) -> standsIn = true }; !standsIn
	:: givesUp -> break
	od
}

inline leave() { atomic { users = users - entered; entered = false } }

inline notePage() { hasPages = true; loadedSince = true }

/* It needs busy. */
inline drop(yields) {
	do
	:: !hasPages -> break
	:: atomic { hasPages && !invalidating -> invalidating = true; loadedSince = false }
	:: atomic { invalidating && AwaitsLoad -> through = true; notePage() }
	:: atomic { yields -> yielded = true; break }
	od
}

inline dropOrYield() {
	atomic { !busy -> busy = true; yielded = false };
	drop(MustYield);
	busy = false
}

proctype Invalidator() {
end:	do
	:: invalidating ->
		Take(pageLocked);
		atomic { !dirty || !writeBacksHeld && freeSlots > 0 -> dirty = false; present = false; pageLocked = false };
		atomic { invalidating = false; hasPages = loadedSince }
	od
}

proctype Visitor(bit purpose) {
end:	do
	:: atomic { asked[purpose] && !inodeLocked -> inodeLocked = true; settled[purpose] = true; unlanded = false };
		atomic { !settled[purpose] -> inodeLocked = false }
	od
}

proctype Recall() {
	bool yielded;
end:	do
	:: recalled ->
		do
		::
#ifdef WITHOUT_SERVING_UNTIL_LOCKED
			closed = true;
#endif
			atomic { asked[RECALL] = asked[RECALL] || NeedsLock; MayGoOn -> closed = true };
			if
			:: !MayGoOn
			:: atomic { MayGoOn && users == 0 && !hasPages -> break }
			:: MayGoOn && users == 0 && hasPages ->
				dropOrYield();
				if
				:: !yielded -> break
				:: yielded -> closed = false; !MustYield
				fi
			fi;
			closed = false
		od;
		atomic { held = NONE; recalled = false; closed = false; standsIn = false; asked[RECALL] = false; settled[RECALL] = false }
	od
}

mtype = { write, truncate, chmod };

proctype Changer() {
	byte calls;
	mtype call;
	bool entered, yielded, keepsPage;
	do
	:: calls == CALLS -> break
	:: calls < CALLS ->
		Take(inodeLocked);
		if
		:: openToWrite && !cachedWrites -> call = write
		:: CopiedTo ->
			call = write;
			/* It keeps a page locked that it has found empty, and filled in part. */
			atomic { !pageLocked -> if :: !present -> pageLocked = true; keepsPage = true :: present = true fi }
		:: call = truncate; writeBacksHeld = true
		:: call = chmod
		fi;

		atomic {
			locker = true;
			unlanded = false;
			if
			:: call == write && !Admits(EXCLUSIVE) /* a later part of its call, which must not wait */
			:: call != chmod && HoldsUpDrop
			:: call != chmod && !HoldsUpDrop -> enter(EXCLUSIVE, true, false)
			:: call == chmod -> enter(ForPages, true, false)
			fi
		};
		Take(busy);
		if
		:: call == write && cachedWrites -> atomic { notePage(); recalled = recalled || held == NONE }
		:: call == write && !cachedWrites || call == chmod && held == EXCLUSIVE -> drop(false)
		:: else
		fi;
		atomic { busy = false; locker = false; unlanded = call != write || held == EXCLUSIVE; leave() };

		atomic { pageLocked = pageLocked && !keepsPage; keepsPage = false; writeBacksHeld = false; inodeLocked = false; calls++ }
	od;
	ended++
}

proctype Mapper() {
	bool entered;
	if
	:: atomic { !present && !pageLocked -> pageLocked = true };
		parked = true;
		enter(ForPages, false, through);
		atomic { entered && !busy || through -> parked = false; through = false; notePage() };
		atomic { leave(); present = true; pageLocked = false }
	:: present
	fi;
	dirty = present && openToWrite;
	ended++
}

proctype Renamer() {
	bool yielded;
	do
	:: dropOrYield();
		if
		:: !yielded -> break
		:: yielded -> asked[RENAME] = true; settled[RENAME]
		fi
	od;
	atomic { asked[RENAME] = false; settled[RENAME] = false; ended++ }
}

/* Another node wants the file. Until it has that, it keeps the files that the kernel is reading ahead in. */
proctype Rival() {
	do
	:: atomic { freeSlots > SPARE -> freeSlots-- }
	:: atomic { recalled = recalled || held != NONE; break }
	od;
	atomic { !recalled -> freeSlots = SLOTS; ended++ }
}

init {
	atomic {
		if :: cachedWrites = true :: skip fi;
		if :: openToWrite = true :: skip fi;
		run Invalidator(); run Visitor(RECALL); run Visitor(RENAME); run Recall();
		run Changer(); run Mapper(); run Renamer(); run Rival()
	};
	timeout -> assert(ended == 4 && !recalled)
}
