/*
 * One metadata server's log, and the note that is synced beside it.
 *
 * Writes are numbered by their marks. The log and the copy of a write become durable in either order. Something else
 * that the next write rests on, such as a snapshot, may be stored between two writes. The power may fail at any moment, and the
 * disk, though not the note, may then be put back to any earlier moment. No witness helps: they have all gone back too.
 *
 * A start must never believe a disk that lacks what was acknowledged, and never doubt one that has only lost power.
 *
 * Each WITHOUT_ macro takes out one safeguard, and must make the check fail.
 */

#define WRITES 4

/* The disk, and an earlier copy of it. */
byte mark, snapshots;
byte oldMark, oldSnapshots;

/* The note: its own mark, and that of the copied write. */
byte noted, copied;

/* The server's memory. */
byte writing;
bool beside, changed;

/* Only for the assertions. */
byte ackedMark, ackedSnapshots;

inline Start(wentBack)
{
#ifndef WITHOUT_REPLAY
	mark = (copied == mark + 1 -> copied : mark);
#endif
#ifdef WITHOUT_ONE_WRITE_ONLY
	believed = noted <= mark;
#else
	believed = noted <= mark && copied <= mark;
#endif
	assert(believed || wentBack);
	assert(!believed || mark >= ackedMark && snapshots >= ackedSnapshots)
}

active proctype Server()
{
	bool believed;
	do
	:: atomic { writing == 0 && mark < WRITES ->
#ifdef WITHOUT_NOTICING_CHANGES
		changed = false;
#endif
		writing = mark + 1;
		if
		:: beside = !changed
		:: beside = false /* the write is long, or its copy fails */
		fi;
		changed = false }
	:: atomic { writing == 0 && snapshots < 2 -> snapshots++; changed = true }
	:: atomic { writing > mark -> mark = writing }
	:: atomic { writing != 0 && beside -> copied = writing }
#ifdef WITHOUT_MARK_AFTER_LOG
	:: atomic { writing != 0 -> noted = writing }
#endif
	:: noted = mark
#ifdef WITHOUT_WAITING_FOR_NOTE
	:: atomic { writing != 0 && mark == writing ->
#else
	:: atomic { writing != 0 && mark == writing && (copied == writing || noted == writing) ->
#endif
		ackedMark = writing; ackedSnapshots = snapshots; writing = 0 }
	:: atomic { oldMark = mark; oldSnapshots = snapshots }
	:: atomic { Start(false) }; break
	:: atomic { mark = oldMark; snapshots = oldSnapshots; Start(true) }; break
	od
}
