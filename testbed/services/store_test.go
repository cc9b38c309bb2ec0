package services

import (
	"bufio"
	"fmt"
	"math/rand/v2"
	"net"
	"strings"
	"testing"
)

// TestStoreAgreesWithRedis sends the same seeded requests to the testbed's store and to redis-server.
func TestStoreAgreesWithRedis(t *testing.T) {
	set := startServices(t, Store, Redis)
	templates := []string{
		"get text:K", "SET text:K N", "SET text:K N NX", "SET text:K N XX EX 1000", "SETNX text:K N", "GETSET text:K N",
		"APPEND text:K xN", "INCR text:K", "DECRBY text:K N", "MGET text:K text:0", "DEL text:K list:K", "EXISTS text:K list:K",
		"RPUSH list:K N a", "LPOP list:K", "LLEN list:K", "LRANGE list:K -N 2",
		"WATCH text:K\nMULTI\nSET text:K N\nGET text:K\nEXEC", "WATCH text:K\nSET text:K N\nMULTI\nDEL text:K\nEXEC",
		"MULTI\nDEL text:K\nDISCARD",
	}
	random := rand.New(rand.NewPCG(1, 1))
	store, redis := dialServer(t, set.GetVariable("STORE")), dialServer(t, set.GetVariable("REDIS"))
	for range 500 {
		replacer := strings.NewReplacer(":K", fmt.Sprint(":", random.IntN(3)), " N ", fmt.Sprintf(" %d ", 1+random.IntN(9)), "xN", "x", "-N", "-3")
		request := replacer.Replace(strings.ReplaceAll(templates[random.IntN(len(templates))], "\n", " \n") + " ")
		if actual, expected := store.sendUntil(t, request+"\nPING", "+PONG"), redis.sendUntil(t, request+"\nPING", "+PONG"); actual != expected {
			t.Fatalf("%q returned %q, expected %q", request, actual, expected)
		}
	}
}

func TestDeviceWritesThroughToStore(t *testing.T) {
	set := startServices(t, Store)
	device := dialServer(t, set.GetVariable("DEVICE"))
	if actual, expected := device.sendUntil(t, "show mtu\nset mtu 9000\nshow mtu\nreload", "error"), "unset\nok 1\nvalue 9000\n"; actual != expected {
		t.Errorf("the device returned %q, expected %q", actual, expected)
	}
	if actual, expected := dialServer(t, set.GetVariable("STORE")).sendUntil(t, "GET device:mtu\nPING", "+PONG"), "$4\r\n9000\r\n"; actual != expected {
		t.Errorf("the store returned %q, expected %q", actual, expected)
	}
}

func startServices(t *testing.T, names ...string) *Set {
	t.Helper()
	set, err := Start(t.Context(), names...)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := set.Stop(); err != nil {
			t.Error(err)
		}
	})
	return set
}

type lineClient struct {
	connection net.Conn
	replies    *bufio.Reader
}

func dialServer(t *testing.T, address string) lineClient {
	t.Helper()
	connection, err := net.Dial("tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = connection.Close() })
	return lineClient{connection, bufio.NewReader(connection)}
}

// sendUntil sends lines and returns the replies before the first that starts with terminator.
func (c lineClient) sendUntil(t *testing.T, lines, terminator string) string {
	t.Helper()
	if _, err := fmt.Fprintln(c.connection, lines); err != nil {
		t.Fatal(err)
	}
	var replies strings.Builder
	for {
		line, err := c.replies.ReadString('\n')
		if err != nil {
			t.Fatal(err)
		}
		if strings.HasPrefix(line, terminator) {
			return replies.String()
		}
		replies.WriteString(line)
	}
}
