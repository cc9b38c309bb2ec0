package live

import (
	"cmp"
	"context"
	"slices"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/plan"
)

// The gates of a replay come from all inferred edges, also from the guesses that gave way here. So a gate can hold a
// script before a send until another script has the reply to a request that must follow the one that is not sent.

// accessNode stands for the entry or the exit of an access while cycles are sought.
type accessNode struct {
	*effect
	position uint64
	time     time.Time
}

func getPosition(accessNumber uint64, phase causal.Phase) uint64 {
	if phase == causal.PhaseExit {
		return 2*accessNumber + 1
	}
	return 2 * accessNumber
}

// listAccessNodes returns the sends and replies of one process by position, and the dependencies among them and its effects.
func listAccessNodes(effects []*effect) (nodes []accessNode, dependencies []*dependency) {
	byPosition := map[uint64]*effect{} // a pipeline has one node for several requests
	getNode := func(position uint64, recordedTime time.Time) *effect {
		if byPosition[position] == nil {
			byPosition[position] = new(effect)
			nodes = append(nodes, accessNode{byPosition[position], position, recordedTime})
		}
		return byPosition[position]
	}
	for _, current := range effects {
		dependencies = append(dependencies, &dependency{from: getNode(getPosition(current.sendAccess, causal.PhaseEntry), current.SendTime), to: current, strength: strengthSend})
		if current.replyAccess != 0 {
			dependencies = append(dependencies, &dependency{from: current, to: getNode(getPosition(current.replyAccess, causal.PhaseExit), current.getReplyTime()), strength: strengthImplied})
		}
	}
	// With threads, the order of the events is that of their times and not of their positions.
	slices.SortFunc(nodes, func(first, second accessNode) int {
		return cmp.Or(first.time.Compare(second.time), cmp.Compare(first.position, second.position))
	})
	for index := 1; index < len(nodes); index++ {
		dependencies = append(dependencies, &dependency{from: nodes[index-1].effect, to: nodes[index].effect, strength: strengthImplied})
	}
	slices.SortFunc(nodes, func(first, second accessNode) int { return cmp.Compare(first.position, second.position) })
	return nodes, dependencies
}

// listGateDependencies returns the order that the replay imposes on the sends and replies of the clients.
func (s *StandIn) listGateDependencies(ctx context.Context) (dependencies []*dependency, err error) {
	var indexes []int
	nodes := map[int][]accessNode{}
	for _, client := range s.clients {
		ofClient, ofProcess := listAccessNodes(client.effects)
		indexes, nodes[client.index], dependencies = append(indexes, client.index), ofClient, append(dependencies, ofProcess...)
	}
	gatePlan, err := plan.BuildPlan(ctx, s.options.Index, indexes, true)
	if err != nil {
		return nil, err
	}
	findNode := func(processIndex int, position uint64) int { // the first at or after position
		index, _ := slices.BinarySearchFunc(nodes[processIndex], position, func(node accessNode, position uint64) int { return cmp.Compare(node.position, position) })
		return index
	}
	for _, held := range indexes {
		for _, gate := range gatePlan.Gates[held] {
			awaited := int(gate.Process)
			from, to := findNode(awaited, getPosition(uint64(gate.EnteredAccess), causal.PhaseExit))-1, findNode(held, getPosition(uint64(gate.Access), gate.Phase))
			if from >= 0 && to < len(nodes[held]) {
				dependencies = append(dependencies, &dependency{from: nodes[awaited][from].effect, to: nodes[held][to].effect, strength: strengthImplied})
			}
		}
	}
	return dependencies, nil
}

// releaseGatedEffects lets a request be forwarded before its script has sent it, if a gate holds the script
// until that request is complete. It still follows the earlier requests of its script, which implied has.
func (s *StandIn) releaseGatedEffects(ctx context.Context, implied, inferred []*dependency) error {
	gates, err := s.listGateDependencies(ctx)
	if err != nil {
		return err
	}
	breakCycles(slices.Concat(gates, implied, inferred))
	isReleased := map[*effect]bool{}
	for _, gate := range gates {
		if released := gate.to; gate.isDropped && gate.strength == strengthSend {
			sends := s.processes[released.id.Process].bySend
			sends[released.sendAccess] = slices.DeleteFunc(sends[released.sendAccess], func(sent *effect) bool { return sent == released })
			released.prerequisiteCount--
			isReleased[released] = true
		}
	}
	for _, order := range implied {
		if isReleased[order.to] {
			order.from.addSuccessor(order.to)
		}
	}
	return nil
}
