package client

import (
	"context"
	"slices"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/wait"
)

// Another node's rename of a file that has this epoch's intent goes ahead once this mount has answered a roll (lease/hail.go). So:
//
//	A mount answers a roll only when the servers have each loss that a program may have been told of before it.
//
// A loss is queued here before its error is returned. But the kernel fails every call by itself once the connection has ended,
// so from then on no roll is answered, and the rename waits for the fence.

// A report is a call that stores or removes an intent in the background.
type report struct {
	inode paddock.Inode
	// lostAt is when it was queued, if it makes the file incomplete, and otherwise zero.
	lostAt time.Time
	// isVerdict marks one that only finds out whether there is a loss. See OnRoll.
	isVerdict bool
}

// report makes a call after the draft's earlier ones. It needs file.mu.
func (d *draft) report(call func(context.Context) error) { d.reportUnder(d.life, time.Time{}, call) }

// reportLost is report for a call that makes the file incomplete.
func (d *draft) reportLost(call func(context.Context) error) { d.reportUnder(d.life, time.Now(), call) }

func (d *draft) reportUnder(under *life, lostAt time.Time, call func(context.Context) error) {
	d.intent.reported = d.file.client.send(under, report{inode: d.file.inode, lostAt: lostAt}, d.intent.reported, call)
}

// send repeats the call until it has an answer or the epoch has ended. It begins once earlier has closed, and returns the channel for the next to wait for.
func (c *Client) send(under *life, r report, earlier chan struct{}, call func(context.Context) error) chan struct{} {
	ctx := under.lease.Context()
	if ctx.Err() != nil {
		return earlier
	}
	answered := make(chan struct{})
	c.reports.Store(answered, r)
	c.spawn(func() {
		defer c.reports.Delete(answered)
		defer close(answered)
		if earlier != nil {
			<-earlier
		}
		for paddock.Transient(call(ctx)) && wait.For(ctx, reportPatience) {
		}
	})
	return answered
}

// awaitReport gives the servers a moment to hear what the draft has reported, since the caller's next step may be on another node.
func (d *draft) awaitReport(ctx context.Context) {
	d.file.mu.Lock()
	answered := d.intent.reported
	d.file.mu.Unlock()
	if answered == nil {
		return
	}
	select {
	case <-answered:
	case <-time.After(reportPatience):
	case <-ctx.Done():
	}
}

// awaitReports waits for those that are under way for the file, or for every file if that is 0.
func (c *Client) awaitReports(ctx context.Context, inode paddock.Inode) error {
	return c.awaitChosen(ctx, func(r report) bool { return inode == 0 || r.inode == inode })
}

func (c *Client) awaitChosen(ctx context.Context, chosen func(report) bool) error {
	for answered, r := range c.reports.Range {
		if !chosen(r.(report)) {
			continue
		}
		select {
		case <-answered.(chan struct{}):
		case <-ctx.Done():
			return gaveUp(ctx)
		}
	}
	return nil
}

func (r report) isOwedAt(asOf time.Time) bool { return !r.lostAt.IsZero() && !r.lostAt.After(asOf) }

// OnSevered takes a function that reports whether programs' calls fail without reaching the client. That must be for good.
func (c *Client) OnSevered(is func() bool) { c.severed.Store(&is) }

func (c *Client) isSevered() bool {
	is := c.severed.Load()
	return is != nil && (*is)()
}

// A Verdict finds out whether a file has lost writes, and queues the report if so.
type Verdict func(context.Context)

// OnRoll takes a function that is called before the mount answers a roll, and must not wait. It names, once each, the files whose writers have ended with no close.
// Nobody may have asked yet whether their last calls were whole. Their verdicts are owed as losses are.
func (c *Client) OnRoll(orphans func() map[paddock.Inode]Verdict) { c.orphans.Store(&orphans) }

func (c *Client) oweVerdicts() {
	orphans := c.orphans.Load()
	if orphans == nil {
		return
	}
	c.owing.Lock()
	defer c.owing.Unlock()
	for inode, verdict := range (*orphans)() {
		c.send(c.latest(), report{inode: inode, lostAt: time.Unix(0, 0), isVerdict: true}, nil, func(ctx context.Context) error {
			verdict(ctx)
			return c.awaitChosen(ctx, func(r report) bool { return r.inode == inode && !r.isVerdict })
		})
	}
}

// vouch implements lease.Request.Vouch.
func (c *Client) vouch(ctx context.Context) bool {
	c.oweVerdicts()
	now := time.Now()
	return !c.isSevered() && c.awaitChosen(ctx, func(r report) bool { return r.isOwedAt(now) }) == nil
}

// reportOpen implements lease.Request.Open.
func (c *Client) reportOpen(asOf time.Time) (open []paddock.Inode, complete bool) {
	c.oweVerdicts()
	open, complete = c.files.report(asOf)
	return open, complete && !c.isSevered() && len(c.addOwed(nil, asOf)) == 0
}

// unsure implements lease.Request.Unsure.
func (c *Client) unsure(asOf time.Time) []paddock.Partition {
	if c.isSevered() {
		return nil // so that there is no partial report either
	}
	return c.addOwed(c.files.unsure(asOf), asOf)
}

// addOwed adds the partitions that have yet to hear of a loss from before that time.
func (c *Client) addOwed(partitions []paddock.Partition, asOf time.Time) []paddock.Partition {
	for _, value := range c.reports.Range {
		if r := value.(report); r.isOwedAt(asOf) && !slices.Contains(partitions, r.inode.Partition()) {
			partitions = append(partitions, r.inode.Partition())
		}
	}
	return partitions
}
