package detect

import (
	"slices"

	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
	"reprise/internal/model/display"
)

// limitByDoubts keeps found from stating a conflict that the recording does not show.
func limitByDoubts(found *finding.Finding) {
	requests := found.ListRequests()
	if slices.ContainsFunc(requests, (*graph.Request).HasDoubtfulWrite) {
		found.AddAssumption(finding.Unconfirmed, "An earlier lock timeout may have rolled back one of these writes.")
	}
	requests = requests[max(len(requests)-graph.MaxSpanLength, 0):]
	for index, later := range requests {
		if slices.ContainsFunc(requests[:index], later.MayReachOtherServer) {
			found.AddAssumption(finding.Unconfirmed, "That address may be two servers, in two network namespaces.")
		}
		if slices.ContainsFunc(requests[:index], func(earlier *graph.Request) bool {
			return earlier.ID.Process != later.ID.Process && later.MayUseOtherTable(earlier)
		}) {
			found.AddAssumption(finding.Unconfirmed, "That name may be two tables, since the search paths differ.")
		}
		if slices.ContainsFunc(requests[:index], func(earlier *graph.Request) bool {
			return earlier.ID.Process != later.ID.Process && later.MayUseOtherResource(earlier)
		}) {
			found.AddAssumption(finding.Unconfirmed, "That path may be two resources, since a query parameter differs.")
		}
	}
}

// addPossibleRevert takes a StaleRead. Unless the recording shows a replica, a cache or a snapshot, it also names the
// other explanation of an older value.
func (d *Detector) addPossibleRevert(found *finding.Finding, write, read *graph.Operation, isOutsideSnapshot bool) {
	_, after := d.ListNeighbors(read)
	next := graph.FindFirst(after, func(later *graph.Operation) bool {
		return later.IsWrite() || later.HasObserved(write)
	})
	if isSeenLater := next != nil && next.IsRead(); isSeenLater || isOutsideSnapshot || read.MayBeStale ||
		write.ChannelID != read.ChannelID {
		return
	}
	found.SetStatement("%s read a value of %s from before %s's write to %s. "+
		"Either something that was not recorded set it back, or a replica or cache lacked that write.",
		d.GetActorName(read.Request, write.Request), d.FormatKey(read), d.GetActorName(write.Request, read.Request),
		display.Escape(write.Channel))
	found.Notes[read.Request] = "reads the older value"
	found.AddAssumption(finding.Consistent, "The recording shows no replica or cache.")
}
