package hostile

import (
	"bytes"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/api"
	"github.com/paddockfs/paddock/internal/block"
	"github.com/paddockfs/paddock/internal/fs/schema"
	"github.com/paddockfs/paddock/internal/net/credential"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// unserved are the types that are decoded from a disk, or by servers that a farm lacks.
var unserved = []any{
	schema.Inode{}, schema.Entry{}, schema.Extent{}, schema.Xattr{}, schema.Locks{}, schema.Unlinked{}, schema.Owner{}, schema.Dead{},
	schema.Standing{}, schema.Receipt{}, schema.Epoch{}, schema.Arena{}, schema.Tenure{}, schema.BlockServer{}, schema.Scrub{},
	credential.Revocations{}, schema.TrashEntry{},
}

// FuzzEveryDecoder gives the same bytes to the decoder of every request, reply and record.
// Whatever one accepts must encode, and come back the same.
func FuzzEveryDecoder(f *testing.F) {
	var (
		types []reflect.Type
		list  sync.Once
	)
	f.Add([]byte{0xdd, 0xff, 0xff, 0xff, 0xff})       // an array of four thousand million
	f.Add([]byte{0x91, 0xc6, 0xff, 0xff, 0xff, 0xff}) // as many bytes
	f.Add(bytes.Repeat([]byte{0x91}, 1<<12))          // nested deep
	for seed, record := range append(slices.Clone(unserved), api.PublishRequest{}, api.ExtentsReply{}, block.WriteRequest{}) {
		f.Add((&forger{random: rand.New(rand.NewPCG(uint64(seed), 0))}).forge(reflect.TypeOf(record)))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		list.Do(func() { types = everyType(t) })
		for _, each := range types {
			first, second := reflect.New(each).Interface().(wire.Message), reflect.New(each).Interface().(wire.Message)
			if _, err := first.UnmarshalMsg(input); err != nil {
				continue
			}
			encoded, err := first.MarshalMsg(nil)
			if err == nil {
				_, err = second.UnmarshalMsg(encoded)
			}
			if again, _ := second.MarshalMsg(nil); err != nil || len(again) != len(encoded) {
				t.Errorf("%v accepts %x, but not its own encoding of it: %v", each, input, err)
			}
		}
	})
}

func everyType(t *testing.T) (types []reflect.Type) {
	onFarm(t, func(f *farm) {
		for _, m := range f.methods {
			types = append(types, m.Request, m.Reply)
		}
	})
	for _, record := range unserved {
		types = append(types, reflect.TypeOf(record))
	}
	return types
}

// FuzzAMountCannotStopTheServers sends well-formed requests with outrageous contents to every
// method that a mount may call. Afterwards another mount must still be able to publish.
func FuzzAMountCannotStopTheServers(f *testing.F) {
	for seed := range uint64(20) {
		f.Add(seed)
	}
	f.Add(uint64(516)) // publishes bytes beyond its arena's end
	f.Add(uint64(864)) // stretches the bystander's file
	f.Fuzz(func(t *testing.T, seed uint64) {
		onFarm(t, func(f *farm) {
			bystander, vandal := f.mount("bystander"), f.mount("vandal")
			forger := &forger{rand.New(rand.NewPCG(seed, 0)), vandal}
			open := slices.DeleteFunc(f.methods, func(m method) bool { return m.Roles&paddock.RoleMount == 0 || m.Name == api.Leave.Name })
			for range 300 {
				method := open[forger.random.IntN(len(open))]
				vandal.send(method, forger.forge(method.Request))
			}
			must(bystander, api.SetQuota, api.SetQuotaRequest{Change: bystander.change(), Dir: paddock.Root}) // root on any mount may have set one
			bystander.shrinkIfStretched()
			bystander.publish(1)
			f.mount("newcomer")
		})
	})
}

// shrinkIfStretched empties the mount's file if it is too long to append to. Any mount may set any file's size.
func (m *mount) shrinkIfStretched() {
	size := must(m, api.GetAttr, api.InodeRequest{Inode: m.file}).Size
	if size <= math.MaxInt64 && size > math.MaxInt64-uint64(m.piece.Piece.Length) {
		m.Logf("the file was stretched to %d bytes", size)
		must(m, api.SetAttr, api.SetAttrRequest{Change: m.change(), Inode: m.file, Set: api.SetSize})
	}
}

// A forger makes messages. If it has a mount, most of their ids are real, so that they get past the first check.
type forger struct {
	random *rand.Rand
	mount  *mount
}

var (
	edges = []uint64{
		0, 0, 0, 1, 1, 2, 3, 4, 6, 8, 16, 4096, 1 << 20, 1<<20 + 1, math.MaxInt32, math.MaxUint32, 1 << 48, math.MaxInt64 - 1, math.MaxInt64, 1 << 63, math.MaxUint64,
		syscall.S_IFDIR | 0o777, syscall.S_IFREG | 0o666, syscall.S_IFLNK, syscall.S_IFMT,
	}
	words = []string{"a", "a", "b", "b", "user.a", "", ".", "..", "a/b", "\x00", "block", strings.Repeat("n", 255), strings.Repeat("n", 70000)}
)

func (f *forger) forge(of reflect.Type) []byte {
	message := reflect.New(of)
	f.fill(message.Elem())
	body, _ := message.Interface().(wire.Message).MarshalMsg(nil)
	return body
}

func pick[T any](f *forger, choices ...T) T { return choices[f.random.IntN(len(choices))] }

func (f *forger) fill(v reflect.Value) {
	if !v.CanSet() || f.mount != nil && f.random.IntN(8) > 0 && f.fillTruly(v.Addr().Interface()) {
		return
	}
	switch {
	case v.CanUint():
		v.SetUint(pick(f, edges...))
	case v.CanInt():
		v.SetInt(int64(pick(f, edges...)))
	case v.Kind() == reflect.Bool:
		v.SetBool(pick(f, false, true))
	case v.Kind() == reflect.String:
		v.SetString(pick(f, words...))
	case v.Kind() == reflect.Slice:
		n := pick(f, 0, 1, 1, 2, 5)
		v.Set(reflect.MakeSlice(v.Type(), n, n))
		for i := range n {
			f.fill(v.Index(i))
		}
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			f.fill(v.Field(i))
		}
	}
}

// fillTruly fills a field with something that the mount really has, if it is of such a type.
func (f *forger) fillTruly(field any) bool {
	m := f.mount
	switch field := field.(type) {
	case *api.Change:
		*field = m.change()
	case *api.Caller:
	case *paddock.Epoch:
		*field = m.epoch
	case *paddock.Token:
		*field = m.arena.Token
	case *paddock.ArenaID:
		*field = m.arena.Arena
	case *paddock.Inode:
		*field = pick(f, paddock.Root, paddock.Root, m.file, m.file, m.file+pick[paddock.Inode](f, 1, 2, 3), paddock.MakeInode(1, pick[uint64](f, 1, 2, 3)))
	case *schema.SnapshotNumber:
		if len(m.snapshots) == 0 {
			return false
		}
		*field = pick(f, m.snapshots...)
	case *schema.Piece:
		*field = m.piece.Piece
		field.Offset += f.random.Uint64N(64) << 12
	default:
		return false
	}
	return true
}
