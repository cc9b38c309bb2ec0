package explain

const omittedRaceCaveat = "Requests that may not conflict were left out: a write may have been rolled back, " +
	"or one name may be two tables (other search paths), two resources (other query parameters) " +
	"or two servers (other network namespaces). 'history' lists them."

// isDoubtful reports whether the recording leaves open if the two requests conflict.
func (r *Race) isDoubtful() bool {
	first, second := r.First.Request, r.Second.Request
	return first.HasDoubtfulWrite() || second.HasDoubtfulWrite() ||
		first.MayReachOtherServer(second) || first.MayUseOtherTable(second) || first.MayUseOtherResource(second)
}
