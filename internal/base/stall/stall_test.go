package stall

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func TestTimeoutTakesItsNominalTimeOnAnIdleHost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		ctx, cancel := WithTimeout(t.Context(), time.Minute)
		defer cancel()
		<-ctx.Done()
		if elapsed := time.Since(startTime); elapsed != time.Minute || !errors.Is(GetError(ctx), context.DeadlineExceeded) {
			t.Errorf("context ended after %v with %v, expected a timeout after %v", elapsed, GetError(ctx), time.Minute)
		}
	})
}

func TestResetRestartsAndStopCancels(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		timeoutTimes := make(chan time.Time, 2)
		timer := NewTimer(time.Minute, func() { timeoutTimes <- time.Now() })
		timer.Reset()
		time.Sleep(59 * time.Second)
		timer.Stop()
		time.Sleep(time.Hour)
		timer.Reset()
		time.Sleep(59 * time.Second)
		timer.Reset()
		expected := time.Now().Add(time.Minute)
		time.Sleep(time.Hour)
		if actual := <-timeoutTimes; !actual.Equal(expected) || len(timeoutTimes) > 0 {
			t.Errorf("timeout came at %v and %d more times, expected once at %v", actual, len(timeoutTimes), expected)
		}
	})
}

// The child stops itself for longer than the timeout, and reports how long that lasts after it is continued.
func TestPauseOfThisProcessDoesNotCount(t *testing.T) {
	const timeout, childVariable = time.Second, "STALL_TEST_CHILD"
	if os.Getenv(childVariable) != "" {
		ctx, cancel := WithTimeout(t.Context(), timeout)
		defer cancel()
		_ = syscall.Kill(os.Getpid(), syscall.SIGSTOP)
		<-ctx.Done()
		fmt.Println("timeout")
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), childVariable+"=1")
	output, err := child.StdoutPipe()
	if err == nil {
		err = child.Start()
	}
	if err == nil {
		_, err = syscall.Wait4(child.Process.Pid, nil, syscall.WUNTRACED, nil)
	}
	if err != nil {
		t.Fatal(err)
	}
	time.Sleep(timeout)
	continueTime := time.Now()
	err = child.Process.Signal(syscall.SIGCONT)
	line, _ := bufio.NewReader(output).ReadString('\n')
	elapsed := time.Since(continueTime) // load can only lengthen it
	if err = errors.Join(err, child.Wait()); err != nil || line != "timeout\n" || elapsed < timeout/10 {
		t.Errorf("child printed %q after %v and ended with %v, expected a timeout after about %v", line, elapsed, err, timeout)
	}
}

func TestResetAtTheEndOfASliceKeepsTheWholeTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var timer *Timer
		var resetTime time.Time
		resetOnce := func() uint64 { // it runs after the slice has ended, and before that is counted
			if resetTime.IsZero() {
				resetTime = time.Now()
				timer.Reset()
			}
			return 0
		}
		elapsedTimes := make(chan time.Duration)
		timer = NewTransferTimer(time.Minute, resetOnce, func() { elapsedTimes <- time.Since(resetTime) })
		timer.Reset()
		if elapsed := <-elapsedTimes; elapsed != time.Minute {
			t.Errorf("the timeout passed %v after the last Reset, expected %v", elapsed, time.Minute)
		}
	})
}
