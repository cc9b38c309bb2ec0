package graph

import (
	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/infer"
	"reprise/internal/recording"
)

// listLocalEdges returns the edges to a process from the pipes, sockets, starts and ends of other processes of its script.
func (g *Graph) listLocalEdges(processIndex int) []causal.Edge {
	edges, isKnown := g.localEdges[processIndex]
	if process := &g.Processes[processIndex]; !isKnown && process.EventCount <= MaxQuickEventCount {
		for edge, err := range g.Index.ReadEdgesTo(processIndex, 0, recording.GetLastAccess(process)) {
			if g.KeepReadError(err); err == nil && !edge.IsRejected && g.GetScriptIndex(edge.From.Process) == g.GetScriptIndex(processIndex) &&
				(!edge.IsInferred() || edge.Rule == infer.RuleSendReceive) {
				edges = append(edges, edge)
			}
		}
		g.localEdges[processIndex] = edges
	}
	return edges
}

// hasLocalPath reports whether messages within one script order two accesses. If several processes share a pipe, its edges are inferred,
// but the messages are real.
func (g *Graph) hasLocalPath(from, to causal.AccessID) bool {
	if g.GetScriptIndex(from.Process) != g.GetScriptIndex(to.Process) {
		return false
	}
	start, _ := g.GetLifetime(from.Process)
	visitedCounts := map[int]int{} // of the edges to each process, which are in order of access
	for queue := []causal.AccessID{to}; len(queue) > 0 && g.localVisitCount < maxDistantCount; queue = queue[1:] {
		current := queue[0]
		if current.Process == from.Process && current.Number >= from.Number {
			return true
		} else if g.HasEndedBefore(current.Process, start) {
			continue
		}
		for _, edge := range g.listLocalEdges(current.Process)[visitedCounts[current.Process]:] {
			if edge.To.Number > current.Number {
				break
			}
			visitedCounts[current.Process]++
			g.localVisitCount++
			queue = append(queue, edge.From)
		}
	}
	return false
}
