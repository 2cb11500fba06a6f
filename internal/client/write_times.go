package client

import (
	"context"

	"github.com/paddockfs/paddock/internal/api"
)

// tar and cp set a file's times between its last write and its close. The writes must be published first, so that publication takes the times along.

// A rider is such a call. It is guarded by file.mu.
type rider struct {
	request api.SetAttrRequest
	uid     uint32
	// sent says that a commit has had the times. Made is the file as of the one that has set them.
	sent bool
	made *api.Attr
}

// flushWithTimes is flush for a request that sets attributes. It returns the file's, if it has made that change too.
func (f *file) flushWithTimes(ctx context.Context, who Caller, request api.SetAttrRequest) (made *api.Attr, err error) {
	const times = api.SetAtime | api.SetAtimeNow | api.SetMtime
	r := &rider{request: request, uid: who.UID}
	mayRide := request.Set&api.SetMtime != 0 && request.Set&^times == 0 && !who.IsLimited && f.client.mayChange(who) == nil
	f.mu.Lock()
	d := f.draft
	if mayRide = mayRide && d != nil && d.rider == nil; mayRide {
		d.rider = r
	}
	f.mu.Unlock()
	if err = f.flush(ctx); !mayRide {
		return nil, err
	}
	f.mu.Lock()
	made, d.rider = r.made, nil
	if err != nil && r.sent {
		d.withdrawCommit() // the writes are sent again, but a call that was given up must not take effect later
	}
	f.mu.Unlock()
	if err != nil {
		d.awaitWithdrawal()
		return nil, err
	}
	return made, nil
}

// addTimes is for a commit that is about to be sent. It needs file.mu.
func (d *draft) addTimes(request *api.PublishRequest) *rider {
	r := d.rider
	if r == nil || r.uid != d.author.UID || request.IsConditional() || len(request.Writes) != len(d.pieces) {
		return nil
	}
	r.sent, request.SetTimes, request.Atime, request.Mtime = true, r.request.Set, r.request.Atime, r.request.Mtime
	return r
}
