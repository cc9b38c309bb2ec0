// Package delayproxy forwards TCP connections over an emulated link with a round trip and a rate.
// It needs no privilege and no queueing discipline. It emulates neither packet loss nor slow start.
package delayproxy

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	maxChunkSize = 64 << 10
	// maxQueuedChunkCount bounds the chunks in flight in one direction of a connection, as a TCP window does.
	maxQueuedChunkCount = 4096
	// maxBacklog bounds how long accepted bytes wait for the link, so that one connection cannot starve the others.
	maxBacklog = 4 * time.Millisecond
)

// Link is one client's link to any number of servers. Its connections share its rate.
// The zero value forwards without delay.
type Link struct {
	RoundTrip time.Duration
	// BytesPerSecond is the rate of each direction. 0 is unlimited.
	BytesPerSecond float64

	upstream, downstream direction
}

type direction struct {
	mutex     sync.Mutex
	idleTime  time.Time // when the link will have transmitted every accepted byte
	byteCount atomic.Int64
}

// chunk is the result of one read.
type chunk struct {
	data        []byte
	err         error
	arrivalTime time.Time
}

// GetReceivedBytes returns the number of bytes that the servers have sent to the client.
func (l *Link) GetReceivedBytes() int64 { return l.downstream.byteCount.Load() }

// Serve forwards the connections of listener to targetAddress until ctx ends. It closes listener and every connection.
func (l *Link) Serve(ctx context.Context, listener net.Listener, targetAddress string) error {
	var connections sync.WaitGroup
	defer connections.Wait()
	serveContext, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(serveContext, func() { listener.Close() })
	for {
		client, err := listener.Accept()
		if ctx.Err() != nil && err != nil {
			return nil
		} else if err != nil {
			return err
		}
		connections.Go(func() { l.forwardConnection(serveContext, client, targetAddress) })
	}
}

func (l *Link) forwardConnection(ctx context.Context, client net.Conn, targetAddress string) {
	defer client.Close()
	sleepUntil(ctx, time.Now().Add(l.RoundTrip)) // the TCP handshake
	server, err := new(net.Dialer).DialContext(ctx, "tcp", targetAddress)
	if err != nil {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { client.Close(); server.Close() })
	var tasks sync.WaitGroup
	startCopy := func(path *direction, destination, source net.Conn) {
		chunks := make(chan chunk, maxQueuedChunkCount)
		tasks.Go(func() { l.readChunks(ctx, path, source, chunks) })
		tasks.Go(func() {
			if writeChunks(ctx, destination, chunks) != nil {
				cancel()
			}
		})
	}
	startCopy(&l.upstream, server, client)
	startCopy(&l.downstream, client, server)
	tasks.Wait()
}

// reserveTransmission returns the time at which the link will have transmitted byteCount more bytes.
func (d *direction) reserveTransmission(byteCount int, bytesPerSecond float64) time.Time {
	d.byteCount.Add(int64(byteCount))
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if now := time.Now(); now.After(d.idleTime) {
		d.idleTime = now
	}
	if bytesPerSecond > 0 {
		d.idleTime = d.idleTime.Add(time.Duration(float64(byteCount) / bytesPerSecond * float64(time.Second)))
	}
	return d.idleTime
}

func (l *Link) readChunks(ctx context.Context, path *direction, source io.Reader, chunks chan<- chunk) {
	defer close(chunks)
	buffer := make([]byte, maxChunkSize)
	for {
		byteCount, err := source.Read(buffer)
		sentTime := path.reserveTransmission(byteCount, l.BytesPerSecond)
		select {
		case chunks <- chunk{bytes.Clone(buffer[:byteCount]), err, sentTime.Add(l.RoundTrip / 2)}:
		case <-ctx.Done():
			return
		}
		if err != nil {
			return
		}
		sleepUntil(ctx, sentTime.Add(-maxBacklog))
	}
}

// writeChunks passes on the end of the stream as a half-close, and returns any other error of either side.
func writeChunks(ctx context.Context, destination net.Conn, chunks <-chan chunk) error {
	for next := range chunks {
		sleepUntil(ctx, next.arrivalTime)
		if _, err := destination.Write(next.data); err != nil {
			return err
		}
		if socket, isTCP := destination.(*net.TCPConn); isTCP && errors.Is(next.err, io.EOF) {
			return socket.CloseWrite()
		} else if next.err != nil {
			return next.err
		}
	}
	return nil
}

func sleepUntil(ctx context.Context, deadline time.Time) {
	if duration := time.Until(deadline); duration > 0 {
		select {
		case <-time.After(duration):
		case <-ctx.Done():
		}
	}
}
