// This trial sends the same messages over mutual TLS through gRPC, dRPC and wire, and
// reports calls a second and CPU a call. Both ends run in one process, on loopback.
package main

import (
	"context"
	"fmt"
	"log"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tinylib/msgp/msgp"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"storj.io/drpc"
	"storj.io/drpc/drpcconn"
	"storj.io/drpc/drpcserver"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/credential"
	"github.com/paddockfs/paddock/internal/wire"
)

// A blob is every request and reply, so that encoding costs each library the same.
type blob struct{ data []byte }

func (b *blob) Msgsize() int                          { return len(b.data) + 5 }
func (b *blob) MarshalMsg(out []byte) ([]byte, error) { return msgp.AppendBytes(out, b.data), nil }
func (b *blob) UnmarshalMsg(in []byte) (rest []byte, err error) {
	b.data, rest, err = msgp.ReadBytesZC(in)
	return rest, err
}

var answer = &blob{make([]byte, 100)}

// A library serves on a listener, and returns a way to make one node's callers.
type library func(ctx context.Context, n wire.Network, l net.Listener) (node func() (caller func() call))

type call func(*blob) error

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func useWire(ctx context.Context, n wire.Network, l net.Listener) func() func() call {
	method := wire.Method[blob, blob]{ID: 1, Name: "Call", Roles: paddock.AnyRole}
	server := wire.NewServer(n)
	method.Handle(server, func(context.Context, *blob) (*blob, error) { return answer, nil })
	go server.Serve(ctx, l)
	return func() func() call {
		client := wire.NewClient(n, l.Addr().String())
		return func() call {
			return func(b *blob) error { _, err := method.Call(ctx, client, b); return err }
		}
	}
}

type grpcCodec struct{}

func (grpcCodec) Name() string                     { return "msgp" }
func (grpcCodec) Marshal(v any) ([]byte, error)    { return v.(*blob).MarshalMsg(nil) }
func (grpcCodec) Unmarshal(in []byte, v any) error { _, err := v.(*blob).UnmarshalMsg(in); return err }

// useGRPC is tuned: a pool of workers, and fixed windows. TLS is the network's, as for the others.
func useGRPC(ctx context.Context, n wire.Network, l net.Listener) func() func() call {
	const window = 8 << 20
	server := grpc.NewServer(grpc.ForceServerCodec(grpcCodec{}), grpc.NumStreamWorkers(128),
		grpc.InitialWindowSize(window), grpc.InitialConnWindowSize(window))
	server.RegisterService(&grpc.ServiceDesc{ServiceName: "t", HandlerType: (*any)(nil), Methods: []grpc.MethodDesc{{
		MethodName: "Call",
		Handler: func(_ any, _ context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			return answer, decode(new(blob))
		}}}}, nil)
	go server.Serve(l)
	context.AfterFunc(ctx, server.Stop)
	return func() func() call {
		conn := must(grpc.NewClient("passthrough:///"+l.Addr().String(), grpc.WithContextDialer(n.Dial),
			grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultCallOptions(grpc.ForceCodec(grpcCodec{})),
			grpc.WithInitialWindowSize(window), grpc.WithInitialConnWindowSize(window)))
		context.AfterFunc(ctx, func() { conn.Close() })
		return func() call {
			return func(b *blob) error { return conn.Invoke(ctx, "/t/Call", b, new(blob)) }
		}
	}
}

type drpcCodec struct{}

func (drpcCodec) Marshal(m drpc.Message) ([]byte, error) { return m.(*blob).MarshalMsg(nil) }
func (drpcCodec) MarshalAppend(out []byte, m drpc.Message) ([]byte, error) {
	return m.(*blob).MarshalMsg(out)
}
func (drpcCodec) Unmarshal(in []byte, m drpc.Message) error {
	_, err := m.(*blob).UnmarshalMsg(in)
	return err
}

func (c drpcCodec) HandleRPC(stream drpc.Stream, _ string) error {
	if err := stream.MsgRecv(new(blob), c); err != nil {
		return err
	}
	return stream.MsgSend(answer, c)
}

// useDRPC gives each caller a connection, because one carries a single call at a time.
func useDRPC(ctx context.Context, n wire.Network, l net.Listener) func() func() call {
	go drpcserver.New(drpcCodec{}).Serve(ctx, l)
	return func() func() call {
		return func() call {
			conn := drpcconn.New(must(n.Dial(ctx, l.Addr().String())))
			return func(b *blob) error { return conn.Invoke(ctx, "/t/Call", drpcCodec{}, b, new(blob)) }
		}
	}
}

func cpu() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func measure(n wire.Network, use library, nodes, callers, bytes int) string {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	node := use(ctx, n, must(n.Listen("127.0.0.1:0")))
	var calls atomic.Int64
	var stop atomic.Bool
	var running sync.WaitGroup
	for range nodes {
		caller := node()
		for range callers {
			send, request := caller(), &blob{make([]byte, bytes)}
			running.Go(func() {
				for !stop.Load() {
					must(0, send(request))
					calls.Add(1)
				}
			})
		}
	}
	time.Sleep(200 * time.Millisecond)
	before, used, began := calls.Load(), cpu(), time.Now()
	time.Sleep(time.Second)
	done, used, took := calls.Load()-before, cpu()-used, time.Since(began)
	stop.Store(true)
	running.Wait()
	return fmt.Sprintf("%7.0f/s %5.1f us", float64(done)/took.Seconds(), float64(used.Microseconds())/float64(done))
}

func main() {
	dir := must(os.MkdirTemp("", "rpc"))
	defer os.RemoveAll(dir)
	path := filepath.Join(dir, "node.pem")
	text := must(must(credential.NewAuthority("trial")).Issue(wire.Peer{Name: "node", Role: paddock.RoleServer}, time.Hour))
	must(0, os.WriteFile(path, text, 0o600))
	n := must(credential.NewNetwork(path))
	fmt.Println("nodes callers bytes | wire | gRPC | dRPC")
	for _, c := range [][3]int{{1, 1, 100}, {32, 4, 100}, {1, 128, 100}, {32, 4, 30_000}} {
		fmt.Printf("%2d %3d %5d", c[0], c[1], c[2])
		for _, use := range []library{useWire, useGRPC, useDRPC} {
			fmt.Print(" | ", measure(n, use, c[0], c[1], c[2]))
		}
		fmt.Println()
	}
}
