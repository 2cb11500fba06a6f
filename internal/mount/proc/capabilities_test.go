package proc

import "testing"

func TestOnlyKnownLabelsLeaveAThreadFree(t *testing.T) {
	for label, want := range map[string]bool{
		"":             false,
		"unconfined\n": false,
		"kernel\x00":   false,
		"unconfined_u:unconfined_r:unconfined_t:s0-s0:c0.c1023\x00": false,
		"system_u:system_r:container_t:s0:c1,c2\x00":                true,
		"docker-default (enforce)\n":                                true,
	} {
		if got := confines([]byte(label)); got != want {
			t.Errorf("%q confines: %v", label, got)
		}
	}
}
