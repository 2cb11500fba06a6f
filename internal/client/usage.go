package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/fs/schema"
)

// admissionLife is how long a file is taken to lie outside every full quota, once its partition has said so.
const admissionLife = time.Second

// maxCallBytes is the most that Linux writes in one call, however much it is given.
const maxCallBytes = 0x7ffff000

// Usage returns what lies beneath a directory.
func (c *Client) Usage(ctx context.Context, who Caller, request api.UsageRequest) (*api.UsageReply, error) {
	request.Caller = api.Caller{} // the request comes from a user, who must not say who it is
	return askAs(ctx, c, who, request.Dir.Partition(), api.Usage, &request, &request.Caller)
}

// SetQuota changes a directory's limits.
func (c *Client) SetQuota(ctx context.Context, who Caller, request api.SetQuotaRequest) error {
	request.Change = api.Change{} // as in Usage
	_, err := change(ctx, c, who, request.Dir.Partition(), api.SetQuota, &request)
	return err
}

// ListQuotas returns a page of the quotas above, at and beneath a directory.
func (c *Client) ListQuotas(ctx context.Context, who Caller, request api.ListQuotasRequest) (*api.ListQuotasReply, error) {
	request.Caller = api.Caller{UserNamespace: who.userNamespace()} // at once, since quotas are left out with no refusal
	return askAs(ctx, c, who, request.Dir.Partition(), api.ListQuotas, &request, &request.Caller)
}

// Limits returns the tightest limits on an inode.
func (c *Client) Limits(ctx context.Context, inode paddock.Inode) (*api.LimitsReply, error) {
	return ask(ctx, c, paddock.Control, api.Limits, &api.LimitsRequest{Inode: inode})
}

// checkQuota fails if the part's call would add to a quota that is full. The servers are asked only while the lease says that some quota is.
//
// Only the first part of a call is refused, so a refusal takes nothing out of the draft, and a call is accepted whole or not at all.
// A part in pages that a map is storing to is accepted all the same, since those stores would go with the pages.
func (d *draft) checkQuota(ctx context.Context, part *Part) error {
	if !d.life.lease.IsAnyQuotaFull() || part.Spread {
		return nil
	}
	f := d.file
	f.mu.Lock()
	isAdmitted := d.call != nil || time.Since(d.admittedAt) < admissionLife
	f.mu.Unlock()
	if isAdmitted {
		return nil
	}
	length := uint64(len(part.Data))
	if part.Call != nil && part.Call.Length != nil {
		length = max(length, min(part.Call.Length(), maxCallBytes))
	}
	spans := []schema.Span{{From: part.Offset, To: part.Offset + length}}
	if !part.Append {
		spans = d.unaccepted(spans[0])
	}
	for _, span := range spans {
		request := &api.AdmitWriteRequest{Inode: f.inode, Offset: span.From, Length: span.Length(), Append: part.Append}
		reply, err := ask(ctx, f.client, f.inode.Partition(), api.AdmitWrite, request)
		if err != nil && part.Exposed && (!errors.Is(err, syscall.EDQUOT) || part.MayHaveStores == nil || part.MayHaveStores()) {
			return nil
		} else if err != nil {
			return err
		}
		if d.noteAdmission(reply.MayBeFull); !reply.MayBeFull {
			break
		}
	}
	return nil
}

// unaccepted returns the parts of a span that the draft has no bytes for. The servers would take the others for holes.
func (d *draft) unaccepted(span schema.Span) (rest []schema.Span) {
	d.file.mu.Lock()
	defer d.file.mu.Unlock()
	for _, p := range slices.SortedFunc(slices.Values(d.pieces), func(a, b *piece) int { return cmp.Compare(a.start, b.start) }) {
		if to := min(p.start, span.To); span.From < to {
			rest = append(rest, schema.Span{From: span.From, To: to})
		}
		span.From = max(span.From, p.end())
	}
	if span.From < span.To {
		rest = append(rest, span)
	}
	return rest
}

func (d *draft) noteAdmission(mayBeFull bool) {
	if !mayBeFull && d.life.lease.IsAnyQuotaFull() {
		d.file.mu.Lock()
		defer d.file.mu.Unlock()
		d.admittedAt = time.Now()
	}
}
