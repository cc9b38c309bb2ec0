package delayproxy

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"sync"
	"testing"
	"time"
)

func createListener(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener
}

// startProxy returns the address of a proxy to a server that calls handle for each connection.
func startProxy(t *testing.T, link *Link, handle func(net.Conn)) string {
	server, proxy := createListener(t), createListener(t)
	go func() {
		for connection, err := server.Accept(); err == nil; connection, err = server.Accept() {
			go func() { defer connection.Close(); handle(connection) }()
		}
	}()
	result := make(chan error)
	go func() { result <- link.Serve(t.Context(), proxy, server.Addr().String()) }()
	t.Cleanup(func() {
		if err := <-result; err != nil {
			t.Error(err)
		}
	})
	return proxy.Addr().String()
}

func dialProxy(t *testing.T, address string) *net.TCPConn {
	connection, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { connection.Close() })
	return connection.(*net.TCPConn)
}

func TestHandshakeAndEachExchangeTakeARoundTrip(t *testing.T) {
	const exchangeCount = 5
	link := &Link{RoundTrip: 10 * time.Millisecond}
	address := startProxy(t, link, func(connection net.Conn) { _, _ = io.Copy(connection, connection) })
	startTime, connection := time.Now(), dialProxy(t, address)
	for index := range byte(exchangeCount) {
		reply := []byte{0xff}
		if _, err := connection.Write([]byte{index}); err != nil {
			t.Fatal(err)
		}
		if _, err := io.ReadFull(connection, reply); err != nil || reply[0] != index {
			t.Fatalf("reply %d is %v, error %v", index, reply, err)
		}
	}
	if duration, minimum := time.Since(startTime), (exchangeCount+1)*link.RoundTrip; duration < minimum {
		t.Errorf("%d exchanges took %v, expected at least %v", exchangeCount, duration, minimum)
	}
}

func TestConnectionsShareTheRateAndDeliverEveryByteAfterAHalfClose(t *testing.T) {
	const connectionCount, byteCount = 4, 1 << 20
	link, expected := &Link{RoundTrip: time.Millisecond, BytesPerSecond: 40 << 20}, make([]byte, byteCount)
	_, _ = rand.Read(expected)
	address := startProxy(t, link, func(connection net.Conn) {
		_, _ = io.Copy(io.Discard, connection)
		_, _ = connection.Write(expected)
	})
	startTime := time.Now()
	var readers sync.WaitGroup
	for range connectionCount {
		connection := dialProxy(t, address)
		if err := connection.CloseWrite(); err != nil {
			t.Fatal(err)
		}
		readers.Go(func() {
			if actual, err := io.ReadAll(connection); err != nil || !bytes.Equal(actual, expected) {
				t.Errorf("received %d bytes that differ from the %d sent, error %v", len(actual), byteCount, err)
			}
		})
	}
	readers.Wait()
	if duration, minimum := time.Since(startTime), 100*time.Millisecond; duration < minimum {
		t.Errorf("the transfers took %v, expected at least %v", duration, minimum)
	}
	if actual := link.GetReceivedBytes(); actual != connectionCount*byteCount {
		t.Errorf("GetReceivedBytes() = %d, expected %d", actual, connectionCount*byteCount)
	}
}
