package summarize

import (
	"testing"
	"time"

	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording/activity"
	"reprise/testbed/require"
)

func TestUseAfterAStepOfTheWallClockHasItsTrueTime(t *testing.T) {
	const host, wrongOffset, writeTime = "10.0.0.1", 300 * time.Second, 6 * time.Second
	references := References{eventtest.ReferenceClock: eventtest.StartTime.UnixNano()}
	for _, offsets := range [][2]time.Duration{{-wrongOffset, 0}, {wrongOffset, 0}, {0, wrongOffset}, {0, 0}} {
		log := eventtest.NewLog()
		script := log.AddScript("writer", host)
		script.Script.StartTime = eventtest.StartTime.Add(offsets[0])
		for index, offset := range offsets {
			monotonic := time.Duration(2*index+1) * time.Second
			log.AddClockSample(host, event.ClockSample{
				Monotonic: int64(monotonic), Realtime: eventtest.StartTime.Add(monotonic + offset).UnixNano(),
				Reference: eventtest.ReferenceClock,
			})
		}
		log.ListClockSamples(host)[0].Realtime = script.Script.StartTime.UnixNano()
		script.SetTime(writeTime).ConnectSocket(3, host+":40000", "10.0.0.9:6379").ExitProcess(0)
		summarizer := New(log, nil)
		for _, references := range []References{references, summarizer.DeriveReferences(0, -offsets[0])} {
			summary, err := summarizer.SummarizeScript(t.Context(), 0, Options{References: references})
			require.NoError(t, err)
			wallTime := activity.NewTime(eventtest.StartTime.Add(writeTime + offsets[1]))
			for _, moment := range []activity.Time{summary.Uses[0].Start, summarizer.CorrectTime(0, wallTime, references)} {
				if actual := moment.GetWallTime().Sub(eventtest.StartTime); actual.Round(time.Second) != writeTime {
					t.Errorf("with the clock errors %v the use is at %v, expected %v", offsets, actual, writeTime)
				}
			}
		}
	}
}
