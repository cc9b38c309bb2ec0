package causal

// EdgeLocator finds the periods of edges. It is fastest for the order of ReadEdges, and not safe for concurrent use.
type EdgeLocator struct {
	index *Index
	// period has the Entry that was located last.
	period int
}

// NewEdgeLocator returns a locator for the edges of i.
func (i *Index) NewEdgeLocator() *EdgeLocator { return &EdgeLocator{index: i} }

// LocateEntry returns the period with the Entry of id, or -1 if there is none.
func (l *EdgeLocator) LocateEntry(id AccessID) (period int) {
	row, isFound := l.index.periods[l.period].findProcess(id.Process)
	if !isFound || id.Number <= uint64(row.StartCount) || id.Number > uint64(row.EndCount) {
		if period, _ = l.index.LocateEntry(id); period < 0 {
			return period
		}
		l.period = period
	}
	return l.period
}

// LocateEdge returns the period with the Entry of edge.To, or -1 if there is none. spansBoundary says that the gate
// is at a later access because only a later period has found the edge.
func (l *EdgeLocator) LocateEdge(edge *Edge) (period int, spansBoundary bool, err error) {
	to := edge.To
	if period = l.LocateEntry(to); period < 0 {
		return period, false, nil
	}
	if edge.GateAccess > to.Number {
		err = l.index.VisitEdgesTo(to.Process, to.Number, to.Number, EdgeFilter{FirstPeriod: l.period + 1},
			func(later *Edge, _ uint32) (bool, error) {
				spansBoundary = spansBoundary || later.From == edge.From && later.GateAccess == edge.GateAccess
				return !spansBoundary, nil
			})
	}
	return l.period, spansBoundary, err
}
