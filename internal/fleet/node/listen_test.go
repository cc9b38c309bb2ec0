package node

import (
	"testing"
	"time"
)

func TestListenWaitsForThePredecessorsPort(t *testing.T) {
	predecessor, err := ListenTCP("127.77.3.1:0")
	if err != nil {
		t.Fatal(err)
	}
	time.AfterFunc(100*time.Millisecond, func() { _ = predecessor.Close() })
	successor, err := ListenTCP(predecessor.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	_ = successor.Close()
}
