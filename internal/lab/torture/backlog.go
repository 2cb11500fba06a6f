package torture

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
)

// With a backlog, each round begins with an archive that has a trash, quotas and a snapshot. It is deleted during the storms,
// so that every background job has work while servers fail. All of that must end once they are back.

const filesPerArchivedShot = 100

// buildBacklog comes before a round's faults. Await comes after them.
func (t *torture) buildBacklog(ctx context.Context, random *rand.Rand) (await func()) {
	if t.Backlog == 0 {
		return func() {}
	}
	s := &shot{t, ctx, random, fmt.Sprint("archive", t.report.Rounds)}
	shots := (t.Backlog + filesPerArchivedShot - 1) / filesPerArchivedShot
	s.do(`mkdir -p $shot && "$paddock" trash set $shot --keep 5s`)
	s.do(fmt.Sprintf(`seq %d | xargs -P 8 -I {} sh -c 'mkdir -p $shot/{} && head -c %[2]d000 /dev/zero | split -b 1000 - $shot/{}/frame &&
		head -c 4M /dev/zero >$shot/{}/cache && "$paddock" quota set $shot/{} --files $((%[2]d + {} %% 2 * 1000))'`, shots, filesPerArchivedShot))
	name := t.dir + "-" + s.name
	if _, err := t.tool(ctx, healTimeout, nil, "snapshot", "create", name); err != nil {
		t.blameLoad(ctx, err)
	}
	t.say("an archive of %d shots is ready", shots)
	var working sync.WaitGroup
	working.Go(func() {
		s.do(`for cache in $shot/*/cache; do dd if=/dev/zero of=$cache bs=512k count=1 conv=notrunc status=none || exit; done`)
		s.do(`rm -rf $shot/*`)
		s.persist(func() error {
			own, _, err := t.listSnapshots(ctx)
			if err == nil && strings.Contains(strings.Join(own, "\n")+"\n", name+"\n") {
				_, err = t.tool(ctx, healTimeout, nil, "snapshot", "delete", name)
			}
			return err
		})
	})
	return func() {
		working.Wait()
		s.awaitRest()
	}
}

func (s *shot) awaitRest() {
	s.expect("once deleted", totalOf("$shot"), "0 0 0\n")
	err := await(s.ctx, func() error {
		var state struct {
			Stuck []map[string]any `json:"stuck_jobs"`
		}
		var snapshots struct{ Pruning bool }
		_, noState := s.tool(s.ctx, healTimeout, &state, "status")
		_, noList := s.tool(s.ctx, healTimeout, &snapshots, "snapshot", "list")
		trashed, noTrash := s.try(s.mounts()[0], `"$paddock" trash list $shot --json`)
		if err := errors.Join(noState, noList, noTrash); err != nil {
			return err
		}
		if isKept := strings.Contains(trashed, `"path"`); isKept || snapshots.Pruning || len(state.Stuck) > 0 {
			return fmt.Errorf("the trash has entries: %t; snapshots are being pruned: %t; these jobs are stuck: %v", isKept, snapshots.Pruning, state.Stuck)
		}
		return nil
	})
	if err != nil {
		s.broke(ruleReclaims, "the background work does not end: %v", err)
	} else if s.ctx.Err() == nil {
		s.say("the archive's backlog has ended")
	}
}
