package detect

import (
	"cmp"
	"slices"
	"time"

	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/debug/inspect"
)

// A wait that succeeds can still use up a time limit, so that the script fails later.

// findLongestWait returns the longest wait for a peer or a file lock that the script completed between two times, or nil if none took a
// notable part of them.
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
	if longest.GetDuration() < max(end.Sub(start)/8, inspect.MaxLoopWork) {
		return nil
	}
	return longest
}

// findLongestDelay returns that wait with its finding if it has a blocker, and otherwise nil.
func (d *FailureDetector) findLongestDelay(start, end time.Time) (*graph.Wait, *finding.Finding) {
	if longest := d.findLongestWait(start, end); longest != nil {
		if delay, hasBlocker := d.explainWait(longest,
			finding.NewStatement("%s %s.", d.GetProcessName(longest.Process), d.DescribeWait(longest))); hasBlocker {
			return longest, delay
		}
	}
	return nil, nil
}

// addEarlierDelay finds a completed wait that used up a time limit: one between a refused request and the previous
// request to its peer, or one that took more of the script's time than the wait in which a deadline ended it.
func (d *FailureDetector) addEarlierDelay(known []*finding.Finding) []*finding.Finding {
	scriptStart, _ := d.GetTimeSpan(d.GetScriptIndex(d.Failure.ID.Process))
	for _, found := range known {
		refused := found.Fault.Request
		isImmediate := refused != nil && refused.ReplyAccess != 0 && refused.ReplyTime.Sub(refused.SendTime) < graph.TimeTolerance
		if refused == nil || found.Kind != finding.KindError && found.Kind != finding.UnknownOutcome &&
			(found.Kind != finding.Timeout || !isImmediate) || refused.IsFile {
			continue
		}
		earlier := slices.DeleteFunc(slices.Clone(d.Observations), func(own *graph.Request) bool {
			return !own.SendTime.Before(refused.SendTime) || own.IsSessionSetup()
		})
		index := slices.IndexFunc(earlier, func(own *graph.Request) bool { return own.ChannelID == refused.ChannelID })
		mayHaveExpired := refused.HasError(protocol.ErrorExpired, protocol.ErrorAuthentication, protocol.ErrorTimeout)
		if index < 0 || !mayHaveExpired && refused.ReplyAccess != 0 && !getExpiryPattern().MatchString(d.Failure.Summary) {
			continue
		}
		if waited, delay := d.findLongestDelay(earlier[index].GetEndTime(), refused.SendTime); delay != nil &&
			waited.GetDuration() > refused.SendTime.Sub(earlier[index].GetEndTime())/2 {
			found.AddStatement("That came %s after %s, and one wait took most of that time.",
				d.DescribeDuration(earlier[index].GetEndTime(), refused.SendTime), earlier[index].Text.Sent)
			found.Notes[earlier[index]] = "precedes the wait"
			found.AddDelay(delay)
			if refused.HasError(protocol.ErrorExpired) {
				found.Kind = delay.Kind
				found.AddEvidence(finding.UnnamedByPeer)
			}
		}
	}
	isDeadline := d.WasTerminated(d.Failure.GetOrigin().ID.Process) || d.SaysTimeout()
	if !isDeadline || slices.ContainsFunc(known, func(found *finding.Finding) bool {
		return found.HasEvidence(finding.LastObservation) && found.Kind != finding.Timeout && found.Kind != finding.UnknownOutcome
	}) {
		return known
	}
	waited, delay := d.findLongestDelay(scriptStart, d.Failure.Time)
	if delay == nil || waited.GetDuration() < d.Failure.Time.Sub(waited.End) ||
		slices.ContainsFunc(known, func(found *finding.Finding) bool { return found.Notes[waited.Request] != "" }) {
		return known
	}
	delay.PrependStatement("%s failed %s after the end of a longer wait.", d.GetProcessName(d.Failure.ID.Process),
		d.DescribeDuration(waited.End, d.Failure.Time))
	delay.Fault = &finding.Fault{ID: d.Failure.ID, Time: d.Failure.Time, Text: "deadline"}
	delay.AddEvidence(finding.LastObservation, finding.QuotedInMessage, finding.UnnamedByPeer, finding.EndedByDeadline)
	return append(known, delay)
}

// addIdleTime says for how long the script had not used a connection that it found closed at instant, and what it had waited for in that
// time.
func (d *FailureDetector) addIdleTime(found *finding.Finding, socket *inspect.Handle, instant time.Time) {
	requests := d.ListProcessRequests(socket.Process, instant.Add(-graph.TimeTolerance))
	index := slices.IndexFunc(requests, func(own *graph.Request) bool { return own.IsSentOn(socket) })
	if index < 0 || instant.Sub(requests[index].GetEndTime()) < 2*inspect.MaxLoopWork {
		return
	}
	last := requests[index]
	found.AddStatement("The script had sent nothing on that connection for %s.", d.DescribeDuration(last.SendTime, instant))
	found.Notes[last] = "last use of the connection"
	if waited := d.findLongestWait(last.GetEndTime(), instant); waited != nil {
		delay, _ := d.explainWait(waited,
			finding.NewStatement("In that time %s %s.", d.GetProcessName(waited.Process), d.DescribeWait(waited)))
		found.AddDelay(delay)
	}
}
