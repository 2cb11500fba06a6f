package sabotage

import "testing"

// The races of a leader's reads last microseconds, so each safeguard has a test of the store's that forces its race.
func TestTheStoresTestsMissEachSafeguardOfARead(t *testing.T) {
	const stalled, forgotten, prepared = "TestNoReadMissesACommitThatIsStalled", "TestALoadThatAForgottenWriteOvertook", "TestAGlanceThatMissedAPreparedPart"
	for name, safeguard := range map[string]struct {
		patch patch
		test  string
	}{
		"the mark of an admission":      {patch{"store/admission.go", "l.entering.store(max(l.term.Committed()+1, l.window.latest))", ""}, stalled},
		"the notice of a deadline":      {patch{"store/admission.go", "l.expect(a.deadline); ", ""}, stalled},
		"the order of two loads":        {patch{"store/reads.go", "at := committed()\n\tfrom := entering()", "from := entering(); at := committed()"}, "TestNoEntryIsSettled"},
		"the second look":               {patch{"store/reads.go", "if !found {", "if found = false; !found {"}, "TestALoadThatAWriteOvertook"},
		"the floor of a cached value":   {patch{"store/values.go", " && at >= s.floor", ""}, forgotten},
		"the floor of a load":           {patch{"store/reads.go", "lackedAt < s.floor", "false"}, forgotten},
		"the floor of a glance":         {patch{"store/reads.go", "if asOf >= l.window.floor.load() {", "if true {"}, forgotten},
		"the floor of a mirror":         {patch{"store/mirror.go", "m.span.At < now || ", ""}, "TestAMirrorThatFallsBehind"},
		"the earlier versions":          {patch{"store/versions.go", "uint32(before), ", "uint32(before) & 0, "}, "TestAReadFindsTheLastCommitted"},
		"the compare of a glance":       {patch{"store/reads.go", "r.At < last || ", ""}, "TestAGlanceIsOfItsLastRead"},
		"the count of prepared changes": {patch{"store/preparations.go", "p.through.store(unfinished)", ""}, prepared},
		"the stems of writes":           {patch{"store/admission.go", "l.noteSparse(l.resolved)", ""}, "TestASparseTable"},
		"the stems of the state":        {patch{"store/sparse.go", " && l.scanSparse(f)", ""}, "TestASparseTable"},
		"the stems of earlier writes":   {patch{"store/sparse.go", "l.term.Await(l.ctx, unnoted)", "_ = unnoted"}, "TestANewFilter"},
		"the stems of later writes":     {patch{"store/sparse.go", "l.sparse.next = f", ""}, "TestANewFilter"},
		"the filter of a read":          {patch{"store/sparse.go", " && s.current.Load() == f", ""}, "TestAFilterThatIsReplaced"},
		"the entry of a finished part":  {patch{"store/participant.go", "-1, entry.Seq)", "-1, 0)"}, prepared},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			expectFailure(t, "wrong read: ", buildWith(t, "store", safeguard.patch), "-test.run=^"+safeguard.test)
		})
	}
}

// The first two give a mount's reads what those races would, but always once the load has begun. They spare the changes, so that the cluster can go on.
func TestSimulationNoticesStaleReads(t *testing.T) {
	for name, sabotage := range map[string]struct {
		complaint string
		patch     patch
	}{
		"a key that misses the last entry": {"linearizable: ", patch{"store/reads.go", "value, found := l.window.use(k, hash, at)\n\ts.mu.Unlock()",
			"seen := at; if kv.Glances(ctx) && at > 100 { seen-- }; value, found := l.window.use(k, hash, seen); s.mu.Unlock()"}},
		"a scan that misses the window": {"linearizable: ", patch{"store/reads.go", "reply.Read.At = l.term.Applied()",
			"if reply.Read.At = l.term.Applied(); kv.Glances(ctx) && reply.Read.At > 100 { reply.Read.At = l.term.Committed() }"}},
		"a read that misses a prepared part": {"names no inode", patch{"store/preparations.go", "ps.all.through.load() <= seq", "true"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			expectInSchedules(t, sabotage.complaint, buildWith(t, "lab/sim", sabotage.patch))
		})
	}
}
