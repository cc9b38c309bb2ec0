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
}
