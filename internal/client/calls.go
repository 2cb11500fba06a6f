package client

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/access"
	"github.com/paddockfs/paddock/internal/lease"
	"github.com/paddockfs/paddock/internal/net/route"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// A Caller is the process on whose behalf a call is made. The zero Caller is root.
type Caller struct {
	UID, GID uint32
	// LacksFsetid is as in api.Caller. It need be known only for the calls that may clear those bits.
	LacksFsetid bool
	// Umask need be known only for the calls that make a node.
	Umask uint32
	// Groups finds its supplementary groups, if a permission turns out to depend on them. Nil means none.
	Groups func() []uint32
	// UserNamespace finds what api.Caller has under that name. It may be nil.
	UserNamespace func() *api.UserNamespace
	// SystemCall may be nil.
	SystemCall interface {
		// MountersNamespace is asked after a refusal whether an overlay makes the call with its mounter's capabilities.
		MountersNamespace(uid uint32) *api.UserNamespace
		// RemovesName is only a hint of what follows a look-up.
		RemovesName() bool
	}
	// IsLimited says that even as root it has only what UserNamespace gives. It is for requests that the kernel has not checked.
	IsLimited bool
	// Thread is its number on this machine, or 0.
	Thread uint32
	// IsGateway reports whether it is an NFS server. It may be nil.
	IsGateway func() bool
	// Within reports whether it is the process with this pid, or descends from it. It may be nil.
	Within func(pid uint32) bool
	// OnlyAdds says that the call makes a new name or fails, and so overwrites nobody's work. It is for Takers.
	OnlyAdds bool
	// LooksAgain says that the same system call is about to repeat this look-up, which therefore does not show that the name is worth caching.
	LooksAgain bool
}

func (who Caller) keepsSetuid() bool {
	return access.KeepsSetuid(&api.Caller{UID: who.UID, LacksFsetid: who.LacksFsetid})
}

func (who Caller) userNamespace() *api.UserNamespace {
	if who.UID == 0 && !who.IsLimited || who.UserNamespace == nil {
		return nil
	}
	return who.UserNamespace()
}

// as fills in *sent and runs attempt. After a refusal it does so again with the caller's user namespace, if it has one.
func as(who Caller, sent *api.Caller, attempt func() error) error {
	err := withGroups(who, sent, attempt)
	if sent.UserNamespace != nil || !errors.Is(err, syscall.EACCES) {
		return err
	}
	sent.UserNamespace = who.userNamespace()
	if sent.UserNamespace == nil && who.SystemCall != nil && who.UID != 0 && !who.IsLimited {
		sent.UserNamespace = who.SystemCall.MountersNamespace(who.UID)
	}
	if sent.UserNamespace == nil {
		return err
	}
	return withGroups(who, sent, attempt)
}

// withGroups fills in *sent and runs attempt, and does so again with the groups if they are needed.
func withGroups(who Caller, sent *api.Caller, attempt func() error) error {
	sent.UID, sent.GID, sent.LacksFsetid = who.UID, who.GID, who.LacksFsetid
	err := attempt()
	if !errors.Is(err, paddock.ErrNeedGroups) || sent.HasGroups {
		return err
	}
	if sent.HasGroups = true; who.Groups != nil {
		sent.Groups = who.Groups()
	}
	return attempt()
}

// groupsNeededFor is how long a user's calls go with the caller's groups after a server has asked for those.
// Otherwise each call in a tree that lets its users in by a supplementary group would be made twice.
const groupsNeededFor = 2 * time.Second

// expectGroups fills in the groups ahead of a call, if they are likely to be needed.
func (c *Client) expectGroups(who Caller, sent *api.Caller) {
	if at, asked := c.groupsAsked.Load(who.UID); asked && who.Groups != nil && !sent.HasGroups && time.Since(at.(time.Time)) < groupsNeededFor {
		sent.Groups, sent.HasGroups = who.Groups(), true
	}
}

// noteAnswer is for a server's answer to a call that names its caller.
func (c *Client) noteAnswer(who Caller, err error) {
	if errors.Is(err, paddock.ErrNeedGroups) {
		c.groupsAsked.Store(who.UID, time.Now())
	}
}

// ask makes a call that changes nothing. It needs no epoch.
func ask[Request, Reply any](ctx context.Context, c *Client, p paddock.Partition, m wire.Method[Request, Reply], request *Request) (*Reply, error) {
	ctx, cancel := c.patiently(ctx)
	defer cancel()
	c.metrics.count(m.Name)
	if c.ctx.Err() != nil {
		return nil, errClosed
	}
	return route.Call(ctx, c.router, p, m, request)
}

// askAs is ask for a request that names its caller in *sent.
func askAs[Request, Reply any](ctx context.Context, c *Client, who Caller, p paddock.Partition, m wire.Method[Request, Reply], request *Request, sent *api.Caller) (reply *Reply, err error) {
	c.expectGroups(who, sent)
	err = as(who, sent, func() error {
		reply, err = ask(ctx, c, p, m, request)
		c.noteAnswer(who, err)
		return err
	})
	return reply, err
}

// A changeRequest is a pointer to a request that begins with an api.Change.
type changeRequest[Request any] interface {
	*Request
	Header() *api.Change
}

// change makes a call that takes effect at most once, under whichever epoch is live.
func change[Request, Reply any, R changeRequest[Request]](ctx context.Context, c *Client, who Caller, p paddock.Partition, m wire.Method[Request, Reply], request R) (*Reply, error) {
	under, err := c.live(ctx)
	if err = cmp.Or(err, c.mayChange(who)); err != nil {
		return nil, err
	}
	return changeUnder(ctx, c, under, who, p, m, request)
}

// changeUnder makes the call under the life's epoch or not at all. Every change comes through here.
// The request may be sent again after it has returned, so nothing that it refers to may be reused.
func changeUnder[Request, Reply any, R changeRequest[Request]](ctx context.Context, c *Client, under *life, who Caller, p paddock.Partition, m wire.Method[Request, Reply], request R) (*Reply, error) {
	// The grace of a withdrawal counts towards the patience.
	ctx, cancel := context.WithTimeout(ctx, max(c.config.Patience-lease.Grace, c.config.Patience/2))
	defer cancel()
	routine, ok := any(request).(api.Routine)
	if !ok {
		return changeWithin(ctx, c, under.lease, who, p, m, request)
	}
	var end func(removed bool)
	request.Header().Finished, end = under.lingering.carry(p, routine)
	reply, err := changeWithin(ctx, c, under.lease, who, p, m, request)
	end(err == nil)
	return reply, err
}

// changeWithin is changeUnder with no limit but ctx.
func changeWithin[Request, Reply any, R changeRequest[Request]](ctx context.Context, c *Client, under *lease.Lease, who Caller, p paddock.Partition, m wire.Method[Request, Reply], request R) (*Reply, error) {
	c.metrics.count(m.Name)
	header := request.Header()
	header.Caller.UserNamespace = who.userNamespace() // at once, since a change's refusal may be stored as its answer
	if m.ID != api.Publish.ID {                       // which the open has allowed
		c.expectGroups(who, &header.Caller)
	}
	var end func(*api.News)
	if routine, ok := any(request).(api.Routine); ok {
		c.awaitHolding(routine.Subject())
		header.Busy, end = c.cache.BeginChange(routine.Subject(), header.Finished)
	}
	var reply *Reply
	var news *api.News
	var unsure atomic.Bool // an attempt may have changed held keys unannounced
	err := under.Change(ctx, p, &header.ID, func(ctx context.Context, leader *wire.Client) error {
		return withGroups(who, &header.Caller, func() error {
			answer, err := api.AndNews(m).Call(ctx, leader, request)
			if c.noteAnswer(who, err); err == nil {
				reply, news = answer.Reply, answer.News
			} else if !isRefusal(err) {
				unsure.Store(true)
			}
			return err
		})
	})
	switch {
	case end == nil:
	case unsure.Load():
		end(nil)
	case err != nil:
		end(&api.News{})
	default:
		end(news)
	}
	if doubt, ok := errors.AsType[*lease.Doubt](err); ok {
		return nil, &lateAnswer[Reply]{doubt, &reply}
	}
	return reply, err
}

// isRefusal reports whether a server has judged the call, and changed nothing that it has not recalled. EMSGSIZE may be said of the reply.
func isRefusal(err error) bool {
	errno, isErrno := errors.AsType[syscall.Errno](err)
	_, hasCode := errors.AsType[paddock.Code](err)
	return isErrno && errno != syscall.EMSGSIZE && !hasCode || errors.Is(err, paddock.ErrNeedGroups)
}

// Patience returns how long a call waits before it fails.
func (c *Client) Patience() time.Duration { return c.config.Patience }

// A lateAnswer is the error of a change that is still being withdrawn.
type lateAnswer[Reply any] struct {
	*lease.Doubt
	reply **Reply // not to be read before the outcome is known
}

// await returns what came of the change, or a *lease.Doubt if ctx ends first.
func (a *lateAnswer[Reply]) await(ctx context.Context) (*Reply, error) {
	if err := a.Outcome(ctx); err != nil {
		return nil, err
	}
	return *a.reply, nil
}

func (c *Client) patiently(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, c.config.Patience)
}
