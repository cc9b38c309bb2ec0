// Package grpc_test compares package transport with gRPC on the calls that an agent makes: a request
// with a segment and a short reply, over mutual TLS on loopback. See journal/rpc.md.
//
//	go test -bench . -count 3 -cpu 4
package grpc_test

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/mem"

	"reprise/internal/fleet/pki"
	"reprise/internal/fleet/transport"
)

const protocol = "test/1"

var confirmation = make([]byte, 32)

// sendFunction starts a call, and later sends its result to done.
type sendFunction func(request []byte, done chan<- error)

func requireNoError(b *testing.B, err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

func startTransport(b *testing.B, identity *pki.Identity, listener net.Listener) sendFunction {
	server := transport.Server{Identity: identity, Protocol: protocol, Logger: slog.New(slog.DiscardHandler), HasSmallReply: func([]byte) bool { return true },
		Handler: func(_ pki.Principal, _ []byte, reply func(...[]byte)) { reply(confirmation) }}
	go server.Serve(b.Context(), listener)
	client := transport.NewClient(listener.Addr().String(), protocol, identity.NewClientConfig(pki.RoleWorker, "worker"))
	b.Cleanup(client.Close)
	return func(request []byte, done chan<- error) {
		client.Send([][]byte{request}, func(_ []byte, err error) { done <- err })
	}
}

// rawCodec spares gRPC the cost of protobuf and of a copy.
type rawCodec struct{}

func (rawCodec) Name() string { return "raw" }
func (rawCodec) Marshal(value any) (mem.BufferSlice, error) {
	return mem.BufferSlice{mem.SliceBuffer(value.([]byte))}, nil
}
func (rawCodec) Unmarshal(mem.BufferSlice, any) error { return nil }

func dialGRPC(b *testing.B, identity *pki.Identity, listener net.Listener) *grpc.ClientConn {
	const windowSize = 32 << 20
	server := grpc.NewServer(grpc.Creds(credentials.NewTLS(identity.NewServerConfig())), grpc.ForceServerCodecV2(rawCodec{}),
		grpc.InitialWindowSize(windowSize), grpc.InitialConnWindowSize(windowSize))
	server.RegisterService(&grpc.ServiceDesc{ServiceName: "Store",
		Methods: []grpc.MethodDesc{{MethodName: "Append", Handler: func(_ any, _ context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			return confirmation, decode(nil)
		}}},
		Streams: []grpc.StreamDesc{{StreamName: "Stream", ServerStreams: true, ClientStreams: true, Handler: func(_ any, stream grpc.ServerStream) (err error) {
			for err == nil {
				if err = stream.RecvMsg(nil); err == nil {
					err = stream.SendMsg(confirmation)
				}
			}
			return err
		}}}}, nil)
	go server.Serve(listener)
	b.Cleanup(server.Stop)
	connection, err := grpc.NewClient(listener.Addr().String(), grpc.WithDefaultCallOptions(grpc.ForceCodecV2(rawCodec{})),
		grpc.WithTransportCredentials(credentials.NewTLS(identity.NewClientConfig(pki.RoleWorker, "worker"))))
	requireNoError(b, err)
	b.Cleanup(func() { connection.Close() })
	return connection
}

func startUnary(b *testing.B, identity *pki.Identity, listener net.Listener) sendFunction {
	connection := dialGRPC(b, identity, listener)
	return func(request []byte, done chan<- error) {
		go func() { done <- connection.Invoke(b.Context(), "/Store/Append", request, nil) }()
	}
}

func startStream(b *testing.B, identity *pki.Identity, listener net.Listener) sendFunction {
	stream, err := dialGRPC(b, identity, listener).NewStream(b.Context(), &grpc.StreamDesc{ServerStreams: true, ClientStreams: true}, "/Store/Stream")
	requireNoError(b, err)
	pending := make(chan chan<- error, 1024)
	b.Cleanup(func() { close(pending) })
	go func() {
		for done := range pending {
			done <- stream.RecvMsg(nil)
		}
	}()
	return func(request []byte, done chan<- error) {
		pending <- done
		_ = stream.SendMsg(request) // RecvMsg reports the error
	}
}

func getCPUTime() time.Duration {
	var used unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &used)
	return time.Duration(used.Nano())
}

func measureCalls(b *testing.B, start func(*testing.B, *pki.Identity, net.Listener) sendFunction, size, pendingCount int) {
	directory := b.TempDir()
	authority, err := pki.CreateAuthority(directory)
	requireNoError(b, err)
	identity, err := authority.Issue("worker", pki.RoleWorker, filepath.Join(directory, "worker.pem"))
	requireNoError(b, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(b, err)
	send, request, done := start(b, identity, listener), make([]byte, size), make(chan error, pendingCount)
	for range pendingCount {
		send(request, done)
	}
	requireNoError(b, <-done)
	startTime := getCPUTime()
	for b.Loop() {
		send(request, done)
		requireNoError(b, <-done)
	}
	b.ReportMetric(float64(getCPUTime()-startTime)/float64(b.N), "cpu-ns/op")
	for range pendingCount - 1 {
		requireNoError(b, <-done)
	}
}

func BenchmarkAppend(b *testing.B) {
	for _, load := range []struct{ size, pendingCount int }{{1 << 10, 1}, {1 << 10, 256}, {256 << 10, 8}} {
		for _, candidate := range []struct {
			name  string
			start func(*testing.B, *pki.Identity, net.Listener) sendFunction
		}{{"transport", startTransport}, {"unary", startUnary}, {"stream", startStream}} {
			b.Run(fmt.Sprintf("%dB/%d/%s", load.size, load.pendingCount, candidate.name), func(b *testing.B) { measureCalls(b, candidate.start, load.size, load.pendingCount) })
		}
	}
}
