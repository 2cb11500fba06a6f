package client

import (
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
)

// closedFilesKept is more files than are written and closed while one call is on its way.
const closedFilesKept = 1 << 14

// A closedFile is the last that was known of a file that this mount has written.
//
// A server may answer a stat before a publication, and the answer arrive after the close
// that followed it. With the file forgotten, that stat would lack writes that had returned before it began.
type closedFile struct {
	attr api.Attr
	at   time.Time
}

type closedFiles = *lru.Cache[paddock.Inode, closedFile]

func newClosedFiles() closedFiles {
	files, _ := lru.New[paddock.Inode, closedFile](closedFilesKept) // fails only for a size below 1
	return files
}

// noteClosed must come before a use of the file is given up.
func (c *Client) noteClosed(f *file) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.written {
		c.closed.Add(f.inode, closedFile{f.attr, time.Now()})
	}
}

// notBefore replaces an answer if a file that was closed since it was asked for knew better.
func (c *Client) notBefore(asked time.Time, answer Answer, err error) (Answer, error) {
	closed, ok := c.closed.Peek(answer.Inode)
	if err != nil || !ok || closed.at.Before(asked) || closed.attr.Version <= answer.Version {
		return answer, err
	}
	closed.attr.Serial = answer.Serial
	attr, err := c.seen(&closed.attr, nil)
	return Answer{Attr: attr}, err
}
