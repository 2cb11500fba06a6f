package store

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/kv"
	"github.com/paddockfs/paddock/internal/store/disk"
)

func suffixFormat(from int, _ kv.Key, value []byte) []byte {
	return fmt.Appendf(nil, "%s from %d", value, from)
}

func TestRowsAreMigratedOnceWhetherInTheStateOrOnlyInTheLog(t *testing.T) {
	simulate(t, 3, 2, func(t *testing.T, c *cluster) {
		c.config.MigrateRow = suffixFormat
		c.boot()
		c.put(key(0, "state"), "flushed")
		for _, s := range c.servers {
			c.stop(s)
		}
		c.boot()
		c.put(key(1, "log"), "logged")
		c.crash(c.servers...)
		for _, s := range c.servers {
			stamp := disk.File{FS: s.fs, Path: "data/STAMP"}
			text, _ := stamp.Load()
			c.must(stamp.Save(bytes.Replace(text, fmt.Append(nil, `"format":`, paddock.Format), []byte(`"format":1`), 1)))
		}
		for range 2 {
			c.boot()
			c.expect(key(0, "state"), "flushed from 1")
			c.expect(key(1, "log"), "logged from 1")
			c.crash(c.servers...)
		}
	})
}

func TestTheRowsOfAPreparedPartAreMigrated(t *testing.T) {
	s := &Store{config: Config{MigrateRow: suffixFormat}}
	with := func(value string) []byte {
		return encode(&part{Changes: []change{{Key: key(0, "put"), Value: []byte(value)}, {Key: key(0, "deleted")}, maxTime(key(0, "time"), 7)}})
	}
	if got := s.migrateRow(1, []byte(txID{}.key(0, preparedTable)), with("row")); !bytes.Equal(got, with("row from 1")) {
		t.Fatalf("the part became %q", got)
	}
}
