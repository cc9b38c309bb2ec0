package counterfactual

import (
	"strings"
	"testing"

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
