package detect

import (
	"cmp"
	"slices"
	"time"

	"reprise/internal/debug/explain/fact"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspect"
)

// A wait that succeeds can still use up a time limit, so that the script fails later.

// findLongestWait returns the longest wait for a peer or a file lock that the script completed between two times, or nil if none took
// half of them.
func (d *FailureDetector) findLongestWait(start, end time.Time) *graph.Wait {
	var waits []*graph.Wait
	isSeen := map[string]bool{}
	for _, own := range slices.Backward(d.ByScript[d.GetScriptIndex(d.Failure.ID.Process)]) {
		// A loop counts once, by its last attempt.
		if isSeen[own.Summary] && own.IsRefused() || len(waits) == graph.MaxObservationCount {
			continue
		}
		if !own.IsFile && !own.SendTime.Before(start) && own.ReplyAccess != 0 && !own.ReplyTime.After(end) &&
			(own.IsRefused() || own.ReplyTime.Sub(own.SendTime) > inspect.MaxLoopWork) {
			waits, isSeen[own.Summary] = append(waits, d.NewRequestWait(own, own.ReplyTime)), true
		}
	}
	for _, source := range d.Traces {
		for _, block := range d.GetTimeline(source.ID.Process).Blocks {
			if block.Kind == inspect.BlockOnFileLock && !block.Start.Before(start) && !block.End.After(end) {
				waits = append(waits, d.NewBlockWait(source.ID.Process, block, time.Time{}))
			}
		}
	}
	if len(waits) == 0 {
		return nil
	}
	longest := slices.MaxFunc(waits, func(first, second *graph.Wait) int { return cmp.Compare(first.GetDuration(), second.GetDuration()) })
	if longest.GetDuration() < max(end.Sub(start)/2, inspect.MaxLoopWork) {
		return nil
	}
	return longest
}

// addEarlierDelay quotes a completed wait that took most of the time since the previous request to the peer of shown, with its chain.
// If shown is nil, it is the time since the start of the script.
func (d *FailureDetector) addEarlierDelay(found *finding.Finding, shown *graph.Request) {
	start, _ := d.GetTimeSpan(d.GetScriptIndex(d.Failure.ID.Process))
	end := d.Failure.Time
	if shown != nil {
		index := slices.IndexFunc(d.Observations, func(own *graph.Request) bool {
			return own.ChannelID == shown.ChannelID && own.SendTime.Before(shown.SendTime) && !own.IsSessionSetup()
		})
		if index < 0 {
			return
		}
		start, end = d.Observations[index].GetEndTime(), shown.SendTime
	}
	waited := d.findLongestWait(start, end)
	if waited == nil || found.Notes[waited.Request] != "" || waited.Request != nil && shown != nil && waited.Request.IsSameAttempt(shown) {
		return
	}
	delay, _ := d.explainWait(waited)
	d.addPeerActivity(delay)
	found.Context = slices.Concat(found.Context, delay.Facts, delay.Context)
	found.ContextSteps = slices.Concat(found.ContextSteps, delay.AccessSteps, delay.ContextSteps)
	for _, part := range delay.ListRequests() {
		found.ContextSteps = append(found.ContextSteps, d.NewRequestStep(part, delay.Notes[part]))
	}
}

// addIdleTime says for how long the script had not used a connection that it found closed at instant.
func (d *FailureDetector) addIdleTime(found *finding.Finding, socket *inspect.Handle, instant time.Time) {
	requests := d.ListProcessRequests(socket.Process, instant.Add(-graph.TimeTolerance))
	index := slices.IndexFunc(requests, func(own *graph.Request) bool { return own.IsSentOn(socket) })
	if index >= 0 && instant.Sub(requests[index].LastSendTime) >= 2*inspect.MaxLoopWork {
		found.AddFacts(fact.NewIdleTime(d.Graph, requests[index], instant)).Notes[requests[index]] = "last use of the connection"
	}
}
