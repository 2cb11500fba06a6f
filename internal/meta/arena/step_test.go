package arena

import (
	"reflect"
	"strings"
	"testing"

	"github.com/paddockfs/paddock/internal/fs/schema"
)

func TestNextStep(t *testing.T) {
	// A server's name says how it is.
	servers := func(name string) member {
		m := member{name: name, record: schema.BlockServer{Domain: name}}
		switch kind := strings.TrimRight(name, "12"); kind {
		case "up", "rack":
			if m.up = true; kind == "rack" {
				m.record.Domain = kind
			}
		case "new":
			m.up, m.record.Disk, m.record.StandIn, m.said.Disk = true, 1, true, 1
		case "draining":
			m.up, m.record.State = true, schema.Draining
		case "lost":
			m.overdue = true
		case "abandoned":
			m.record.State = schema.Abandoned
		case "stranger":
			return stranger(name)
		}
		return m
	}
	states := map[string]schema.CopyState{"filling": schema.Filling, "behind": schema.Behind, "suspect": schema.Suspect, "unproved": schema.Unproved, "missed": schema.Missed}
	done := step{stage: healed}
	for _, test := range []struct {
		copies string
		from   stage
		want   step
	}{
		{"up1 up2", moving, done},
		{"up1 down", moving, done},
		{"up1 lost", moving, step{moving, beginMove, []string{"lost"}}},
		{"draining lost", moving, step{moving, beginMove, []string{"draining", "lost"}}},
		{"rack1 rack2", moving, step{moving, beginMove, []string{"rack2"}}},
		{"up1", moving, step{moving, beginMove, []string{noServer}}},
		{"up1 stranger", moving, step{moving, beginMove, []string{"stranger"}}},
		{"stranger1 stranger2", moving, done},
		{"up1 lost up2:filling", moving, step{moving, finishMove, []string{"up2"}}},
		{"up1:unproved lost up2:filling", comparing, done},
		{"up1:behind lost", comparing, step{comparing, catchUp, []string{"up1"}}},
		{"up1 down:behind", moving, done},
		{"up1:behind up2:suspect", moving, step{rereading, catchUp, []string{"up1", "up2"}}},
		{"up1:behind up2:unproved", moving, step{rereading, catchUp, []string{"up1"}}},
		{"up1:suspect up2 lost:missed draining:missed", moving, step{offering, takeOffer, []string{"draining"}}},
		{"up1 up2:unproved draining:missed", rereading, done},
		{"up1 up2:unproved down:missed", moving, step{proving, awaitReturn, []string{"down"}}},
		{"up1 up2:unproved lost:missed", moving, step{proving, doWithout, []string{"lost"}}},
		{"new1 new2 lost:missed", moving, step{proving, awaitDisks, []string{"lost"}}},
		{"up1 up2 lost:missed abandoned:missed", moving, step{proving, giveUp, []string{"abandoned"}}},
		{"up1 up2:unproved", moving, step{proving, prove, []string{"up2"}}},
		{"up1 abandoned:unproved", comparing, done},
	} {
		record := &schema.Arena{}
		for c := range strings.FieldsSeq(test.copies) {
			server, state, _ := strings.Cut(c, ":")
			record.Copies = append(record.Copies, schema.Copy{Server: server, State: states[state]})
		}
		if got := nextStep(record, servers, 2, test.from); !reflect.DeepEqual(got, test.want) {
			t.Errorf("%q from stage %d: got %v, want %v", test.copies, test.from, got, test.want)
		}
	}
}
