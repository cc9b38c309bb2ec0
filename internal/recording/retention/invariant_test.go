package retention

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording"
	"reprise/internal/recording/recordingtest"
	"reprise/internal/recording/related"
)

var jobCount = flag.Int("jobs", 120, "number of seeds in TestEveryStartThatStaysWithAFailureKeepsNeighbors")

// addStep adds to stream a script that uses 10.0.0.9 from startOffset to endOffset after eventtest.StartTime.
func addStep(stream *recordingtest.StreamBuilder, key recording.ScriptKey, exitCode int, startOffset, endOffset time.Duration) {
	script := eventtest.NewLog().AddScript(key.Name, "10.0.0.1")
	copy(script.Script.ID[:], fmt.Sprint(stream.Name, "/", len(stream.Segments), "/"))
	script.Key.Script, script.Script.StartTime = script.Script.ID, eventtest.StartTime.Add(startOffset)
	script.Script.Host, script.Script.Argv = key.Host, []string{key.Command}
	script.ConnectSocket(3, "10.0.0.1:40000", "10.0.0.9:22").ExitProcess(exitCode)
	stream.Time = eventtest.StartTime.Add(endOffset)
	stream.AddScript(script).AddEvents(script, 0, len(script.Events), len(script.Events))
}

// saveRandomJob saves starts that overlap, repeat scripts and differ in dates. One or two of them fail or are marked.
// It returns the times of those failures.
func (f *fixture) saveRandomJob(run string, random *rand.Rand) (failureTimes []time.Time) {
	pickDuration := func() time.Duration {
		return time.Duration(random.Int64N(int64([]time.Duration{5 * time.Second, 10 * time.Minute, 2 * time.Hour, 50 * time.Hour}[random.IntN(4)])))
	}
	names := [][]string{{"a", "b", "c"}, {"a"}, {"a-20270101", "a-20270102", "a-20270103", "b"}}[random.IntN(3)]
	commands := [][]string{{""}, {"1", "2", "3"}, {"20270101", "20270102", "20270103", "20270104"}}[random.IntN(3)]
	startCount, hostCount := 2+random.IntN(5), 1+random.IntN(2)
	failedIndexes := []int{random.IntN(startCount), random.IntN(3 * startCount)}
	var offset time.Duration
	for index := range startCount {
		offset += pickDuration()
		stream, host, endOffset := &recordingtest.StreamBuilder{Name: fmt.Sprint(index)}, fmt.Sprint("host", random.IntN(hostCount)), offset
		isFailure, isMarked := slices.Contains(failedIndexes, index), random.IntN(3) == 0
		for remainingCount := random.IntN(2); remainingCount >= 0; remainingCount-- {
			startOffset, exitCode := endOffset, 0
			if endOffset += pickDuration(); isFailure && !isMarked && remainingCount == 0 {
				exitCode = 1
			}
			addStep(stream, recording.ScriptKey{Host: host, Name: names[random.IntN(len(names))], Command: commands[random.IntN(len(commands))]}, exitCode, startOffset, endOffset)
		}
		if f.SaveStream(run, stream); isFailure {
			failureTimes = append(failureTimes, stream.Time)
		}
		if isFailure && isMarked {
			requireNoError(f.t, f.newCatalog().MarkFailed(f.ctx, run))
		}
	}
	return failureTimes
}

// The expiry of a run reads its segments, and that of its neighbors only its index entry. This compares the two.
func TestEveryStartThatStaysWithAFailureKeepsNeighbors(t *testing.T) {
	f := startWithoutArchive(t)
	maintainer := f.maintainers[0]
	for seed := range *jobCount {
		name := fmt.Sprint("job", seed)
		failureTimes := f.saveRandomJob(name, rand.New(rand.NewPCG(uint64(seed), 0)))
		_, err := f.newCatalog().SealRun(f.ctx, name)
		requireNoError(t, err)
		run, err := f.client.GetRun(f.ctx, name)
		requireNoError(t, err)
		known, err := maintainer.updateEntry(f.ctx, maintainer.index.Load(), nil, run, time.Now(), true)
		requireNoError(t, err)
		starts, err := maintainer.getStarts(f.ctx, run)
		requireNoError(t, err)
		coverage, err := maintainer.getCoverage(f.ctx, maintainer.index.Load(), run, starts)
		requireNoError(t, err)
		for index, next := range starts {
			starts[index].savedTime, starts[index].isCovered = next.EndTime, coverage.Includes(next.StreamNames[0])
		}
		expired := maintainer.selectExpired(starts, eventtest.StartTime.AddDate(1, 0, 0), nil)
		var windows []recording.Interval
		for _, listed := range maintainer.listFailures(related.Entry{RunStatus: &known.Status}) {
			windows = append(windows, listed.Intervals...)
		}
		for _, next := range starts {
			isKept := !slices.ContainsFunc(expired, func(other recording.Start) bool { return other.StreamNames[0] == next.StreamNames[0] })
			for part := range 9 {
				moment := next.StartTime.Add(next.EndTime.Sub(next.StartTime) / 8 * time.Duration(part))
				isInPeriod := slices.ContainsFunc(failureTimes, func(failureTime time.Time) bool { return moment.Sub(failureTime).Abs() <= testRetention })
				if isKept && isInPeriod && !related.HasOverlap([]recording.Interval{{Start: moment, End: moment}}, windows, 0) {
					t.Errorf("seed %d: start %s stays, but a run that overlaps it at %v does not", seed, next.StreamNames[0], moment.Sub(eventtest.StartTime))
					break
				}
			}
		}
	}
}

func TestRepeatedScriptInAStepKeepsItsNeighbor(t *testing.T) {
	f := startFixture(t)
	step, failed := &recordingtest.StreamBuilder{Name: "step"}, &recordingtest.StreamBuilder{Name: "failed"}
	addStep(step, recording.ScriptKey{Name: "sync"}, 0, 0, 5*time.Minute)
	addStep(step, recording.ScriptKey{Name: "prepare"}, 0, 5*time.Minute, 6*time.Minute)
	addStep(failed, recording.ScriptKey{Name: "sync"}, 1, 5*time.Hour, 5*time.Hour+time.Minute)
	f.SaveStream("job", step)
	f.saveScript("neighbor", "reset", 0, 0, "10.0.0.9:22")
	f.saveScript("unrelated", "reset", 0, 0, "10.0.0.8:22")
	f.advanceClocks(5 * time.Hour)
	f.SaveStream("job", failed)
	f.expireRuns()
	f.requireRuns("job", "neighbor")
}
