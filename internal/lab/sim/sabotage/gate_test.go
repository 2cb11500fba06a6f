package sabotage

import "testing"

// A change that recalls nothing passes the gate without a lock. Each safeguard of that has a test in package grant.
func TestTheGrantorsTestsMissEachSafeguardOfTheGate(t *testing.T) {
	const passage = "meta/grant/passage.go"
	for name, safeguard := range map[string]patch{
		"a grant's announcement":   {passage, "f.Add(filtered)", "_ = f"},
		"a grant's look":           {passage, "\tps.takeIn()\n\treturn", "\treturn"},
		"the token of a held file": {"meta/grant/holding_pass.go", "claim(tokenOf(k), k)", "claim(\"\", k)"},
		"a new filter's loans":     {passage, "f.Add(k)", "_ = k"},
		"a new filter's holdings":  {passage, "f.Add(tokenOf(schema.InodeKey(covered)))", "_ = covered"},
		"a new leader's holdings":  {passage, "f.Add(tokenOf(schema.InodeKey(inherited)))", "_ = inherited"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			expectFailure(t, "stale grant: ", buildWith(t, "meta/grant", safeguard), "-test.run=^TestAChange(Finds|ThatRecalls)")
		})
	}
}
