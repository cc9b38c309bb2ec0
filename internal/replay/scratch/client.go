package scratch

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/decode"
)

const replyTimeout = 30 * time.Second

// Client executes one request at a time on a scratch service. The decoder of its protocol finds the end of each reply.
type Client struct {
	socket  net.Conn
	decoder *decode.Connection
	// answeredSize is the part of sentSize whose requests have a complete reply.
	sentSize, answeredSize int64
	reply                  []byte
	chunkCount             uint64
}

// NewClient takes a connected socket, and a protocol whose replies are framed.
func NewClient(socket net.Conn, spoken *protocol.Protocol) *Client {
	client := &Client{socket: socket}
	client.decoder = decode.NewConnection(decode.Options{Protocol: spoken}, func(request *protocol.Request) {
		if !request.IsNotification {
			client.answeredSize, client.reply = request.Send.End, bytes.Clone(request.Reply.Bytes)
		}
	})
	return client
}

// Execute returns the reply to request. Without a request it waits for a greeting.
func (c *Client) Execute(request []byte) ([]byte, error) {
	const bufferSize = 16 << 10
	if err := c.socket.SetDeadline(time.Now().Add(replyTimeout)); err != nil {
		return nil, err
	}
	_, err := c.socket.Write(request)
	c.sentSize += int64(len(request))
	c.decoder.AddSent(request, c.createTag())
	buffer := make([]byte, bufferSize)
	for err == nil {
		var size int
		size, err = c.socket.Read(buffer)
		c.decoder.AddReceived(buffer[:size], c.createTag())
		if errors.Is(err, io.EOF) && !c.decoder.AwaitsReply() { // the end of the stream may delimit the reply
			c.decoder.MarkEndOfStream()
			c.decoder.Close()
		}
		if c.answeredSize >= c.sentSize {
			return c.reply, nil
		}
	}
	return nil, fmt.Errorf("the scratch service at %s did not answer: %w", c.socket.RemoteAddr(), err)
}

func (c *Client) createTag() protocol.Tag {
	c.chunkCount++
	return protocol.Tag{Access: c.chunkCount}
}

// Close ends the connection.
func (c *Client) Close() error { return c.socket.Close() }
