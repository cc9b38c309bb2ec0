package transport

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"net"
	"path/filepath"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"reprise/internal/fleet/pki"
)

const testProtocol = "test/1"

func issueIdentity(t *testing.T) *pki.Identity {
	directory := t.TempDir()
	authority, err := pki.CreateAuthority(directory)
	if err != nil {
		t.Fatal(err)
	}
	identity, err := authority.Issue("worker", pki.RoleWorker, filepath.Join(directory, "worker.pem"))
	if err != nil {
		t.Fatal(err)
	}
	return identity
}

// startServer returns a client of a new server.
func startServer(t *testing.T, handler Handler) *Client {
	identity := issueIdentity(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := Server{Identity: identity, Protocol: testProtocol, Handler: handler, Logger: slog.New(slog.DiscardHandler)}
	var serving sync.WaitGroup
	serving.Go(func() { server.Serve(t.Context(), listener) })
	client := NewClient(listener.Addr().String(), testProtocol, identity.NewClientConfig(pki.RoleWorker, "worker"))
	t.Cleanup(serving.Wait)
	t.Cleanup(client.Close)
	return client
}

func echoRequest(_ pki.Principal, request []byte, reply func(...[]byte)) { go reply(request) }

func TestRequestsArriveInOrderAndRepliesMatch(t *testing.T) {
	nextIndex := 0
	client := startServer(t, func(caller pki.Principal, request []byte, reply func(...[]byte)) {
		if expected := strconv.Itoa(nextIndex); string(request) != expected || caller.Name != "worker" {
			t.Errorf("request is %q from %q, expected %q", request, caller.Name, expected)
		}
		nextIndex++
		echoRequest(caller, request, reply)
	})
	var calls sync.WaitGroup
	for index := range 10 * maxConnectionCalls {
		calls.Add(1)
		client.Send([][]byte{[]byte(strconv.Itoa(index))}, func(reply []byte, err error) {
			defer calls.Done()
			if err != nil || string(reply) != strconv.Itoa(index) {
				t.Errorf("reply %d is %q, %v", index, reply, err)
			}
		})
	}
	calls.Wait()
}

func TestOversizedMessagesAreRefused(t *testing.T) {
	client := startServer(t, echoRequest)
	if _, err := client.Call(t.Context(), make([]byte, MaxMessageSize), []byte{0}); err == nil {
		t.Error("client sent an oversized request")
	}
	connection, err := (&tls.Dialer{Config: client.config}).DialContext(t.Context(), "tcp", client.address)
	if err == nil {
		defer connection.Close()
		_, err = connection.Write(bytes.Repeat([]byte{0xff}, frameHeaderSize))
	}
	if err != nil {
		t.Fatal(err)
	}
	if reply, _ := io.ReadAll(connection); len(reply) != 0 {
		t.Errorf("server answered an oversized frame with %q", reply)
	}
	if reply, err := client.Call(t.Context(), make([]byte, MaxMessageSize)); err != nil || len(reply) != MaxMessageSize {
		t.Errorf("largest request gave %d bytes, %v", len(reply), err)
	}
}

func TestStalledSendersHoldUpNoSmallRequest(t *testing.T) {
	client := startServer(t, func(_ pki.Principal, _ []byte, reply func(...[]byte)) { reply() })
	const sentSize = 1 << 10
	var stalled []net.Conn
	for range 2 * maxPoolBytes / MaxMessageSize {
		connection, err := (&tls.Dialer{Config: client.config}).DialContext(t.Context(), "tcp", client.address)
		if err == nil {
			defer connection.Close()
			_, err = connection.Write(append(binary.LittleEndian.AppendUint32(nil, MaxMessageSize), make([]byte, 8+sentSize)...))
		}
		if stalled = append(stalled, connection); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := client.Call(t.Context(), []byte("small")); err != nil {
		t.Fatal(err)
	}
	// The server has not had to close a connection to make room.
	if _, err := stalled[0].Write(make([]byte, MaxMessageSize-sentSize)); err != nil {
		t.Fatal(err)
	}
	if _, _, err := readFrameHeader(stalled[0]); err != nil {
		t.Error(err)
	}
}

func TestQueueForASilentServerIsBounded(t *testing.T) {
	client := startServer(t, func(pki.Principal, []byte, func(...[]byte)) {})
	const callCount = 16
	results, request := make(chan error, callCount), make([]byte, MaxMessageSize)
	for range callCount {
		client.Send([][]byte{request}, func(_ []byte, err error) { results <- err })
	}
	if err := <-results; !errors.Is(err, errQueueFull) {
		t.Errorf("first result is %v, expected %v", err, errQueueFull)
	}
	client.Close()
	for range callCount - 1 {
		if err := <-results; err == nil {
			t.Error("a call succeeded without a reply")
		}
	}
	if _, err := client.Call(context.Background()); !errors.Is(err, net.ErrClosed) {
		t.Errorf("call after Close gave %v", err)
	}
}

// newPipeClient returns the client's end of a connection that a server is serving, before the handshake.
func newPipeClient(t *testing.T) *tls.Conn {
	identity := issueIdentity(t)
	server, config := Server{Protocol: testProtocol}, identity.NewServerConfig()
	config.NextProtos = []string{testProtocol}
	clientEnd, serverEnd := net.Pipe()
	go func() {
		_ = server.serveConnection(t.Context(), tls.Server(newSocket(serverEnd), config), serverMemory{}, func() {})
	}()
	return tls.Client(clientEnd, NewClient("", testProtocol, identity.NewClientConfig(pki.RoleWorker, "")).config)
}

func TestServerAcceptsASlowHandshakeAndBoundsASilentOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slow, silent := newPipeClient(t), newPipeClient(t)
		time.Sleep(2 * stallTimeout)
		if err := slow.Handshake(); err != nil {
			t.Errorf("handshake after %v: %v", 2*stallTimeout, err)
		}
		time.Sleep(handshakeTimeout)
		if silent.Handshake() == nil {
			t.Errorf("the server waited for more than %v", handshakeTimeout)
		}
	})
}

func FuzzReadFrameHeader(f *testing.F) {
	var encoded bytes.Buffer
	writer := bufio.NewWriter(&encoded)
	writeFrame(writer, frame{callID: 1, parts: [][]byte{{2}}})
	if err := writer.Flush(); err != nil {
		f.Fatal(err)
	}
	f.Add(encoded.Bytes())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if _, size, err := readFrameHeader(bytes.NewReader(encoded)); err == nil && (size < 0 || size > MaxMessageSize) {
			t.Errorf("accepted size %d", size)
		}
	})
}
