/*
 * A design that is not built: a small file's data and its publication leave the mount together. See data-with-publication.md.
 *
 * The leader logs the publication as staged. The mount's close returns once that and both block servers have answered.
 * Whoever meets a staged publication settles it, by asking the block servers. Two leaders may do that at once, as after an election.
 * Any message may be late, the publication may be sent again, the mount may be fenced, and one block server may restart on an old disk.
 *
 * Each WITHOUT_ macro takes out one safeguard, and must make the check fail.
 */

mtype = { none, staged, published, dropped };

/* The store. */
mtype record = none;
bool revoked, recorded;

/* The block servers. A restart refuses the token, as a bar does. */
bool holds[2], barred[2], restarted[2];

/* The mount. */
bool written[2], isStaged, closed;
byte sent;

/* Only for the assertions. */
bool seen, wasVisibleAtFence;

active proctype Mount()
{
end:	do
	:: atomic { !barred[0] && !written[0] -> holds[0] = true; written[0] = true }
	:: atomic { !barred[1] && !written[1] -> holds[1] = true; written[1] = true }
	:: atomic { sent < 2 && !revoked -> sent++;
#ifdef WITHOUT_RECEIPT
		record = staged;
#else
		record = (record == none -> staged : record);
#endif
		if
		:: isStaged = record == staged || record == published
		:: skip /* the reply is lost */
		fi }
	:: atomic { written[0] && written[1] && isStaged && !closed -> closed = true; assert(record != dropped) }
	:: atomic { closed && record == staged && !revoked -> record = published } /* with its next call */
	od
}

active proctype OldDisk()
{
	atomic {
		if
		:: restarted[0] = true; barred[0] = true; holds[0] = false
		:: restarted[1] = true; barred[1] = true; holds[1] = false
		fi
	}
}

/* A leader may stop at any step, and another take over. */
active [2] proctype Settler()
{
	bool has, isSure;
	byte i, asked;
	mtype verdict;
end:	record == staged;
	do
	:: atomic { verdict == 0 ->
		if
		:: !(asked & 1) -> i = 0
		:: !(asked & 2) -> i = 1
		fi;
		asked = asked | (1 << i);
		has = holds[i];
#ifndef WITHOUT_BAR
		barred[i] = barred[i] || !has;
#endif
#ifdef WITHOUT_SAME_RUN
		isSure = true;
#else
		isSure = !restarted[i] || asked == 3;
#endif
		if
		:: has -> verdict = published /* the other copy is marked as having missed it */
		:: !has && isSure -> verdict = dropped
		:: else
		fi }
	:: atomic { verdict != 0 ->
#ifdef WITHOUT_COMPARE
		record = verdict;
#else
		record = (record == staged -> verdict : record);
#endif
		assert(!closed || record != dropped) };
		break
	od
}

/* A block server that cannot be reached does not hold up a fence, so none is barred here. */
active proctype Fence()
{
	revoked = true;
end:	atomic {
#ifndef WITHOUT_SETTLING_BEFORE_FENCE
		record != staged;
#endif
		recorded = true;
		wasVisibleAtFence = record == published }
}

active proctype Reader()
{
end:	do
#ifdef WITHOUT_READERS_WAITING
	:: atomic { record != none ->
#else
	:: atomic { record != staged ->
#endif
		assert(record == published || !closed && !seen);
		assert(!recorded || wasVisibleAtFence == (record == published));
		seen = record == published }
	od
}
