package api

import (
	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/net/wire"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:limit arrays:65536
//msgp:vartuple Busy News Update
//msgp:ignore WithNews

// A HoldingID names one grant of a whole directory to its writer. See meta/grant/holding.go.
type HoldingID uint64

// Busy says that the caller answers nothing about an inode from a holding until the change has returned.
// For the holding's directory, that includes all its files. The change need not recall them.
type Busy struct {
	Holding HoldingID
	Inode   paddock.Inode
}

// News has what a change has made of the keys that it did not recall.
type News struct {
	// Number orders the news of changes that were under way together. The greatest has a key's present value.
	Number  uint64
	Updates []Update
}

// An Update is one key of a holding.
type Update struct {
	Holding HoldingID
	Key     string
	// Value is empty for an entry or a counter that is absent, and for the record of a file that is not held.
	Value []byte
}

// WithNews is a reply that News follows, if the request had Busy. A caller that gets none must drop those holdings.
type WithNews[Reply any] struct {
	Reply *Reply
	News  *News
}

// AndNews is the same method, for a caller or a server that knows of holdings.
func AndNews[Request, Reply any](m wire.Method[Request, Reply]) wire.Method[Request, WithNews[Reply]] {
	return wire.Method[Request, WithNews[Reply]](m)
}

// MarshalMsg implements wire.Message.
func (w *WithNews[Reply]) MarshalMsg(into []byte) ([]byte, error) {
	if w.Reply == nil {
		w.Reply = new(Reply)
	}
	into, err := any(w.Reply).(wire.Message).MarshalMsg(into)
	if err != nil || w.News == nil {
		return into, err
	}
	return w.News.MarshalMsg(into)
}

// UnmarshalMsg implements wire.Message.
func (w *WithNews[Reply]) UnmarshalMsg(from []byte) ([]byte, error) {
	w.Reply, w.News = new(Reply), nil
	rest, err := any(w.Reply).(wire.Message).UnmarshalMsg(from)
	if _, isEmpty := any(w.Reply).(*wire.Empty); isEmpty {
		rest = from // it takes no bytes, and leaves none
	}
	if err != nil || len(rest) == 0 {
		return rest, err
	}
	w.News = new(News)
	return w.News.UnmarshalMsg(rest)
}

// MaxFinished bounds Change.Finished.
const MaxFinished = 16

// A Routine is a request that may have Busy and Finished. Its subject is the directory whose entries it changes, or else its inode.
type Routine interface {
	Header() *Change
	Subject() paddock.Inode
}

// Subject implements Routine.
func (r *MakeRequest) Subject() paddock.Inode { return r.Dir }

// Subject implements Routine.
func (r *LinkRequest) Subject() paddock.Inode { return r.Dir }

// Subject implements Routine.
func (r *RemoveRequest) Subject() paddock.Inode { return r.Dir }

// Subject implements Routine.
func (r *RenameRequest) Subject() paddock.Inode { return r.FromDir }

// Subject implements Routine.
func (r *SetAttrRequest) Subject() paddock.Inode { return r.Inode }

// Subject implements Routine.
func (r *PublishRequest) Subject() paddock.Inode { return r.Inode }

// Subject implements Routine.
func (r *AllocateRequest) Subject() paddock.Inode { return r.Inode }

// Subject implements Routine.
func (r *SetIntentRequest) Subject() paddock.Inode { return r.Inode }

// Subject implements Routine.
func (r *SetXattrRequest) Subject() paddock.Inode { return r.Inode }

// Subject implements Routine.
func (r *DelegateRequest) Subject() paddock.Inode { return r.Inode }
