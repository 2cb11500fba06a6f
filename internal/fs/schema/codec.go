package schema

import (
	"fmt"
	"hash/crc32"
	"sync"

	"github.com/tinylib/msgp/msgp"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/kv"
)

// format is the first byte of every record.
const format = 1

// A Record is a pointer to one of this package's structs.
type Record interface {
	msgp.MarshalSizer
	msgp.Unmarshaler
}

// Encode returns the stored form of r.
func Encode(r Record) []byte { return appendEncoded(make([]byte, 0, 1+r.Msgsize()), r) }

func appendEncoded(to []byte, r Record) []byte {
	switch record := r.(type) {
	case *Inode:
		stored := *record // which stays on the stack, unless it is passed as a Record
		stored.Sum, stored.TimesSum = record.sum(), record.timesSum()
		return marshalled(stored.MarshalMsg(append(to, format)))
	case *Xattr:
		r = &Xattr{Value: record.Value, Sum: crc32.ChecksumIEEE(record.Value), NameSum: record.NameSum}
	}
	return marshalled(r.MarshalMsg(append(to, format)))
}

func marshal(r Record) []byte { return marshalled(r.MarshalMsg([]byte{format})) }

func marshalled(value []byte, err error) []byte {
	if err != nil {
		panic(err) // records hold only numbers, strings and slices
	}
	return value
}

func unmarshal(value []byte, r Record) error {
	if len(value) == 0 || value[0] != format {
		return fmt.Errorf("%T in an unknown format: %w", r, paddock.ErrCorrupt)
	}
	if rest, err := r.UnmarshalMsg(value[1:]); err != nil || len(rest) > 0 {
		return fmt.Errorf("%T does not decode: %w", r, paddock.ErrCorrupt)
	}
	return nil
}

// Decode is the inverse of Encode.
func Decode(value []byte, r Record) error {
	if err := unmarshal(value, r); err != nil {
		return err
	}
	sound := true
	switch record := r.(type) {
	case *Inode:
		sound = record.Sum == record.sum() && record.TimesSum == record.timesSum()
		record.Sum, record.TimesSum = 0, 0
	case *Xattr:
		sound = record.Sum == crc32.ChecksumIEEE(record.Value)
		record.Sum = 0
	case *Arena:
		sound = len(record.Servers()) == len(record.Copies) // each is in a known state
	}
	if !sound {
		return fmt.Errorf("%T fails its checksum: %w", r, paddock.ErrCorrupt)
	}
	return nil
}

// NewXattr returns the record for an attribute of that name.
func NewXattr(name string, value []byte) *Xattr {
	return &Xattr{Value: value, NameSum: nameSum(name)}
}

// IsNamed reports whether the record may have been stored under that name.
func (x *Xattr) IsNamed(name string) bool { return x.NameSum == nameSum(name) }

func nameSum(name string) uint32 { return crc32.ChecksumIEEE([]byte(name)) }

// The sums of an inode are FNV-1a, a word at a time.
const (
	fnvBasis uint32 = 2166136261
	fnvPrime uint32 = 16777619
)

// sum covers the permissions, the ACLs, the owners, the device and the target, which no other row repeats. They
// could be damaged in memory before the disk's checksum is taken. Fsck can mend the type and the size without one.
func (i *Inode) sum() uint32 {
	sum := fnvBasis
	for _, word := range [...]uint32{i.Mode & 0o7777, i.UID, i.GID, i.Rdev} {
		sum = (sum ^ word) * fnvPrime
	}
	for field, text := range [...]string{i.Target, i.ACL, i.DefaultACL} {
		for at := range len(text) {
			sum = (sum ^ uint32(field)<<8 ^ uint32(text[at])) * fnvPrime
		}
	}
	return sum
}

func (i *Inode) timesSum() uint32 {
	sum := fnvBasis
	for _, time := range [...]int64{i.Atime, i.Mtime, i.Ctime} {
		sum = ((sum^uint32(time))*fnvPrime ^ uint32(time>>32)) * fnvPrime
	}
	return sum
}

// Decoded returns the record in value, or nil if there is none or it is damaged. Unlike Get it dooms no transaction.
func Decoded[T any](value []byte) *T {
	record := new(T)
	if value == nil || Decode(value, any(record).(Record)) != nil {
		return nil
	}
	return record
}

// Put stores r under k.
func Put(tx kv.Tx, k kv.Key, r Record) {
	scratch := scratches.Get().(*[scratchBytes]byte)
	tx.Put(k, appendEncoded(scratch[:0], r))
	scratches.Put(scratch)
}

// scratchBytes is room for most records. A transaction copies what it is given.
const scratchBytes = 2048

var scratches = sync.Pool{New: func() any { return new([scratchBytes]byte) }}

// A Keeper is a transaction whose records nobody changes, so that each need be decoded only once.
type Keeper interface {
	// Kept returns a place that lasts as long as the value that Get last returned.
	Kept() *any
}

// Get returns the record under k, or nil. One that does not decode dooms the transaction.
func Get[T any](tx kv.Tx, k kv.Key) *T {
	value := tx.Get(k)
	if value == nil {
		return nil
	}
	keeper, ok := tx.(Keeper)
	if !ok {
		return decodeIn(tx, k, value, new(T))
	}
	kept := keeper.Kept()
	record, _ := (*kept).(*T)
	if record == nil {
		record = decodeIn(tx, k, value, new(T))
		*kept = record
	}
	return record
}

// A Row is a record with its key.
type Row[T any] struct {
	Key    kv.Key
	Record *T
}

// Scan returns the first records of r, limit at most. One that does not decode dooms the transaction.
func Scan[T any](tx kv.Tx, r kv.Range, limit int) []Row[T] {
	pairs := tx.Scan(r, limit)
	rows, records := make([]Row[T], len(pairs)), make([]T, len(pairs))
	for i, pair := range pairs {
		if rows[i] = (Row[T]{pair.Key, decodeIn(tx, pair.Key, pair.Value, &records[i])}); rows[i].Record == nil {
			return nil
		}
	}
	return rows
}

func decodeIn[T any](tx kv.Tx, k kv.Key, value []byte, record *T) *T {
	if err := Decode(value, any(record).(Record)); err != nil {
		tx.Fail(fmt.Errorf("key %q: %w", k, err))
		return nil
	}
	return record
}

// GetCounter returns the counter under k, or nil. One that is damaged dooms the transaction.
func GetCounter(tx kv.Tx, k kv.Key) []byte {
	value := tx.Get(k)
	if value != nil && !kv.IsCounter(value) {
		tx.Fail(fmt.Errorf("key %q: the counter fails its checksum: %w", k, paddock.ErrCorrupt))
	}
	return value
}

// Read returns the counter's value in p.
func (c Counter) Read(tx kv.Tx, p paddock.Partition) int64 { return kv.Counter(tx.Get(c.Key(p))) }

// Next raises the counter in p by n, and returns its new value.
func (c Counter) Next(tx kv.Tx, p paddock.Partition, n int64) int64 {
	next := c.Read(tx, p) + n
	tx.Put(c.Key(p), kv.CounterValue(next))
	return next
}

// Set gives the counter in p a value.
func (c Counter) Set(tx kv.Tx, p paddock.Partition, value int64) {
	tx.Put(c.Key(p), kv.CounterValue(value))
}

// NextUnused is Next for a counter of the control partition that numbers the rows of the tables.
// It also passes every number that they have, so a counter that was damaged gives out none twice.
func (c Counter) NextUnused(tx kv.Tx, tables ...Table) int64 {
	last := c.Read(tx, paddock.Control)
	for _, table := range tables {
		kv.ScanAll(tx, table.Between(paddock.Control, uint64(last)+1, MaxNumber), func(k kv.Key, _ []byte) {
			last = max(last, int64(Number[uint64](k, 0)))
		})
	}
	c.Set(tx, paddock.Control, last+1)
	return last + 1
}

// MaxNumber is beyond any epoch, arena or token. A row that has so great a number is damaged, and raises no counter.
const MaxNumber = 1 << 60
