package torture

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/paddockfs/paddock/internal/lab/history"
	"github.com/paddockfs/paddock/internal/wait"
)

// With features on, an artist makes shots, shares them, removes them and brings them back, each step on any mount.
// The steps are scripts, since the torture's own process must not touch a mount. Errors are the recorded load's to judge.

// The features that a seed may turn on.
const (
	featureTrash  = "trash"
	featureRm     = "rm"
	featureACLs   = "acls"
	featureBackup = "backup"
	featureQuotas = "quotas"
)

// ruleFeatures is broken by a shot that is not as its last confirmed step left it.
const ruleFeatures history.Rule = "features"

func (t *torture) chooseFeatures() {
	all := []string{featureTrash, featureRm, featureACLs, featureBackup}
	chosen := 1 + rand.New(rand.NewPCG(t.Seed, 1)).IntN(1<<len(all)-1)
	for i, feature := range all {
		switch {
		case chosen&(1<<i) == 0:
		case feature == featureACLs && !canTryACLs():
			t.omit("ACLs need setfacl(1) and setpriv(1)")
		default:
			t.report.Features = append(t.report.Features, feature)
		}
	}
	if t.hasQuotas() {
		t.report.Features = append(t.report.Features, featureQuotas)
	}
	if t.hasSnapshots() {
		t.report.Features = append(t.report.Features, featureSnapshots)
	}
	t.say("features: %v", t.report.Features)
}

func canTryACLs() bool {
	_, noSetfacl := exec.LookPath("setfacl")
	_, noSetpriv := exec.LookPath("setpriv")
	return noSetfacl == nil && noSetpriv == nil
}

func (t *torture) uses(feature string) bool { return slices.Contains(t.report.Features, feature) }

// A shot is a small tree, whose files hold their own paths.
type shot struct {
	*torture
	ctx    context.Context
	random *rand.Rand
	name   string
}

var shotFiles = []string{"scene", "cache/1", "cache/2", "render/1", "render/2"}

func (t *torture) newShot(ctx context.Context, random *rand.Rand) *shot {
	s := &shot{t, ctx, random, fmt.Sprint("shot", random.Uint32())}
	s.do(`mkdir -p $shot/cache $shot/render && for f in $files; do echo $f | dd of=$f conv=fsync status=none || exit; done`)
	return s
}

// try runs a script in the torture's directory, which a mount point that is bare does not have.
func (s *shot) try(on *node, script string) (string, error) {
	command := exec.CommandContext(s.ctx, "sh", "-c", `cd "$top" && { `+script+"; }")
	command.WaitDelay = time.Second
	command.Env = append(os.Environ(), "LC_ALL=C", "top="+filepath.Join(on.Mountpoint, s.dir), "shot="+s.name, "files="+s.contents(), "paddock="+s.Program)
	said, err := command.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%s on %s: %s: %w: %s", s.name, on.Name, script, err, said)
	}
	return string(said), err
}

// do repeats a script until it succeeds. It keeps to one mount, so that no failed try can take effect later.
func (s *shot) do(script string) (said string) {
	on := pick(s.random, s.mounts())
	s.persist(func() (err error) {
		said, err = s.try(on, script)
		return err
	})
	return said
}

// persist outlasts a round's storms.
func (s *shot) persist(step func() error) {
	for {
		began := time.Now()
		if err := await(s.ctx, step); err == nil {
			return
		} else if !s.storming.since(began) {
			s.broke(ruleHeals, "%v", err)
			return
		}
	}
}

func (s *shot) expect(when, script, want string) {
	if got := s.do(script); got != want && s.ctx.Err() == nil {
		s.broke(ruleFeatures, "%s, %s: %s gives %q, and not %q", s.name, when, script, got, want)
	}
}

func (s *shot) contents() string {
	return s.name + "/" + strings.Join(shotFiles, "\n"+s.name+"/") + "\n"
}

// readAll prints what there is, and fails only if the mount does.
const readAll = `found=$(find . -mindepth 1 ! -path "./$shot/*" ! -name $shot -prune -o -type f -print) || exit
	for f in $files; do case $found in *$f*) cat $f || exit; esac; done`

// keepWorkingOnShots goes on until stop, which waits for the last shot.
func (t *torture) keepWorkingOnShots(ctx context.Context, random *rand.Rand) (stop func()) {
	going, end := context.WithCancel(ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		for len(t.report.Features) > 0 && wait.For(going, upkeepPause) {
			t.newShot(ctx, random).live()
			t.mu.Lock()
			t.report.Shots++
			t.mu.Unlock()
		}
	}()
	return func() {
		end()
		select {
		case <-done:
		case <-ctx.Done():
		case <-time.After(hungAfter):
			t.broke(ruleHeals, "the work on a shot is still hung after %v with no fault", hungAfter)
		}
	}
}

func (s *shot) live() {
	s.expect("once written", readAll, s.contents())
	isShared := s.random.IntN(2) == 0
	s.share(!isShared)
	s.share(isShared)
	if s.uses(featureQuotas) {
		s.fillQuota()
	}
	if s.uses(featureTrash) {
		s.do(`"$paddock" trash set $shot --keep 1h`)
		s.removeAndRestore()
		s.expectAccess("once restored", isShared)
		s.do(`mkdir -p $shot && "$paddock" trash set $shot --keep 0`)
	}
	s.remove()
}

func (s *shot) share(isShared bool) {
	if s.uses(featureACLs) {
		s.do("chmod 755 . $shot && setfacl --set u::rw,g::r,o::-,u:4321:" + map[bool]string{true: "r", false: "-"}[isShared] + " $shot/scene")
		s.expectAccess("after setfacl", isShared)
	}
}

func (s *shot) expectAccess(when string, isShared bool) {
	if s.uses(featureACLs) {
		s.expect(when, `if said=$(setpriv --reuid 4321 --regid 4321 --clear-groups cat $shot/scene 2>&1)
			then printf true; else echo "$said" | grep -qi "`+syscall.EACCES.Error()+`" && printf false; fi`, fmt.Sprint(isShared))
	}
}

func (s *shot) remove() {
	if s.uses(featureRm) {
		s.do(`"$paddock" rm $shot; left=$(ls) && case $left in *$shot*) false; esac`) // an earlier try may have left it nothing
	} else {
		s.do(`rm -rf $shot`)
	}
	s.expect("once removed", readAll, "")
}

func (s *shot) removeAndRestore() {
	on := pick(s.random, s.mounts())
	s.remove()
	s.persist(func() error {
		_, err := s.try(on, `"$paddock" trash restore $shot`)
		if err != nil {
			if got, _ := s.try(on, readAll); got == s.contents() { // only the answer was lost
				return nil
			}
		}
		return err
	})
	s.expect("once restored", readAll, s.contents())
}
