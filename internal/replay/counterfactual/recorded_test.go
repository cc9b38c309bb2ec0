package counterfactual

import (
	"errors"
	"testing"

	"golang.org/x/sys/unix"

	"reprise/internal/model/access"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

// The skipped part has the only EAGAIN, so the tail shows whether it was read.
func TestTailOfLongProcessSkipsItsMiddleUnlessAnEpollInstanceIsOpen(t *testing.T) {
	const middleAccess, positionAccess, startAccess = 6000, 8000, 14_000
	for _, hasEpoll := range []bool{false, true} {
		log := eventtest.NewLog()
		script := log.AddScript("script", "10.0.0.1").ConnectSocket(3, "10.0.0.1:5000", "10.0.0.7:7000")
		if hasEpoll {
			script.EnterAccess(unix.SYS_EPOLL_CREATE1, nil).ExitAccess(4, nil)
		}
		for number := range startAccess {
			if script.SendPayload(3, "ping\n"); number == middleAccess {
				script.EnterAccess(unix.SYS_READ, nil, 3).ExitAccess(-int(unix.EAGAIN), nil)
			}
		}
		script.ExitProcess(1)
		source := access.NewSource(log)
		source.FindPosition = func(int, uint64) (*access.Position, uint64) {
			reader, err := source.OpenTransient(t.Context(), 0)
			for isReached := false; err == nil && !isReached; {
				var current *event.Event
				current, _, err = reader.ReadEvent()
				isReached = err == nil && current.Kind == event.KindExit && current.Access == positionAccess
			}
			if err != nil {
				t.Fatal(errors.Join(errors.New("read up to the position"), err))
			}
			return reader.GetPosition(), startAccess
		}
		tail, err := LoadTail(t.Context(), log, source, 0, startAccess)
		if err != nil {
			t.Fatal(err)
		}
		socket := tail.table.Get(3)
		if socket == nil || len(tail.transfers[socket.ID]) == 0 || tail.isNonBlocking[socket.ID] != hasEpoll {
			t.Errorf("with hasEpoll %t the tail has the socket %v, %d transfers and the non-blocking descriptions %v",
				hasEpoll, socket, len(tail.transfers), tail.isNonBlocking)
		}
	}
}
