package wire_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/paddockfs/paddock"
	"github.com/paddockfs/paddock/internal/lab/simnet"
	"github.com/paddockfs/paddock/internal/net/wire"
)

// A blob is a message that is just its bytes.
type blob struct{ bytes []byte }

func (b *blob) MarshalMsg(to []byte) ([]byte, error) { return append(to, b.bytes...), nil }
func (b *blob) Msgsize() int                         { return len(b.bytes) }
func (b *blob) UnmarshalMsg(from []byte) ([]byte, error) {
	b.bytes = from
	return nil, nil
}

var (
	echo  = wire.Method[blob, blob]{ID: 1, Name: "echo", Roles: paddock.AnyRole}
	other = wire.Method[blob, blob]{ID: 2, Name: "other", Roles: paddock.AnyRole}
)

// A rig is a server that echoes, and a client of it.
type rig struct {
	net    *simnet.Net
	node   *simnet.Node
	server *wire.Server
	client *wire.Client
}

func inRig(t *testing.T, test func(*testing.T, *rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{net: simnet.New()}
		r.startServer(t)
		r.client = r.connect(t, "mount1")
		test(t, r)
	})
}

func (r *rig) startServer(t *testing.T) {
	r.node = r.net.Node("server", paddock.RoleServer)
	listener, err := r.node.Listen("server")
	if err != nil {
		t.Fatal(err)
	}
	r.server = wire.NewServer(r.node)
	echo.Handle(r.server, func(_ context.Context, b *blob) (*blob, error) { return b, nil })
	go r.server.Serve(t.Context(), listener)
}

func (r *rig) connect(t *testing.T, name string) *wire.Client {
	client := wire.NewClient(r.net.Node(name, paddock.RoleMount), "server")
	t.Cleanup(client.Close)
	return client
}

// hang makes the other method wait until release is called, and counts its callers.
func (r *rig) hang() (entered *atomic.Int64, release func()) {
	entered, gate := new(atomic.Int64), make(chan struct{})
	other.Handle(r.server, func(ctx context.Context, b *blob) (*blob, error) {
		entered.Add(1)
		select {
		case <-gate:
			return b, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	})
	return entered, func() { close(gate) }
}

func mustEcho(t *testing.T, client *wire.Client, body []byte) {
	t.Helper()
	if reply, err := echo.Call(t.Context(), client, &blob{body}); err != nil || !bytes.Equal(reply.bytes, body) {
		t.Errorf("echo of %d bytes did not come back: %v", len(body), err)
	}
}

func TestConcurrentCallsEachGetTheirOwnReply(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		var callers sync.WaitGroup
		for i := range 200 {
			callers.Go(func() { mustEcho(t, r.client, bytes.Repeat([]byte{byte(i)}, i*i*3)) })
		}
		callers.Wait()
	})
}

func TestASlowCallDoesNotHoldUpLaterOnes(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		_, release := r.hang()
		slow := other.Start(t.Context(), r.client, &blob{[]byte("slow")})
		mustEcho(t, r.client, []byte("fast"))
		time.Sleep(time.Minute) // a server that answers pings is not given up on
		release()
		if reply, err := slow.Wait(t.Context()); err != nil || string(reply.bytes) != "slow" {
			t.Errorf("got %v, %v", reply, err)
		}
	})
}

func TestErrorsKeepTheirCodeAndErrno(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		other.Handle(r.server, func(context.Context, *blob) (*blob, error) {
			return nil, fmt.Errorf("frame 7: %w, %w", paddock.ErrFenced, syscall.ENOSPC)
		})
		_, err := other.Call(t.Context(), r.client, &blob{})
		if !errors.Is(err, paddock.ErrFenced) || paddock.Errno(err) != syscall.ENOSPC || paddock.Transient(err) {
			t.Errorf("got %v", err)
		}
	})
}

func TestAHandlerThatGivesUpLeavesTheOutcomeUnknown(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		other.Handle(r.server, func(context.Context, *blob) (*blob, error) { return nil, context.DeadlineExceeded })
		if _, err := other.Call(t.Context(), r.client, &blob{}); !errors.Is(err, paddock.ErrUnavailable) {
			t.Errorf("got %v", err)
		}
	})
}

func TestASocketsErrnoIsNotMistakenForAnAnswer(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		r.node.Kill()
		if _, err := echo.Call(t.Context(), r.client, &blob{}); !errors.Is(err, paddock.ErrUnavailable) || paddock.Errno(err) != syscall.EIO {
			t.Errorf("got %v", err)
		}
	})
}

func TestAMethodIsRefusedToOtherRoles(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		guarded := wire.Method[blob, blob]{ID: 3, Name: "guarded", Roles: paddock.RoleServer | paddock.RoleAdmin}
		guarded.Handle(r.server, func(context.Context, *blob) (*blob, error) {
			t.Error("the handler ran")
			return nil, nil
		})
		guarded.Roles = paddock.AnyRole // what the caller believes does not matter
		if _, err := guarded.Call(t.Context(), r.client, &blob{}); !errors.Is(err, paddock.ErrDenied) {
			t.Errorf("got %v", err)
		}
		if !guarded.Notify(r.client, &blob{}) {
			t.Error("the notice was not sent")
		}
		mustEcho(t, r.client, nil) // notices are handled before later calls
	})
}

func TestNoticesArriveInOrder(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		var got, want []byte
		other.Handle(r.server, func(_ context.Context, b *blob) (*blob, error) {
			got = append(got, b.bytes...)
			return nil, nil
		})
		mustEcho(t, r.client, nil)
		for i := range byte(200) {
			other.Notify(r.client, &blob{[]byte{i}})
			want = append(want, i)
		}
		mustEcho(t, r.client, nil)
		if !bytes.Equal(got, want) {
			t.Errorf("got %v", got)
		}
	})
}

func TestACallIsNotSentAgainWhenItsConnectionBreaks(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		entered, _ := r.hang()
		pending := other.Start(t.Context(), r.client, &blob{})
		synctest.Wait()
		r.net.Reset("mount1", "server")
		if _, err := pending.Wait(t.Context()); !errors.Is(err, paddock.ErrUnavailable) {
			t.Errorf("got %v", err)
		}
		time.Sleep(time.Second)
		mustEcho(t, r.client, nil)
		if entered.Load() != 1 {
			t.Errorf("the handler ran %d times", entered.Load())
		}
	})
}

func TestASilentPeerIsGivenUpOnAndFoundAgain(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		mustEcho(t, r.client, nil)
		r.node.Vanish()
		began := time.Now()
		if _, err := echo.Call(t.Context(), r.client, &blob{}); !errors.Is(err, paddock.ErrUnavailable) || time.Since(began) > 5*time.Second {
			t.Errorf("got %v after %v", err, time.Since(began))
		}
		r.startServer(t)
		time.Sleep(time.Second)
		mustEcho(t, r.client, nil)
	})
}

func TestARunawayCallerIsToldToWaitAndOthersAreServed(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		entered, release := r.hang()
		calls := make([]wire.Pending[blob], 3000)
		for i := range calls {
			calls[i] = other.Start(t.Context(), r.client, &blob{})
		}
		synctest.Wait()
		mustEcho(t, r.connect(t, "mount2"), []byte("still served"))
		release()
		busy := 0
		for _, call := range calls {
			if _, err := call.Wait(t.Context()); errors.Is(err, paddock.ErrBusy) {
				busy++
			} else if err != nil {
				t.Fatal(err)
			}
		}
		if busy == 0 || int(entered.Load())+busy != len(calls) {
			t.Errorf("of %d calls, %d ran and %d were told to wait", len(calls), entered.Load(), busy)
		}
	})
}

func TestAnOversizedMessageFailsAloneInEitherDirection(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		huge := &blob{make([]byte, wire.MaxMessageBytes+1)}
		other.Handle(r.server, func(context.Context, *blob) (*blob, error) { return huge, nil })
		if _, err := echo.Call(t.Context(), r.client, huge); !errors.Is(err, syscall.EMSGSIZE) {
			t.Errorf("request: %v", err)
		}
		if _, err := other.Call(t.Context(), r.client, &blob{}); !errors.Is(err, syscall.EMSGSIZE) {
			t.Errorf("reply: %v", err)
		}
		mustEcho(t, r.client, huge.bytes[1:])
	})
}

func TestAPeerOfAnotherVersionIsNamedAsSuch(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		listener, err := r.net.Node("future", paddock.RoleServer).Listen("future")
		if err != nil {
			t.Fatal(err)
		}
		defer listener.Close()
		client := wire.NewClient(r.node, "future")
		defer client.Close()
		pending := echo.Start(t.Context(), client, &blob{})
		conn, _ := listener.Accept()
		defer conn.Close()
		conn.Write([]byte{0, 0, 0, 0, 99, 0, 0, 0, 0, 0, 0, 0})
		if _, err := pending.Wait(t.Context()); !errors.Is(err, paddock.ErrVersion) {
			t.Errorf("got %v", err)
		}
	})
}

var frameSeeds = [][]byte{
	{2, 0, 0, 0, paddock.Protocol, 0, 1, 0, 1, 0, 0, 0, 'h', 'i'}, // a call
	{2, 0, 0, 0, paddock.Protocol, 2, 1, 0, 1, 0, 0, 0, 4, 2},     // a failure
	{0, 0, 0, 0, paddock.Protocol, 4, 0, 0, 0, 0, 0, 0},           // a ping
	{0, 0, 0, 0, 9, 0, 1, 0, 1, 0, 0, 0},                          // another version
	{255, 255, 255, 255, paddock.Protocol, 0, 1, 0, 1, 0, 0, 0},   // 4 GiB
	[]byte("GET / HTTP/1.1\r\n\r\n"),
}

func FuzzAServerOutlastsGarbage(f *testing.F) {
	for _, seed := range frameSeeds {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, garbage []byte) {
		inRig(t, func(t *testing.T, r *rig) {
			conn, err := r.net.Node("vandal", paddock.RoleMount).Dial(t.Context(), "server")
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
			conn.Write(garbage)
			synctest.Wait()
			mustEcho(t, r.client, []byte("still here"))
		})
	})
}

func FuzzAClientOutlastsGarbage(f *testing.F) {
	for _, seed := range frameSeeds {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, garbage []byte) {
		synctest.Test(t, func(t *testing.T) {
			net := simnet.New()
			listener, _ := net.Node("vandal", paddock.RoleServer).Listen("vandal")
			defer listener.Close()
			client := wire.NewClient(net.Node("mount1", paddock.RoleMount), "vandal")
			defer client.Close()
			pending := echo.Start(t.Context(), client, &blob{})
			conn, _ := listener.Accept()
			defer conn.Close()
			conn.Write(garbage)
			if reply, err := pending.Wait(t.Context()); err == nil && !bytes.Contains(garbage, reply.bytes) {
				t.Errorf("the reply %q was never sent", reply.bytes)
			}
		})
	})
}

// A bufferedBlob is a blob whose memory is used again.
type bufferedBlob struct {
	blob
	wire.Buffer
}

func TestBuffersAreUsedAgainOnlyOnceTheyAreFree(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		slowEcho := wire.Method[bufferedBlob, bufferedBlob]{ID: 3, Name: "slowEcho", Roles: paddock.AnyRole}
		slowEcho.Handle(r.server, func(_ context.Context, request *bufferedBlob) (*bufferedBlob, error) {
			time.Sleep(time.Duration(request.bytes[0]) * time.Millisecond)
			reply := &bufferedBlob{}
			reply.bytes = reply.Take(len(request.bytes))
			copy(reply.bytes, request.bytes)
			return reply, nil
		})
		var callers sync.WaitGroup
		for caller := range byte(8) {
			callers.Go(func() {
				for _, length := range []int{1, 5 << 10, 5<<10 + 1, 1 << 20, 1<<20 + 1<<10, 1<<20 + 1<<10 + 1, 3 << 20} {
					sent := bytes.Repeat([]byte{caller}, length)
					reply, err := slowEcho.Call(t.Context(), r.client, &bufferedBlob{blob: blob{sent}})
					time.Sleep(10 * time.Millisecond)
					if err != nil || !bytes.Equal(reply.bytes, sent) {
						t.Errorf("%d bytes came back changed (%v)", length, err)
						return
					}
					reply.Free()
				}
			})
		}
		callers.Wait()
	})
}

func TestFileDataLeavesRoomInTheQueueForSmallMessages(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		const pieces = 24
		store := wire.Method[bufferedBlob, blob]{ID: 3, Name: "store", Roles: paddock.AnyRole}
		store.Handle(r.server, func(context.Context, *bufferedBlob) (*blob, error) { return nil, nil })
		if _, err := echo.Call(t.Context(), r.client, &blob{}); err != nil {
			t.Fatal(err)
		}
		resume := r.node.Pause()
		var callers sync.WaitGroup
		for range pieces {
			callers.Go(func() { store.Call(t.Context(), r.client, &bufferedBlob{blob: blob{make([]byte, 1<<20)}}) })
		}
		synctest.Wait()
		if !echo.Notify(r.client, &blob{}) {
			t.Error("file data has filled the queue")
		}
		resume()
		callers.Wait()
	})
}

func TestCallsThatWereGivenUpLeaveTheServer(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		entered, _ := r.hang()
		const calls = 3000 // more than a connection has room for
		for range calls {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			_, err := other.Call(ctx, r.client, &blob{})
			cancel()
			if !errors.Is(err, paddock.ErrUnavailable) {
				t.Fatalf("after %d calls were given up, the next got %v", entered.Load(), err)
			}
		}
		if entered.Load() != calls {
			t.Errorf("%d of %d calls ran", entered.Load(), calls)
		}
	})
}

func TestWaitersLeaveRoomForTheCallThatEndsTheirWait(t *testing.T) {
	for _, waiters := range []struct{ count, bytes int }{{3000, 0}, {200, 1 << 20}} {
		inRig(t, func(t *testing.T, r *rig) {
			r.hang()
			body := &blob{make([]byte, waiters.bytes)}
			for range waiters.count {
				other.Start(t.Context(), r.client, body)
			}
			synctest.Wait()
			mustEcho(t, r.client, []byte("finish"))
		})
	}
}

func TestLastingWorkOutlivesItsCallerButNotItsConnection(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		contexts := make(chan context.Context, 1)
		other.Handle(r.server, func(ctx context.Context, b *blob) (*blob, error) {
			<-ctx.Done()
			contexts <- wire.Lasting(ctx)
			return b, nil
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		other.Call(ctx, r.client, &blob{})
		lasting := <-contexts
		synctest.Wait()
		if lasting.Err() != nil || wire.PeerOf(lasting).Name != "mount1" {
			t.Errorf("the lasting context has the error %v and the peer %v", lasting.Err(), wire.PeerOf(lasting))
		}
		r.client.Close()
		<-lasting.Done()
	})
}
