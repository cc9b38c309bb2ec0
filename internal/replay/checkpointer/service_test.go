package checkpointer

import (
	"errors"
	"strconv"
	"testing"
	"time"

	"reprise/internal/model/event"
	"reprise/internal/recording"
)

var testTime = time.Unix(1<<30, 0)

// runJobs finishes every job that is due, and returns a letter for each: U if it is urgent, and otherwise B.
func runJobs(q *queue, now time.Time, err error) (letters string) {
	for index, isUrgent := range []bool{true, false} {
		if job, isFound := q.takeJob(isUrgent, now); isFound {
			letters += "UB"[index : index+1]
			q.finishJob(job, Outcome{}, err, now, now)
		}
	}
	return letters
}

func newRun(name string, scripts ...recording.WatchedScript) recording.WatchedRun {
	for index := range scripts {
		scripts[index].ID = event.ScriptID{byte(index)}
	}
	return recording.WatchedRun{Name: name, Scripts: scripts}
}

func TestOnlyLongScriptsCauseJobs(t *testing.T) {
	type script = recording.WatchedScript
	shortFailure := script{HasFailed: true, AccessCount: 1e6, MaxDuration: time.Second}
	for name, test := range map[string]struct {
		scripts  []script
		expected string
	}{
		"short failure":           {[]script{shortFailure}, ""},
		"beside an idle script":   {[]script{shortFailure, {AccessCount: 100, MaxDuration: time.Hour, IsRunning: true}}, ""},
		"beside a busy script":    {[]script{shortFailure, {AccessCount: 1e5, MaxDuration: time.Hour}}, "UB"},
		"long failure, few calls": {[]script{{HasFailed: true, AccessCount: 100, MaxDuration: time.Hour}}, "UB"},
		"busy script that passed": {[]script{{AccessCount: 1e7, MaxDuration: time.Hour}}, ""},
		"busy daemon":             {[]script{{AccessCount: 1e6, MaxDuration: time.Hour, IsRunning: true}}, "B"},
		"daemon with checkpoint": {[]script{{AccessCount: 1e6, MaxDuration: time.Hour, IsRunning: true,
			CheckpointWork: estimateWork(1e6, 1) - periodicWork/2}}, ""},
	} {
		q := newQueue(periodicWork, testTime)
		for index, expected := range []string{test.expected, ""} {
			now := testTime.Add(time.Duration(index) * 10 * time.Minute)
			q.observeRun(newRun("run", test.scripts...), now)
			if letters := runJobs(q, now, nil); letters != expected {
				t.Errorf("%s: observation %d causes the jobs %q, expected %q", name, index, letters, expected)
			}
		}
	}
}

func TestManyFailuresExhaustTheBudgetUntilItIsRefilled(t *testing.T) {
	q, savedSize := newQueue(periodicWork, testTime), int64(0)
	takeUrgentJob := func(name string, now time.Time) Job {
		q.observeRun(newRun(name, recording.WatchedScript{HasFailed: true, MaxDuration: time.Hour}), now)
		job, _ := q.takeJob(true, now)
		return job
	}
	for index := range 1000 {
		job := takeUrgentJob(strconv.Itoa(index), testTime)
		outcome := Outcome{FailureSize: min(100<<20, job.MaxSize)}
		savedSize += outcome.FailureSize
		q.finishJob(job, outcome, nil, testTime, testTime)
	}
	if later := takeUrgentJob("later", testTime.Add(budgetPeriod/2)); savedSize != maxBurstSize || later.MaxSize != maxBurstSize/2 {
		t.Errorf("%d bytes were saved at once, and %d may be after half a period; the limit is %d", savedSize, later.MaxSize, maxBurstSize)
	}
}

func TestFailingJobIsRepeatedTwice(t *testing.T) {
	q, letters := newQueue(periodicWork, testTime), ""
	q.observeRun(newRun("run", recording.WatchedScript{HasFailed: true, MaxDuration: time.Hour}), testTime)
	for minute := range 10 {
		letters += runJobs(q, testTime.Add(time.Duration(minute)*time.Minute), errors.New("no quorum"))
	}
	if letters != "UUU" {
		t.Errorf("the jobs are %q, expected UUU", letters)
	}
}

func TestLongPeriodicJobIsFollowedByTheNextAfterOtherRuns(t *testing.T) {
	q, endTime := newQueue(periodicWork, testTime), testTime.Add(5*time.Minute)
	observeDaemon := func(name string, accessCount uint64, now time.Time) {
		q.observeRun(newRun(name, recording.WatchedScript{AccessCount: accessCount, MaxDuration: time.Hour, IsRunning: true}), now)
	}
	observeDaemon("large", 1e6, testTime)
	job, _ := q.takeJob(false, testTime)
	observeDaemon("large", 2e6, testTime.Add(2*time.Minute))
	observeDaemon("other", 1e6, testTime.Add(3*time.Minute))
	q.finishJob(job, Outcome{}, nil, testTime, endTime)
	for _, expected := range []string{"other", "large"} {
		if job, _ := q.takeJob(false, endTime); job.Run != expected {
			t.Errorf("the next job is for the run %q, expected %q", job.Run, expected)
		}
	}
}
