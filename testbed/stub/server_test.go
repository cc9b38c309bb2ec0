package stub

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"
)

// startCounter serves a counter: each request line increments it and gets the new value.
func startCounter(t *testing.T, config Config) *Server {
	t.Helper()
	counter := 0
	server, err := Start(config, func(session *Session) {
		for lines := bufio.NewScanner(session.Connection); lines.Scan(); {
			var value int
			if !session.Apply([][]byte{lines.Bytes()}, func() { counter++; value = counter }) {
				return
			}
			fmt.Fprintln(session.Connection, value)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := server.Close(); err != nil {
			t.Error(err)
		}
	})
	return server
}

func sendRequest(server *Server, request string) (value int, err error) {
	connection, err := net.Dial("tcp", server.GetAddress())
	if err != nil {
		return 0, err
	}
	defer connection.Close()
	if _, err := fmt.Fprintln(connection, request); err != nil {
		return 0, err
	}
	_, err = fmt.Fscanln(connection, &value)
	return value, err
}

func TestOrderLogMatchesEffects(t *testing.T) {
	path := filepath.Join(t.TempDir(), "order.jsonl")
	server := startCounter(t, Config{OrderLogPath: path, MaxDelay: time.Millisecond})
	values := make([]int, 50)
	var clients sync.WaitGroup
	for index := range values {
		clients.Go(func() {
			var err error
			if values[index], err = sendRequest(server, strconv.Itoa(index)); err != nil {
				t.Error(err)
			}
		})
	}
	clients.Wait()
	entries, err := ReadOrderLog(path)
	if err != nil || len(entries) != len(values) {
		t.Fatalf("ReadOrderLog returned %d entries and %v, expected %d", len(entries), err, len(values))
	}
	for _, entry := range entries {
		if index, _ := strconv.Atoi(entry.Arguments[0]); values[index] != entry.Sequence {
			t.Errorf("request %d has sequence %d, but its client received %d", index, entry.Sequence, values[index])
		}
	}
}

func TestResetsDependOnlyOnSeed(t *testing.T) {
	collectValues := func(seed uint64) (values []int) {
		server := startCounter(t, Config{Seed: seed, ResetRate: 0.5})
		for range 40 {
			value, err := sendRequest(server, "increment")
			if err != nil && !errors.Is(err, syscall.ECONNRESET) {
				t.Fatal(err)
			}
			values = append(values, value)
		}
		return values
	}
	first, repeated, other := collectValues(1), collectValues(1), collectValues(2)
	if !slices.Equal(first, repeated) || slices.Equal(first, other) {
		t.Errorf("seed 1 gave %v and %v, and seed 2 gave %v; expected only the first two to be equal", first, repeated, other)
	}
}

func TestOutageRefusesConnections(t *testing.T) {
	server := startCounter(t, Config{RefuseRate: 1, RefuseDuration: time.Hour})
	if _, err := sendRequest(server, "first"); err != nil {
		t.Fatal(err)
	}
	// A connection that the kernel queued before the listener closed is reset.
	_, err := sendRequest(server, "second")
	for errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE) {
		_, err = sendRequest(server, "retry")
	}
	if !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("the request returned %v, expected ECONNREFUSED", err)
	}
}

func TestStartRejectsInvalidRate(t *testing.T) {
	if _, err := Start(Config{LateRate: 1.5}, nil); err == nil || err.Error() != "late rate 1.5 is outside [0, 1]" {
		t.Errorf("Start returned %v, expected an error that names the late rate", err)
	}
}
