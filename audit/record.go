package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/signal"
	"strings"
	"sync"
	"syscall"
	"time"
)

const (
	pollEvery  = 25 * time.Millisecond
	calmPeriod = 7 * time.Second // longer than anything takes to be cached
	claimEvery = 200 * time.Millisecond
	outputDirs = 32
	publishers = 4
)

// A load is the clients of one mount. Loads on different hosts share nothing but the filesystem and the time of day.
type load struct {
	*mount
	partner *mount // another on this host, if there is one
	ctx     context.Context
	clients sync.WaitGroup
	tag     string // in the names of this load's own files
}

func record(mounts []*mount, start time.Time, duration time.Duration, rate int) error {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM, syscall.SIGINT)
	defer stop()
	ctx, cancel := context.WithDeadline(ctx, start.Add(duration))
	defer cancel()
	for _, m := range mounts {
		if err := prepare(m); err != nil {
			return fmt.Errorf("preparing %s: %w", m.tree, err)
		}
	}
	time.Sleep(time.Until(start))
	var loads sync.WaitGroup
	for i, m := range mounts {
		l := &load{mount: m, partner: mounts[(i+1)%len(mounts)], ctx: ctx, tag: fmt.Sprint(newValue())}
		loads.Go(func() { l.run(rate) })
	}
	loads.Wait()
	return nil
}

func prepare(m *mount) (err error) {
	for _, dir := range []string{"shared/busy", "shared/calm", "shared/aside", "claim", "ledger", "race", "log", "roll", "input/aside", "relay", "scramble", "refill", "kept"} {
		err = errors.Join(err, makeDir(m.path(dir)))
	}
	err = errors.Join(err, plant(m.path(scrambled), 0))
	for i := range outputDirs {
		err = errors.Join(err, makeDir(m.path(outputDir(i))))
	}
	for _, k := range kinds {
		if k.prepare != nil {
			err = errors.Join(err, k.prepare(m.path(k.busy())), k.prepare(m.path(k.calm())))
		}
	}
	return err
}

func outputDir(i int) string { return fmt.Sprint("output/", i) }

func (l *load) run(rate int) {
	l.repeat(about(100*time.Millisecond), l.revive)
	for i, k := range kinds {
		l.share(k, k.busy(), about(500*time.Millisecond))
		l.share(k, k.calm(), onTheBeat(calmPeriod, calmPeriod*time.Duration(i)/time.Duration(len(kinds))))
	}
	for range publishers {
		l.repeat(about(publishers*time.Second/time.Duration(rate)), l.publisher())
	}
	l.repeat(about(100*time.Millisecond), l.readOutput)
	l.repeat(onTheBeat(claimEvery, 0), l.claim)
	l.repeat(about(50*time.Millisecond), l.keepLedger)
	l.repeat(about(100*time.Millisecond), l.visitLedger)
	l.repeat(about(100*time.Millisecond), l.publishFrame)
	l.repeat(onTheBeat(claimEvery, 0), l.raceRename)
	l.repeat(about(50*time.Millisecond), l.growLog)
	l.repeat(about(100*time.Millisecond), l.followLog)
	l.repeat(onTheBeat(claimEvery, 0), l.raceCreate)
	l.repeat(onTheBeat(time.Second, 0), l.signRoll)
	l.repeat(onTheBeat(inputPeriod, 0), func() { l.clients.Go(l.stockInputs) })
	l.repeat(about(5*time.Millisecond), l.consultInput)
	l.repeat(onTheBeat(inputPeriod, inputPeriod/2), l.changeInput)
	l.shareRefills()
	l.repeat(about(50*time.Millisecond), l.flicker)
	l.repeat(about(10*time.Millisecond), l.openFlickering)
	l.repeat(about(200*time.Millisecond), l.scramble)
	l.repeat(about(3*time.Second), func() { l.clients.Go(l.keepOpen) })
	for _, still := range []time.Duration{0, 0, 3 * time.Second, 12 * time.Second, 12 * time.Second} {
		l.repeat(about(time.Second), func() { l.runRelay(still) })
	}

	<-l.ctx.Done()
	done := make(chan struct{})
	go func() { l.clients.Wait(); close(done) }()
	select {
	case <-done:
	case <-time.After(time.Minute):
		l.log.add(event{Op: opHang, Mount: l.name, Start: now(), End: now()})
	}
}

// A pace says how long a client rests before its next step.
type pace func() time.Duration

func about(mean time.Duration) pace { return func() time.Duration { return rand.N(2 * mean) } }

// onTheBeat wakes the clients of all hosts together.
func onTheBeat(period, phase time.Duration) pace {
	return func() time.Duration { return period - (time.Duration(now())+phase)%period }
}

func (l *load) repeat(rest pace, step func()) {
	l.clients.Go(func() {
		for {
			select {
			case <-l.ctx.Done():
				return
			case <-time.After(rest()):
				step()
			}
		}
	})
}

// share polls a subject that all mounts poll, and changes it at the given pace.
func (l *load) share(k kind, subject string, changes pace) {
	var drafting sync.Mutex
	alone := func(step func()) func() {
		if !k.showsDrafts {
			return step
		}
		return func() { drafting.Lock(); defer drafting.Unlock(); step() }
	}
	l.repeat(about(pollEvery), alone(func() { l.read(subject, k.get) }))
	l.repeat(changes, alone(func() {
		if k.remove != nil && rand.N(3) == 0 {
			l.change(opRemove, subject, absent, k.remove)
		} else {
			l.write(subject, k.set)
		}
	}))
}

func (l *load) shareRefills() {
	l.repeat(about(200*time.Millisecond), func() { l.refill("refill/busy", refillLittle) })
	l.repeat(about(5*time.Millisecond), func() { l.sample("refill/busy", refillLittle, 200*time.Microsecond) })
	l.repeat(onTheBeat(refillEvery, 0), func() {
		if rand.N(4) == 0 { // Most mounts only read it.
			l.refill(calmRefill(0), pick([]int{refillLittle, refillMost}))
		}
	})
	l.repeat(onTheBeat(refillEvery, refillLead), func() { l.watchSize(calmRefill(refillLead)) })
	for range 3 {
		l.repeat(onTheBeat(refillEvery, refillLead), func() { l.sample(calmRefill(refillLead), refillMost, 0) })
	}
}

// publisher makes new files, in place or by renaming, and deletes half of them later.
func (l *load) publisher() func() {
	var doomed []string
	return func() {
		subject := fmt.Sprintf("%s/%s-%d", outputDir(rand.N(outputDirs)), l.tag, newValue())
		set := pick([]func(string, value) error{createFile, replaceFile})
		if l.write(subject, set) && rand.N(2) == 0 {
			doomed = append(doomed, subject)
		}
		if len(doomed) > 20 {
			l.change(opRemove, doomed[0], absent, unlink)
			doomed = doomed[1:]
		}
	}
}

func isDraft(name string) bool { return strings.HasSuffix(name, ".tmp") }

// readOutput reads one of another mount's files.
func (l *load) readOutput() {
	dir := outputDir(rand.N(outputDirs))
	if name := pick(l.list(dir)); name != "" && !isDraft(name) && !strings.HasPrefix(name, l.tag) {
		l.read(dir+"/"+name, getFile)
	}
}

// claim races all other mounts to create one name, which it has first seen to be missing or taken.
func (l *load) claim() {
	subject := fmt.Sprint("claim/", now()/int64(claimEvery))
	l.read(subject, getSymlink)
	l.write(subject, setSymlink)
	l.read(subject, getSymlink)
}

// pick returns any of some things, or the zero one if there are none.
func pick[T any](some []T) (one T) {
	if len(some) > 0 {
		one = some[rand.N(len(some))]
	}
	return one
}
