package arena

import (
	"slices"

	"github.com/paddockfs/paddock/internal/fs/schema"
)

// A copy's stored state says what it needs, and nextStep turns the states of an arena's copies into one thing to do:
//
//	        move           fill            prove
//	(none) ──────► Filling ─────► Unproved ◄─────► Whole ◄──── catch up ──── Behind, Suspect ◄──── a restart
//
//	the copy that it replaces ──► Missed ──► (none), after an offer, a proof without it, or the operator's order

// A stage is a kind of step. An arena takes them in this order, which puts those that restore copies before those that read much.
type stage int

const (
	moving    stage = iota // a copy is elsewhere than it should be, or is lacking
	comparing              // a server has restarted on its own disk
	offering               // a server that is up has a copy that is no longer listed
	rereading              // a server has restarted on a disk that is in doubt
	proving                // a copy is Unproved, or was filled without a server that is still away
	healed                 // there is nothing that can be done now
)

// An action is what a step does.
type action int

const (
	beginMove   action = iota // list a new copy in the place of the first of the servers that has somewhere to go (move.go)
	finishMove                // fill the server's new copy, and unlist the one that it replaces (move.go)
	catchUp                   // merge the servers' copies from the others, and prove them (catchup.go)
	takeOffer                 // give the listed copies what only the missed server has, and drop its own (missed.go)
	awaitReturn               // nothing, since the missed server is down and not yet lost
	awaitDisks                // keep the lost server in mind until another copy is on a disk that is sure to stay (standin.go)
	doWithout                 // prove that the listed copies do not need the lost server (missed.go)
	giveUp                    // forget the missed server, as the operator has ordered
	prove                     // read the listed copies (proof.go)
)

// A step is the next thing to do for an arena.
type step struct {
	stage   stage
	action  action
	servers []string
}

// noServer is among the servers of beginMove if the arena is to have one more copy.
const noServer = ""

// A roll gives what is known of a block server. For a name that is no server's, that is a stranger.
type roll func(name string) member

// nextStep returns the arena's first step that belongs to the given stage or a later one. It reads nothing but its arguments.
func nextStep(record *schema.Arena, servers roll, copies int, from stage) step {
	those := func(test func(member) bool, states ...schema.CopyState) []string {
		return slices.DeleteFunc(record.In(states...), func(name string) bool { return !test(servers(name)) })
	}
	isUp := func(m member) bool { return m.up }
	filling := record.In(schema.Filling)
	if from == moving {
		if len(filling) > 0 {
			return step{moving, finishMove, filling[:1]}
		}
		if leavers := leavers(record, servers, copies); len(leavers) > 0 {
			return step{moving, beginMove, leavers}
		}
	}
	restarted, restartStage := those(isUp, schema.Behind, schema.Suspect), comparing
	if len(record.In(schema.Suspect, schema.Unproved)) > 0 {
		restartStage = rereading
	}
	if len(restarted) > 0 && restartStage == comparing && from <= comparing {
		return step{comparing, catchUp, restarted}
	}
	back := those(func(m member) bool { return m.up && !m.abandoned() }, schema.Missed)
	if len(back) > 0 && len(filling) == 0 && from <= offering {
		return step{offering, takeOffer, back[:1]}
	}
	if len(restarted) > 0 && restartStage == rereading && from <= rereading {
		return step{rereading, catchUp, restarted}
	}
	if len(back)+len(filling) > 0 || from > proving {
		return step{stage: healed}
	}
	if abandoned := those(member.abandoned, schema.Missed); len(abandoned) > 0 {
		return step{proving, giveUp, abandoned[:1]}
	}
	if missed := record.In(schema.Missed); len(missed) > 0 {
		return step{proving, actionWithout(servers(missed[0]), record, servers), missed[:1]}
	}
	if unproved := those(func(m member) bool { return m.up || !m.abandoned() }, schema.Unproved); len(unproved) > 0 {
		return step{proving, prove, unproved}
	}
	return step{stage: healed}
}

// actionWithout returns what to do about a missed server that is down.
func actionWithout(away member, record *schema.Arena, servers roll) action {
	hasSureCopy := slices.ContainsFunc(record.Listed(), func(name string) bool { return !servers(name).standsIn() })
	switch {
	case !away.lost():
		return awaitReturn
	case !away.record.StandIn && !hasSureCopy:
		return awaitDisks
	}
	return doWithout
}

// leavers returns the servers that the arena's copies should move from, the most urgent first.
// A stranger is replaced like a lost server, but only if there is a copy to fill another from.
func leavers(record *schema.Arena, servers roll, copies int) []string {
	listed := record.Listed()
	hasSource := slices.ContainsFunc(listed, func(name string) bool { return servers(name).whole() })
	leavers := slices.DeleteFunc(slices.Clone(listed), func(name string) bool {
		return !servers(name).departing() || servers(name).stranger && !hasSource
	})
	if crowded := crowdedCopy(listed, copies, servers.domainOf); crowded != "" {
		leavers = append(leavers, crowded)
	}
	if isShort(record, copies) {
		leavers = append(leavers, noServer)
	}
	return leavers
}

// isSurplus reports whether the arena has enough copies without the leaving one, as after their number has been lowered.
// Only listed copies are read, so one that is up stays until the rest are whole.
func isSurplus(record *schema.Arena, leaving string, servers roll, copies int) bool {
	var domains []string
	for _, name := range without(record.Listed(), leaving) {
		if m := servers(name); m.available() && (!servers(leaving).up || m.judged() && record.CopyOn(name).State == schema.Whole) {
			domains = append(domains, m.record.Domain)
		}
	}
	return leaving != noServer && len(distinct(domains)) >= copies
}

func (servers roll) domainOf(name string) string { return servers(name).record.Domain }

// isShort reports whether the arena lists fewer servers than it should have copies.
func isShort(record *schema.Arena, copies int) bool { return len(distinct(record.Listed())) < copies }

// isUnhealed reports whether the arena belongs in schema.Unhealed. One that only lists a departing server is found by that server's index.
func isUnhealed(record *schema.Arena, servers roll, copies int) bool {
	listed := record.Listed()
	return !record.IsWhole() || isShort(record, copies) || crowdedCopy(listed, copies, servers.domainOf) != "" ||
		slices.ContainsFunc(listed, func(name string) bool { return servers(name).stranger })
}

// distinct returns the names in the same order, each once. Only a damaged record repeats one.
func distinct(names []string) (once []string) {
	for _, name := range names {
		if !slices.Contains(once, name) {
			once = append(once, name)
		}
	}
	return once
}
