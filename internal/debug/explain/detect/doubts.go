package detect

import (
	"slices"

	"reprise/internal/debug/explain/finding"
	"reprise/internal/debug/explain/graph"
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
	}
}
