package access_test

import (
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/model/access"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

func listItems(t *testing.T, log event.Log, processIndex int) []access.Item {
	t.Helper()
	reader, err := access.NewSource(log).Open(t.Context(), processIndex)
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	var items []access.Item
	for {
		item, err := reader.ReadItem()
		if errors.Is(err, io.EOF) {
			return items
		} else if err != nil {
			t.Fatal(err)
		}
		items = append(items, item)
	}
}

func TestItemsAreInEntryOrder(t *testing.T) {
	log := eventtest.NewLog()
	process := log.AddScript("p", "10.0.0.1").CreatePipe(3, 4)
	process.SetThread(1).EnterAccess(unix.SYS_READ, nil, 3, 1, 10)
	process.SetThread(0).WritePayload(4, "x")
	process.SetThread(1).ExitAccess(1, eventtest.NewBuffers(event.RolePayload, "x"))
	process.AddGap(event.GapOverflow, 2).ExitProcess(0)
	items := listItems(t, log, 0)
	if len(items) != 6 {
		t.Fatalf("%d items, expected 6", len(items))
	}
	read, write, gap, exit := items[2].Access, items[3].Access, items[4].Gap, items[5].Access
	if read.GetNumber() != 3 || write.GetNumber() != 4 || !read.GetExitTime().After(write.GetExitTime()) {
		t.Errorf("accesses %d and %d exit at %v and %v", read.GetNumber(), write.GetNumber(), read.GetExitTime(), write.GetExitTime())
	}
	if gap.FirstAccess != 5 || exit.GetNumber() != 7 || exit.Exit != nil {
		t.Errorf("the gap starts at %d, and the last access is %d with the Exit %v", gap.FirstAccess, exit.GetNumber(), exit.Exit)
	}
	if expected := eventtest.StartTime.Add(time.Duration(read.Entry.Time)); !read.GetEntryTime().Equal(expected) {
		t.Errorf("entry time is %v, expected %v", read.GetEntryTime(), expected)
	}
}

func TestPayloadIsWhatWasTransferred(t *testing.T) {
	large := strings.Repeat("x", event.MaxEntryPayload) + "rest"
	log := eventtest.NewLog()
	hash := log.AddBlob([]byte("stored"))
	process := log.AddScript("p", "10.0.0.1")
	process.WritePayload(1, "short write").SetResult(5).WritePayload(1, large).WritePayload(1, "failed").SetErrno(unix.EPIPE)
	process.EnterAccess(unix.SYS_READ, nil, 0, 1, 10).ExitAccess(6, eventtest.NewBuffers(event.RolePayload|event.RoleReference, hash[:]))
	batch := eventtest.NewBuffers(event.RolePayload, "sent").Append(event.RolePayload, []byte("unsent"))
	process.EnterAccess(unix.SYS_SENDMMSG, batch, 1, 1, 2).ExitAccess(1, nil)
	process.EnterAccess(unix.SYS_SENDFILE, nil, 1, 3, 0, 9).ExitAccess(4, eventtest.NewBuffers(event.RolePayloadRest, "file"))
	process.EnterAccess(unix.SYS_WRITE, eventtest.NewBuffers(event.RolePayload, "offered"), 1, 1, 7)
	items := listItems(t, log, 0)[1:]
	for index, expected := range []string{"short", large, "", "stored", "sent", "file", "offered"} {
		if actual, err := items[index].Access.ReadPayload(t.Context()); err != nil || string(actual) != expected {
			t.Errorf("access %d has the payload %.20q, %v; expected %.20q", index+2, actual, err, expected)
		}
	}
}

func TestGrandchildInheritsTheTableAtTheFork(t *testing.T) {
	log := eventtest.NewLog()
	parent := log.AddScript("p", "10.0.0.1").ConnectSocket(3, "10.0.0.1:40000", "10.0.0.9:23")
	child := parent.ForkChild()
	parent.CloseDescriptor(3).ConnectSocket(3, "10.0.0.1:40001", "10.0.0.8:23")
	grandchild := child.DuplicateDescriptor(3, 5).ForkChild().SendPayload(5, "x")
	if peer := listItems(t, log, grandchild.Index)[0].Access.GetPeer().String(); peer != "10.0.0.9:23" {
		t.Errorf("the peer is %q", peer)
	}
}

func TestPreemptionIsNoItem(t *testing.T) {
	log := eventtest.NewLog()
	script := log.AddScript("a", "10.0.0.1")
	script.AddInput(event.CallPreempt, 0, nil)
	script.AddInput(event.CallUnsupported, 0, nil)
	items := listItems(t, log, 0)[1:] // after the exec
	if len(items) != 1 || items[0].Gap == nil || items[0].Gap.Kind != event.GapUnsupportedCall {
		t.Errorf("the items are %+v, expected only the gap of the unsupported call", items)
	}
}
