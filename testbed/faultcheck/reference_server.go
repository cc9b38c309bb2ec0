package faultcheck

import (
	"bufio"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// queuedMessageCount absorbs stalls of the reference server's disk, which would otherwise block a script's send and count as its delay.
const queuedMessageCount = 1 << 15

// While the scripts are throttled, these bound what they can send before they block.
const (
	throttleInterval   = 1024 // messages
	throttleBufferSize = 128 << 10
)

// ReferenceServerOptions configures a Reference server.
type ReferenceServerOptions struct {
	Address, Directory string
	// DrainTimeout bounds the wait for a script's last message, which a destroyed host never sends.
	DrainTimeout time.Duration
	// isThrottled, unless nil, blocks the scripts while it returns true.
	isThrottled func() bool
}

// ReferenceServer is the scripts' only peer, and the concurrent writers' hidden service. It saves what each script sends as that script's access log.
type ReferenceServer struct {
	ReferenceServerOptions
	listener        *net.TCPListener
	connections     errgroup.Group
	longScriptCount atomic.Int64
	service         service
}

// StartReferenceServer listens and writes access logs. When ctx ends, it tells every script and every Load to end.
func StartReferenceServer(ctx context.Context, options ReferenceServerOptions) (*ReferenceServer, error) {
	if err := os.MkdirAll(options.Directory, 0o700); err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp4", options.Address)
	if err != nil {
		return nil, err
	}
	w := &ReferenceServer{listener: listener.(*net.TCPListener), ReferenceServerOptions: options}
	w.connections.Go(func() error {
		for {
			connection, err := w.listener.AcceptTCP()
			if errors.Is(err, net.ErrClosed) {
				return nil
			} else if err != nil {
				return err
			}
			w.connections.Go(func() error { w.receiveAccessLog(ctx, connection); return nil })
		}
	})
	return w, nil
}

// GetAddress returns the address on which the reference server listens.
func (w *ReferenceServer) GetAddress() string { return w.listener.Addr().String() }

// WaitUntilConnected waits for scriptCount scripts that last for the whole run.
func (w *ReferenceServer) WaitUntilConnected(ctx context.Context, scriptCount int) error {
	return waitUntilSuccess(ctx, func(context.Context) error {
		if count := w.longScriptCount.Load(); count < int64(scriptCount) {
			return fmt.Errorf("%d of %d scripts connected", count, scriptCount)
		}
		return nil
	})
}

// Close stops listening and waits until every access log is written. The context of StartReferenceServer must have ended.
func (w *ReferenceServer) Close() error {
	err := errors.Join(w.listener.Close(), w.connections.Wait())
	return errors.Join(err, writeJSON(filepath.Join(w.Directory, requestsFile), w.service.requests))
}

// receiveAccessLog ignores errors of the connection: an access log that ends early is incomplete.
func (w *ReferenceServer) receiveAccessLog(ctx context.Context, connection *net.TCPConn) {
	defer connection.Close()
	defer context.AfterFunc(ctx, func() {
		_ = connection.CloseWrite()
		_ = connection.SetReadDeadline(time.Now().Add(w.DrainTimeout))
	})()
	reader := bufio.NewReaderSize(connection, 1<<16)
	if prefix, _ := reader.Peek(1); isRequest(prefix) {
		w.service.serveConcurrentWriter(reader, connection)
		return
	}
	var first greeting
	if binary.Read(reader, binary.LittleEndian, &first) != nil {
		return
	}
	if name := filepath.Base(first.getName()); first.Kind == kindOutput || first.Kind == kindSteal {
		contents, err := io.ReadAll(reader)
		if first.Kind == kindSteal { // the samples of a destroyed host end with an error
			w.connections.Go(func() error { return os.WriteFile(getStealPath(w.Directory, name), contents, 0o600) })
		} else if err == nil {
			w.connections.Go(func() error { return os.WriteFile(getOutputPath(w.Directory, name), contents, 0o600) })
		}
		return
	}
	if first.IterationCount == 0 && first.Kind == kindSingle {
		w.longScriptCount.Add(1)
	}
	if w.isThrottled != nil {
		_ = connection.SetReadBuffer(throttleBufferSize)
	}
	messages := make(chan []byte, queuedMessageCount)
	w.connections.Go(func() error { return w.writeAccessLog(first, messages) })
	defer close(messages)
	reply := make([]byte, len(message{}.Reply))
	for count := int64(1); ; count++ {
		for w.isThrottled != nil && count%throttleInterval == 0 && ctx.Err() == nil && w.isThrottled() {
			sleepUnlessDone(ctx, pollInterval)
		}
		encoded := make([]byte, first.getMessageSize())
		if _, err := io.ReadFull(reader, encoded); err != nil {
			return
		}
		messages <- encoded
		if count == first.IterationCount {
			_ = connection.CloseWrite()
		} else if count%batchSize == 1 {
			rand.Read(reply)
			_, _ = connection.Write(reply)
		}
	}
}

// writeAccessLog consumes all messages, also after an error.
func (w *ReferenceServer) writeAccessLog(first greeting, messages <-chan []byte) error {
	file, err := os.Create(getAccessLogPath(w.Directory, filepath.Base(first.getName())))
	writer := bufio.NewWriterSize(file, 1<<20) // Flush returns its first error
	_ = binary.Write(writer, binary.LittleEndian, first)
	for encoded := range messages {
		_, _ = writer.Write(encoded)
	}
	return errors.Join(err, writer.Flush(), file.Close())
}
