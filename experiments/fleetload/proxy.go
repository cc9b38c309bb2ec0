package main

import (
	"bytes"
	"net"
	"time"
)

// serveProxy forwards the connections to listenAddress, with delay in each direction.
func serveProxy(listenAddress, targetAddress string, delay time.Duration) {
	listener := requireValue(net.Listen("tcp", listenAddress))
	go func() {
		for {
			client := requireValue(listener.Accept())
			server, err := net.Dial("tcp", targetAddress)
			if err != nil {
				_ = client.Close()
				continue
			}
			go copyWithDelay(server, client, delay)
			go copyWithDelay(client, server, delay)
		}
	}()
}

func copyWithDelay(target, source net.Conn, delay time.Duration) {
	type chunk struct {
		data    []byte
		dueTime time.Time
	}
	chunks := make(chan chunk, 512)
	go func() {
		defer close(chunks)
		for buffer := make([]byte, 32<<10); ; {
			size, err := source.Read(buffer)
			if err != nil {
				return
			}
			chunks <- chunk{bytes.Clone(buffer[:size]), time.Now().Add(delay)}
		}
	}()
	defer target.Close()
	for next := range chunks {
		time.Sleep(time.Until(next.dueTime))
		if _, err := target.Write(next.data); err != nil {
			_ = source.Close()
		}
	}
}
