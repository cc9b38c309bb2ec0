package counterfactual

import (
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/model/access"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

func TestEpollPwait2WaitsOrStopsTheTrial(t *testing.T) {
	log := eventtest.NewLog()
	log.AddScript("script", "10.0.0.1").EnterAccess(unix.SYS_EPOLL_CREATE1, nil).ExitAccess(3, nil).ExitProcess(0)
	tail, err := LoadTail(t.Context(), log, access.NewSource(log), 0, log.ListProcesses()[0].AccessCount)
	if err != nil {
		t.Fatal(err)
	}
	for _, timeoutPointer := range []uint64{0, 1} {
		kernel := NewKernel(tail, nil, &Trial{})
		wait := &event.Event{Kind: event.KindEntry, Call: unix.SYS_EPOLL_PWAIT2, Arguments: [...]uint64{3, 1, 8, timeoutPointer, 0, 0}}
		answer, err := kernel.ServeCall(t.Context(), wait)
		isStopped := strings.Contains(kernel.GetResult().StopReason, "timeout is not captured")
		if err != nil || !answer.IsBlocked || isStopped != (timeoutPointer != 0) || kernel.IsFinished() != isStopped {
			t.Errorf("with the timeout pointer %d the answer is %+v, the error %v and the result %+v", timeoutPointer, answer, err, kernel.GetResult())
		}
	}
}

func newTestKernel(t *testing.T, log *eventtest.Log, startAccess uint64, changes Changes) *Kernel {
	t.Helper()
	tail, err := LoadTail(t.Context(), log, access.NewSource(log), 0, startAccess)
	if err != nil {
		t.Fatal(err)
	}
	return NewKernel(tail, nil, &Trial{Changes: changes})
}

// pollInput returns the number of ready descriptors of a poll of descriptor 3, after any time that it had to wait.
func pollInput(t *testing.T, kernel *Kernel, milliseconds int64) int64 {
	t.Helper()
	call := &event.Event{Kind: event.KindEntry, Call: unix.SYS_POLL, Arguments: [...]uint64{1, 1, uint64(milliseconds), 0, 0, 0},
		Buffers: eventtest.NewBuffers(event.RoleStruct, []byte{3, 0, 0, 0, unix.POLLIN, 0, 0, 0})}
	for {
		answer, err := kernel.ServeCall(t.Context(), call)
		if err != nil {
			t.Fatal(err)
		}
		if !answer.IsBlocked || !kernel.AdvanceTime() {
			return answer.Result
		}
	}
}

func TestEventCounterWakesAPoll(t *testing.T) {
	const increment = "\x01\x00\x00\x00\x00\x00\x00\x00"
	log := eventtest.NewLog()
	script := log.AddScript("script", "10.0.0.1").EnterAccess(unix.SYS_EVENTFD2, nil).ExitAccess(3, nil).WritePayload(3, increment).ExitProcess(0)
	kernel := newTestKernel(t, log, script.GetLastAccess(), Changes{})
	readyCounts := []int64{pollInput(t, kernel, 0)}
	for _, number := range []event.Call{unix.SYS_READ, unix.SYS_WRITE} {
		call := &event.Event{Call: number, Arguments: [...]uint64{3, 1, 8, 0, 0, 0}, Buffers: eventtest.NewBuffers(event.RolePayload, increment)}
		if answer, err := kernel.ServeCall(t.Context(), call); err != nil || answer.Result != 8 {
			t.Errorf("%s has the answer %+v and the error %v", number, answer, err)
		}
		readyCounts = append(readyCounts, pollInput(t, kernel, 0))
	}
	if expected := []int64{1, 0, 1}; !slices.Equal(readyCounts, expected) {
		t.Errorf("the polls at the start, after a read and after a write returned %v, expected %v", readyCounts, expected)
	}
}

func TestPipeOfAChildStaysEmptyUntilItIsKilled(t *testing.T) {
	log := eventtest.NewLog()
	script := log.AddScript("script", "10.0.0.1").CreatePipe(3, 4)
	child := script.ForkChild()
	startAccess := script.GetLastAccess() + 1
	script.EnterAccess(unix.SYS_POLL, nil, 1, 1, 2000).ExitAccess(0, nil).SetInterval(time.Second, 3*time.Second)
	script.SendSignal(child, unix.SIGKILL).SetInterval(3*time.Second, 3*time.Second)
	change := StreamChange{Access: script.ReadPayload(3, "").GetLastAccess(), New: []byte("done")}
	script.ExitProcess(1)
	for milliseconds, isStopped := range map[int64]bool{2000: false, 9000: true} {
		kernel := newTestKernel(t, log, startAccess, Changes{})
		if readyCount := pollInput(t, kernel, milliseconds); readyCount != 0 || kernel.IsFinished() != isStopped {
			t.Errorf("a poll of %d ms returned %d with the result %+v, expected 0 and a stop: %t", milliseconds, readyCount, kernel.GetResult(), isStopped)
		}
	}
	if readyCount := pollInput(t, newTestKernel(t, log, startAccess, Changes{Streams: []StreamChange{change}}), 2000); readyCount != 1 {
		t.Errorf("the poll of a changed pipe returned %d, expected 1", readyCount)
	}
}
