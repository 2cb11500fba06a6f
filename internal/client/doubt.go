package client

import (
	"context"
	"slices"

	"github.com/paddockfs/paddock/internal/api"
)

// A publication is the part of a draft that is being committed.
//
// Reads lay a draft over the newest version that they know. But one that is learnt before the commit's
// answer may have these pieces already, and another mount's changes on top. Only the answer can tell.
type publication struct {
	pieces []*piece
	// version is the last that is known to have no such changes.
	version uint64
	ended   chan struct{} // closed once the draft is rid of the pieces
}

// A stretch is a range of a file's bytes.
type stretch struct {
	start, end uint64
	placed     bool // it is read with the draft's appends, which are not laid out again during a publication
}

// doubtAbout returns what to wait for if the draft may misstate the file's size or these bytes, and otherwise nil. It needs f.mu.
func (f *file) doubtAbout(r stretch) <-chan struct{} {
	if f.draft == nil {
		return nil
	}
	sent := f.draft.sent
	if sent == nil || sent.version == f.attr.Version {
		return nil
	}
	misplaced := r.placed && slices.ContainsFunc(f.draft.pieces, func(p *piece) bool { return p.appended })
	if !misplaced && !slices.ContainsFunc(sent.pieces, func(p *piece) bool {
		return p.end() > f.attr.Size || !p.appended && p.start < r.end && r.start < p.end()
	}) {
		return nil
	}
	return sent.ended
}

// awaitCertainty returns the file's attributes once there is no doubt about the range.
func (f *file) awaitCertainty(ctx context.Context, r stretch) (api.Attr, error) {
	for {
		f.mu.Lock()
		attr, doubt := f.visible(), f.doubtAbout(r)
		f.mu.Unlock()
		if doubt == nil {
			return attr, nil
		}
		select {
		case <-doubt:
		case <-ctx.Done():
			return api.Attr{}, gaveUp(ctx)
		}
	}
}

// withCertainSize replaces an answer whose size rests on pieces that prove to have been published, and cut off since.
func (c *Client) withCertainSize(ctx context.Context, answer Answer, err error) (Answer, error) {
	f := c.files.find(answer.Inode)
	if err != nil || f == nil {
		return answer, err
	}
	attr, err := f.awaitCertainty(ctx, stretch{})
	if err != nil || attr.Size < answer.Size && attr.Version >= answer.Version {
		return Answer{Attr: attr}, err
	}
	return answer, nil
}
