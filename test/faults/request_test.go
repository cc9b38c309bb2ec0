package faults

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"reprise/testbed/faultcheck"
	"reprise/testbed/require"
)

const (
	maxMessageSize = 16 << 20
	// responseTimeout turns a node that never responds into a failure.
	responseTimeout = 2 * time.Minute
)

// dialStore connects to the fleet's first store with the agent's identity.
func dialStore(t *testing.T, fleet *faultcheck.Fleet) net.Conn {
	t.Helper()
	contents, err := os.ReadFile(getIdentityPath(fleet.GetHost(), "agent"))
	require.NoError(t, err)
	identity, err := tls.X509KeyPair(contents, contents)
	require.NoError(t, err)
	authorities := x509.NewCertPool()
	authorities.AppendCertsFromPEM(contents)
	connection, err := tls.Dial("tcp", fleet.GetStoreAddress(), &tls.Config{Certificates: []tls.Certificate{identity}, RootCAs: authorities,
		ServerName: "store.reprise.invalid", NextProtos: []string{"reprise-store/1"}, MinVersion: tls.VersionTLS13})
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	require.NoError(t, connection.SetDeadline(time.Now().Add(responseTimeout)))
	return connection
}

func encodeFrameHeader(size int) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(nil, uint32(size)), 1)
}

// requireStoreError requires a response with a nonzero code and a message.
func requireStoreError(t *testing.T, connection net.Conn, request []byte) {
	t.Helper()
	_, err := connection.Write(slices.Concat(encodeFrameHeader(len(request)), request))
	require.NoError(t, err)
	header := encodeFrameHeader(0)
	_, err = io.ReadFull(connection, header)
	require.NoError(t, err)
	response := make([]byte, binary.LittleEndian.Uint32(header))
	_, err = io.ReadFull(connection, response)
	require.NoError(t, err)
	messageSize, prefixSize := binary.Uvarint(response[1:])
	if response[0] == 0 || messageSize == 0 {
		t.Errorf("request %.40x got the response %.80q, expected an error", request, response)
	}
	t.Logf("request of %d bytes: %.120q", len(request), response[1+prefixSize:][:messageSize])
}

func TestDamagedStoreRequestIsRefused(t *testing.T) {
	t.Parallel()
	fleet, recording := recordSecret(t)
	// An append to the agent's stream "s" of run "r" at position 0, up to its number of prefixes.
	appendFields := slices.Concat([]byte("\x01\x01r\x01\x07agent s\x00"), make([]byte, 49+4))
	hugeCount, largest := binary.AppendUvarint(nil, 1<<40), generateBytes(maxMessageSize)
	connection := dialStore(t, fleet)
	for _, request := range [][]byte{
		nil, {1}, slices.Concat([]byte{1}, hugeCount), slices.Concat(appendFields, hugeCount), largest[:100], largest,
		slices.Concat(appendFields, []byte{0}, largest[:1000]), slices.Concat(appendFields, []byte{0}, bytes.Repeat([]byte{0xff}, 1000)),
		slices.Concat([]byte{99}, appendFields[1:], []byte{0}),
	} {
		requireStoreError(t, connection, request)
	}
	_, err := connection.Write(encodeFrameHeader(1<<32 - 1))
	require.NoError(t, err)
	if _, err := connection.Read(make([]byte, 1)); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a read after a frame of 4 GiB returned %v, expected a closed connection", err)
	}

	// 1 GiB of messages that each lack their last byte. The deadline ends the writes that the store does not read.
	var connections []net.Conn
	for range 64 {
		connections = append(connections, dialStore(t, fleet))
	}
	var writers sync.WaitGroup
	unfinished := slices.Concat(encodeFrameHeader(maxMessageSize), largest[1:])
	for _, connection := range connections {
		require.NoError(t, connection.SetDeadline(time.Now().Add(5*time.Second)))
		writers.Go(func() { _, _ = connection.Write(unfinished) })
	}
	writers.Wait()
	for _, connection := range connections {
		_ = connection.(*tls.Conn).NetConn().Close()
	}
	requireStoreError(t, dialStore(t, fleet), nil)
	requireUnharmedFleet(t, fleet, recording)
}

func TestDamagedAgentRequestIsRefused(t *testing.T) {
	t.Parallel()
	fleet, recording := recordSecret(t)
	for _, request := range []io.Reader{
		strings.NewReader(""), strings.NewReader(`{"version": 1, "script": {`), strings.NewReader(`{"version": 2, "flush_run": "r"}`),
		strings.NewReader(`{"version": 1}`), strings.NewReader(`{"version": 1, "script": {}}`), bytes.NewReader(generateBytes(1000)),
		strings.NewReader(strings.Repeat("[", 200_000)),
		io.MultiReader(strings.NewReader(`{"version": 1, "flush_run": "`), io.LimitReader(letterReader{}, 4<<30)),
	} {
		connection, err := net.Dial("unix", filepath.Join(fleet.GetHost().Home, "run", "agent.sock"))
		require.NoError(t, err)
		require.NoError(t, connection.SetDeadline(time.Now().Add(responseTimeout)))
		_, _ = io.Copy(connection, request) // the agent may respond and close before the end
		_ = connection.(*net.UnixConn).CloseWrite()
		var response struct{ Error string }
		if err := json.NewDecoder(connection).Decode(&response); err != nil || response.Error == "" {
			t.Errorf("the response is %+v with error %v, expected an error message", response, err)
		}
		t.Logf("%.200s", response.Error)
		require.NoError(t, connection.Close())
	}
	requireUnharmedFleet(t, fleet, recording)
}

// letterReader is an endless JSON string without its quotes.
type letterReader struct{}

func (letterReader) Read(buffer []byte) (int, error) {
	return copy(buffer, bytes.Repeat([]byte{'a'}, len(buffer))), nil
}
