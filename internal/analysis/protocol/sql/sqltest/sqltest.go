// Package sqltest starts real PostgreSQL and MariaDB servers for tests, and has a client that returns each
// exchange as bytes and as the request that the decoder makes of them.
package sqltest

import (
	"encoding/binary"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/decode"
	"reprise/testbed/require"
	"reprise/testbed/services"
)

// The names of the protocols.
const (
	PostgreSQL = "postgres"
	MySQL      = "mysql"
)

// Server has an empty database "fleet", and accepts the user "fleet" without a password.
type Server struct {
	Address  string
	Protocol *protocol.Protocol
}

// StartServer starts a server of the protocol, and stops it at the end of the test. mariadbOptions are further arguments of MariaDB.
func StartServer(t *testing.T, protocolName string, mariadbOptions ...string) *Server {
	t.Helper()
	program := services.Program{Name: "mariadb", GetCommands: func(port string) (server, probe []string) {
		const start = `exec /usr/sbin/mariadbd --no-defaults --datadir="$PWD" --tmpdir="$PWD" --socket="$PWD/socket" --bind-address=127.0.0.1 --port="$0"` +
			` --skip-grant-tables --innodb-flush-log-at-trx-commit=0 --innodb-log-file-size=16M --gdb "$@"` // --gdb lets SIGINT end it, and a server that starts empties its tmpdir
		return append([]string{"sh", "-c", start, port}, mariadbOptions...), []string{"mariadb", "--no-defaults", "-h", "127.0.0.1", "-P", port, "-e", "CREATE DATABASE fleet"}
	}}
	if protocolName == PostgreSQL {
		directories, _ := filepath.Glob("/usr/lib/postgresql/*/bin")
		if len(directories) == 0 {
			t.Fatal("no directory matches /usr/lib/postgresql/*/bin; install the package postgresql")
		}
		binaries := directories[0]
		program = services.Program{Name: "postgres", SetupCommands: [][]string{{binaries + "/initdb", "-D", "data", "-U", "fleet", "--no-sync", "--auth", "trust"}},
			GetCommands: func(port string) (server, probe []string) {
				return []string{binaries + "/postgres", "-D", "data", "-F", "-h", "127.0.0.1", "-p", port, "-k", ""},
					[]string{binaries + "/createdb", "-h", "127.0.0.1", "-p", port, "-U", "fleet", "fleet"}
			}}
	}
	set, err := services.Start(t.Context())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, set.Stop()) })
	port, err := set.StartProgram(t.Context(), program)
	require.NoError(t, err)
	selected, err := decode.FindProtocol(protocolName)
	require.NoError(t, err)
	return &Server{"127.0.0.1:" + port, selected}
}

// Exchange is one request and its reply.
type Exchange struct {
	Greeting           []byte // what MySQL sends before the handshake
	Sent, Reply        []byte
	Summary            string
	ErrorClass         protocol.ErrorClass
	Operations         []protocol.Operation
	PossibleOperations []protocol.Operation
	Transaction        protocol.Transaction
	IsFailed           bool
}

// Client is one connection.
type Client struct {
	// Handshake opened the connection.
	Handshake Exchange

	t       *testing.T
	server  *Server
	socket  net.Conn
	decoder *decode.Connection
	current Exchange
}

// Connect returns a client that is closed at the end of the test.
func (s *Server) Connect(t *testing.T) *Client {
	t.Helper()
	socket, err := net.Dial("tcp", s.Address)
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	client := &Client{t: t, server: s, socket: socket}
	client.decoder = decode.NewConnection(decode.Options{Protocol: s.Protocol}, func(request *protocol.Request) {
		if request.IsNotification {
			client.current.Greeting = slices.Clone(request.Reply.Bytes)
			return
		}
		client.current.Reply = slices.Clone(request.Reply.Bytes)
		client.current.ErrorClass, client.current.Transaction = request.ErrorClass, request.Transaction
		client.current.Summary, client.current.IsFailed = request.GetSummary(), request.Outcome == protocol.OutcomeFailed
		for index := range request.PossibleOperations {
			client.current.PossibleOperations = append(client.current.PossibleOperations, request.PossibleOperations[index].Clone())
		}
		for index := range request.Operations {
			client.current.Operations = append(client.current.Operations, request.Operations[index].Clone())
		}
	})
	startup, err := (&pgproto3.StartupMessage{ProtocolVersion: pgproto3.ProtocolVersion30, Parameters: map[string]string{"user": "fleet"}}).Encode(nil)
	require.NoError(t, err)
	if s.Protocol.Name == MySQL {
		const capabilities, sequenceNumber, utf8 = 0x3_8209, 1, 45 // a database, protocol 4.1, and several statements and results
		response := slices.Concat(binary.LittleEndian.AppendUint32(nil, capabilities), []byte{0, 0, 0, 1, utf8}, make([]byte, 23), []byte("fleet\x00\x00fleet\x00"))
		startup = append([]byte{byte(len(response)), 0, 0, sequenceNumber}, response...)
	}
	client.SendBytes(startup)
	client.Handshake = client.ReadReply()
	return client
}

// Close ends the session, and returns once the server has closed the connection too.
func (c *Client) Close() {
	if stream, isStream := c.socket.(*net.TCPConn); isStream && stream.CloseWrite() == nil {
		c.AwaitClose()
	}
	c.socket.Close()
}

// AwaitClose discards what the server sends until it closes the connection.
func (c *Client) AwaitClose() {
	c.t.Helper()
	require.NoError(c.t, c.socket.SetReadDeadline(time.Now().Add(time.Minute)))
	if _, err := io.Copy(io.Discard, c.socket); os.IsTimeout(err) {
		c.t.Fatal(err)
	}
}

// SendBytes sends a request without waiting for its reply.
func (c *Client) SendBytes(request []byte) {
	c.t.Helper()
	_, err := c.socket.Write(request)
	require.NoError(c.t, err)
	c.current = Exchange{Sent: request}
	c.decoder.AddSent(request, protocol.Tag{})
}

// SendStatement sends text without waiting for its reply.
func (c *Client) SendStatement(text string) {
	c.SendBytes(c.server.Protocol.Trials.EncodeStatement(text))
}

// ReadReply completes the last request.
func (c *Client) ReadReply() Exchange {
	c.t.Helper()
	require.NoError(c.t, c.socket.SetReadDeadline(time.Now().Add(time.Minute)))
	for buffer := make([]byte, 4096); c.current.Summary == ""; {
		size, err := c.socket.Read(buffer)
		require.NoError(c.t, err)
		c.decoder.AddReceived(buffer[:size], protocol.Tag{})
	}
	return c.current
}

// RunStatement returns the exchange, whether or not the statement failed.
func (c *Client) RunStatement(text string) Exchange {
	c.t.Helper()
	c.SendStatement(text)
	return c.ReadReply()
}

// RequireStatement ends the test if the statement fails.
func (c *Client) RequireStatement(text string) Exchange {
	c.t.Helper()
	exchange := c.RunStatement(text)
	if exchange.IsFailed || exchange.ErrorClass != protocol.ErrorNone {
		c.t.Fatal(exchange.Summary)
	}
	return exchange
}
