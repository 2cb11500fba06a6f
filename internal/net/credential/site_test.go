package credential

import (
	"testing"
	"time"
)

func TestAServerOfACopyWithOtherAddressesIsRefused(t *testing.T) {
	a := must(NewAuthority("farm"))
	at := func(site ...string) *Network {
		n := join(t, a, aServer, time.Hour)
		n.Site = site
		return n
	}
	addr, _ := serve(t, at("meta1:7400", "meta2:7400", "block1:7500"))
	mustGreet(t, at("meta1:7400", "meta2:7400", "block1:7500"), addr)
	mustGreet(t, at("moved1:7400", "moved2:7400", "block1:7500"), addr)
	mustGreet(t, at(), addr)
	wantRefusal(t, greet(t, at("trial1:7400", "trial2:7400", "trial3:7500"), addr), "refuses")
}
