package inspect_test

import (
	"fmt"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

func TestTimelineJoinsLoopsIntoBlocks(t *testing.T) {
	const pause = 100 * time.Millisecond
	log, now := eventtest.NewLog(), time.Hour
	process := log.AddScript("a", "10.0.0.1").SetTime(now).ConnectSocket(3, "10.0.0.1:5000", "10.1.0.1:23").OpenFile(4, "/run/lock", unix.O_RDWR)
	sleep := func() {
		now += pause
		process.EnterAccess(unix.SYS_NANOSLEEP, nil).SetTime(now).ExitAccess(0, nil)
	}
	for range 3 {
		process.LockFile(4, unix.LOCK_EX|unix.LOCK_NB).SetErrno(unix.EAGAIN)
		sleep()
	}
	process.LockFile(4, unix.LOCK_EX|unix.LOCK_NB)
	// A send separates the waits for two replies.
	process.SendPayload(3, "first\n").PollDescriptor(3, unix.POLLIN, 0).PollDescriptor(3, unix.POLLIN, 0)
	process.SendPayload(3, "second\n").ReceivePayload(3, "--More--").EnterAccess(unix.SYS_RECVFROM, nil, 3, 0, 100).SetTime(now + time.Second).EndProcess(event.UnknownStatus)
	analyzer := inspecttest.NewAnalyzer(t, log)
	_, end := analyzer.GetTimeSpan(0)
	timeline := inspecttest.RequireValue(analyzer.ReadTimeline(t.Context(), 0, end))
	var lines []string
	for _, block := range timeline.Blocks {
		line := fmt.Sprintf("%s x%d satisfied=%t unfinished=%t", block.Record.GetCall(), block.CallCount, block.IsSatisfied, block.IsUnfinished)
		for _, awaited := range block.Awaited {
			line += fmt.Sprintf(" %s %q", awaited.Peer, awaited.LastPayload)
		}
		if block.Record.GetCall() != unix.SYS_NANOSLEEP {
			lines = append(lines, line)
		}
	}
	inspecttest.RequireLines(t, lines,
		"flock x4 satisfied=true unfinished=false",
		`poll x2 satisfied=false unfinished=false 10.1.0.1:23 ""`,
		`recvfrom x1 satisfied=false unfinished=true 10.1.0.1:23 "--More--"`)
	if len(timeline.LockCalls) != 1 {
		t.Errorf("the timeline has %d lock calls, expected 1", len(timeline.LockCalls))
	}
}
