// Command transport compares package rpc with unary gRPC and with batched gRPC
// streams. Client and server share one process and use TLS 1.3 on loopback.
package main

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"net"
	"net/http/httptest"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/mem"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/rpc"
)

const replyBytes = 64

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// rawCodec spares gRPC all serialization, and receives into pooled buffers.
type rawCodec struct{}

func (rawCodec) Name() string { return "raw" }
func (rawCodec) Marshal(value any) (mem.BufferSlice, error) {
	return mem.BufferSlice{mem.SliceBuffer(value.([]byte))}, nil
}
func (rawCodec) Unmarshal(data mem.BufferSlice, value any) error {
	buffer := rpc.GetBuffer(data.Len())
	data.CopyTo(buffer)
	*value.(*[]byte) = buffer
	return nil
}

// answerBatch replies to concatenated requests, each of which starts with its length.
func answerBatch(batch []byte) (replies []byte) {
	defer rpc.ReleaseBuffer(batch)
	for ; len(batch) > 0; batch = batch[binary.LittleEndian.Uint32(batch):] {
		replies = append(replies, batch[:replyBytes]...)
	}
	return replies
}

func connectGRPC() *grpc.ClientConn {
	const window, buffer = 64 << 20, 256 << 10
	issuer := httptest.NewTLSServer(nil)
	issuer.Close()
	secure := credentials.NewTLS(&tls.Config{Certificates: issuer.TLS.Certificates, InsecureSkipVerify: true})
	server := grpc.NewServer(grpc.Creds(secure), grpc.ForceServerCodecV2(rawCodec{}), grpc.NumStreamWorkers(64), grpc.MaxRecvMsgSize(window),
		grpc.StaticStreamWindowSize(window), grpc.StaticConnWindowSize(window), grpc.WriteBufferSize(buffer), grpc.ReadBufferSize(buffer))
	server.RegisterService(&grpc.ServiceDesc{
		ServiceName: "echo",
		Methods: []grpc.MethodDesc{{MethodName: "unary", Handler: func(_ any, _ context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			var request []byte
			err := decode(&request)
			return answerBatch(request), err
		}}},
		Streams: []grpc.StreamDesc{{StreamName: "stream", ServerStreams: true, ClientStreams: true, Handler: func(_ any, stream grpc.ServerStream) error {
			for {
				var batch []byte
				requireValue(0, stream.RecvMsg(&batch))
				requireValue(0, stream.SendMsg(answerBatch(batch)))
			}
		}}},
	}, nil)
	listener := requireValue(net.Listen("tcp", "127.0.0.1:0"))
	go server.Serve(listener)
	return requireValue(grpc.NewClient("passthrough:///"+listener.Addr().String(), grpc.WithNoProxy(), grpc.WithTransportCredentials(secure),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(rawCodec{})), grpc.WithStaticStreamWindowSize(window), grpc.WithStaticConnWindowSize(window),
		grpc.WithWriteBufferSize(buffer), grpc.WithReadBufferSize(buffer)))
}

func startUnary() func([]byte) {
	conn := connectGRPC()
	return func(request []byte) {
		requireValue(0, conn.Invoke(context.Background(), "/echo/unary", request, new([]byte)))
	}
}

// startBatched matches replies by order, so it has no call table, cancellation or errors to pay for.
func startBatched() func([]byte) {
	type call struct {
		request []byte
		done    chan struct{}
	}
	stream := requireValue(connectGRPC().NewStream(context.Background(), &grpc.StreamDesc{ServerStreams: true, ClientStreams: true}, "/echo/stream"))
	queued, pending := make(chan call, 1024), make(chan call, 1024)
	go func() {
		for first := range queued {
			runtime.Gosched()
			batch := first.request
			for pending <- first; len(batch) < 256<<10 && len(queued) > 0; {
				next := <-queued
				batch = append(batch, next.request...)
				pending <- next
			}
			requireValue(0, stream.SendMsg(batch))
		}
	}()
	go func() {
		for {
			var replies []byte
			requireValue(0, stream.RecvMsg(&replies))
			for range len(replies) / replyBytes {
				close((<-pending).done)
			}
		}
	}()
	return func(request []byte) {
		done := make(chan struct{})
		queued <- call{request, done}
		<-done
	}
}

func startFramed() func([]byte) {
	config := rpc.Config{Network: requireValue(rpc.NewSecureNetwork("secret of the experiment")), ListenAddress: "127.0.0.1:0"}
	client, server := requireValue(rpc.NewTransport(config)), requireValue(rpc.NewTransport(config))
	server.HandleAsync(rpc.MethodBaseNode, func(_ clustermap.NodeID, request []byte, respond func([]byte, error)) {
		respond(answerBatch(request), nil)
	})
	return func(request []byte) {
		requireValue(client.CallAddress(context.Background(), server.GetAddress(), rpc.ClassInteractive, rpc.MethodBaseNode, request))
	}
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	requireValue(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func measureCalls(call func([]byte), requestBytes, callerCount int) string {
	request := make([]byte, requestBytes)
	binary.LittleEndian.PutUint32(request, uint32(requestBytes))
	call(request)
	var count atomic.Int64
	var stopped atomic.Bool
	var callers sync.WaitGroup
	start, startCPU := time.Now(), getCPUTime()
	time.AfterFunc(time.Second, func() { stopped.Store(true) })
	for range callerCount {
		callers.Go(func() {
			for ; !stopped.Load(); count.Add(1) {
				call(request)
			}
		})
	}
	callers.Wait()
	calls := float64(count.Load())
	return fmt.Sprintf("%8.0f/s %7.1f us", calls/time.Since(start).Seconds(), float64((getCPUTime()-startCPU).Microseconds())/calls)
}

func main() {
	defer runtime.KeepAlive(make([]byte, 64<<20)) // as in the server
	framed, batched, unary := startFramed(), startBatched(), startUnary()
	for _, shape := range [][2]int{{256, 1}, {256, 16}, {256, 256}, {1 << 20, 8}} {
		for range 3 {
			fmt.Printf("%7d B x %3d  framed %s  batched %s  unary %s\n", shape[0], shape[1],
				measureCalls(framed, shape[0], shape[1]), measureCalls(batched, shape[0], shape[1]), measureCalls(unary, shape[0], shape[1]))
		}
	}
}
