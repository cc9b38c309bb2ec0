package transport

import (
	"context"
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"reprise/internal/base/stall"
	"reprise/internal/fleet/pki"
)

// throttleReplies makes the next connection of client pass through a proxy that returns at most 1.6 MB per second.
func throttleReplies(t *testing.T, client *Client) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server, err := net.Dial("tcp", client.address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = listener.Close(), server.Close() })
	client.address = listener.Addr().String()
	go func() {
		accepted, err := listener.Accept()
		if err != nil {
			return
		}
		defer accepted.Close()
		go func() { _, _ = io.Copy(server, accepted) }()
		for ; err == nil; time.Sleep(10 * time.Millisecond) {
			_, err = io.CopyN(accepted, server, 16<<10)
		}
	}()
}

func TestOnlyATransferExtendsATimeout(t *testing.T) {
	const timeout, replySize = 2 * time.Second, 8 << 20
	client := startServer(t, func(_ pki.Principal, request []byte, reply func(...[]byte)) {
		if size, isAnswered := map[string]int{"large": replySize, "small": 10}[string(request)]; isAnswered {
			go reply(make([]byte, size))
		}
	})
	throttleReplies(t, client)
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
			_, _ = client.Call(t.Context(), []byte("small"))
		}
	}()
	if _, err := client.Call(t.Context(), []byte("small")); err != nil {
		t.Fatal(err)
	}
	for request, expected := range map[string]error{"large": nil, "ignored": context.DeadlineExceeded} {
		ctx, cancel := stall.WithTransferTimeout(t.Context(), timeout, client.GetProgress)
		if _, err := client.Call(ctx, []byte(request)); !errors.Is(err, expected) {
			t.Errorf("the call %q gave %v, expected %v", request, err, expected)
		}
		cancel()
	}
}
