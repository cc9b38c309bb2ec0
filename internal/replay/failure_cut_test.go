package replay_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/replay"
)

func requireCut(t *testing.T, log event.Log, expected time.Duration) {
	t.Helper()
	origin, err := replay.FindFailureCut(t.Context(), log, nil, []int{0}, replay.DefaultFailureMargin)
	requireNoError(t, err)
	if actual := time.Duration(origin.GetCutTime(0)); actual.Round(time.Second) != expected {
		t.Errorf("the cut is at %v, expected %v", actual, expected)
	}
}

func TestCutFollowsOnlyAnAwaitedChild(t *testing.T) {
	// Two nested wrappers are in one call from 10 s to 100 s. Their descendant writes each second up to lastWriteSecond.
	for name, test := range map[string]struct {
		call                                       event.Call
		result                                     int
		lastWriteSecond, endSecond, expectedSecond int
	}{
		"shell":                       {unix.SYS_WAIT4, 1, 99, 100, 90},
		"timeout of a blocked child":  {unix.SYS_RT_SIGSUSPEND, -int(unix.EINTR), 60, 100, 58},
		"command substitution":        {unix.SYS_READ, 0, 99, 100, 90},
		"poll of the child's pipes":   {unix.SYS_POLL, 2, 99, 100, 90},
		"timeout beside a heartbeat":  {unix.SYS_POLL, 0, 99, 100, 8},
		"error beside a heartbeat":    {unix.SYS_READ, -int(unix.ECONNRESET), 99, 100, 8},
		"child that outlives a reply": {unix.SYS_READ, 1, 99, 200, 8},
	} {
		t.Run(name, func(t *testing.T) {
			log := eventtest.NewLog()
			outer := log.AddScript("job", "10.0.0.1").SetTime(10 * time.Second)
			inner := outer.ForkChild()
			child := inner.ForkChild()
			outer.EnterAccess(test.call, nil)
			inner.EnterAccess(test.call, nil)
			for second := 11; second <= test.lastWriteSecond; second++ {
				child.SetTime(time.Duration(second)*time.Second).WritePayload(1, "x")
			}
			child.SetTime(time.Duration(test.endSecond) * time.Second).ExitProcess(1)
			inner.SetTime(time.Duration(test.endSecond)*time.Second).ExitAccess(test.result, nil).ExitProcess(1)
			outer.SetTime(100*time.Second).ExitAccess(test.result, nil).ExitProcess(1)
			requireCut(t, log, time.Duration(test.expectedSecond)*time.Second)
		})
	}
}

func TestCutPrecedesATimeoutThatManyCallsFollow(t *testing.T) {
	log := eventtest.NewLog()
	script := log.AddScript("job", "10.0.0.1").SetTime(40*time.Second).EnterAccess(unix.SYS_POLL, nil)
	script.SetTime(100*time.Second).ExitAccess(0, nil)
	for range 2500 {
		script.WritePayload(2, "x")
	}
	script.ExitProcess(1)
	requireCut(t, log, 38*time.Second)
}

func TestMissingFailureNamesTheGapThatMayHideIt(t *testing.T) {
	for kind, isNamed := range map[event.GapKind]bool{event.GapUnverified: true, event.GapOverflow: true, event.GapStillRunning: false} {
		log := eventtest.NewLog()
		log.AddScript("job", "10.0.0.1").WritePayload(1, "x").AddGap(kind, event.UnknownCount)
		_, err := replay.FindFailureCut(t.Context(), log, nil, []int{0}, replay.DefaultFailureMargin)
		if !errors.Is(err, replay.ErrNoFailure) || strings.Contains(err.Error(), "hides the end of job") != isNamed {
			t.Errorf("the gap %v gives the error %v, expected ErrNoFailure (with the gap: %t)", kind, err, isNamed)
		}
	}
}
