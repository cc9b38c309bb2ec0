package search

// A reversal that only makes a polling script fail once more is pruned. This file finds those reversals, and the orders
// that the search would have reached through them.

// findFailedPoll returns the index of the request that the second step of a race repeats, if that precedes the
// first, or -1.
func findFailedPoll(order *partialOrder, found race) int {
	second := &order.steps[found.second]
	for index := second.Cause; second.isAccess() && index != NoCause; index = order.steps[index].Cause {
		switch earlier := &order.steps[index]; {
		case earlier.HasWritten, earlier.Script != second.Script, earlier.Fault != FaultNone:
			return -1
		case earlier.Kind != second.Kind || earlier.Signature != second.Signature:
		case order.pasts[found.first].Bit(index) == 1:
			return index
		default:
			return -1
		}
	}
	return -1
}

// addOvertaking takes the reversal of a release with the step retry, which repeats the step failed. If the lock had
// another holder since that, retry could also have preceded its acquisition, although the two are no race.
func (s *Search) addOvertaking(reversal candidate, failed, retry int) {
	order := reversal.source
	var changes []int
	for index := failed + 1; index < reversal.excluded; index++ {
		if compareFootprints(&order.steps[index].Footprint, &order.steps[failed].Footprint) == conflictDirect &&
			order.steps[index].Script != order.steps[failed].Script {
			changes = append(changes, index)
		}
	}
	for position := 1; position < len(changes); position++ {
		acquisition, cause := changes[position], order.steps[retry].Cause
		isNewHolder := order.steps[acquisition].Script != order.steps[changes[position-1]].Script
		if isNewHolder && cause != acquisition && order.pasts[cause].Bit(acquisition) == 0 {
			added := reversal
			added.excluded = acquisition
			s.addCandidate(&added)
		}
	}
}

// maySucceedEarlier reports whether the second step of a race, which repeats the step failed, may succeed before the
// first. That is so if the lock had expired before, or if the first step did not release it.
func maySucceedEarlier(order *partialOrder, failed int, found race) bool {
	steps, tried := order.steps, &order.steps[failed].Footprint
	if steps[found.second].Reply == steps[failed].Reply {
		return false
	}
	for index := failed + 1; index < found.first; index++ {
		if steps[index].Kind == KindExpiry && compareFootprints(&steps[index].Footprint, tried) != conflictNone {
			return true
		}
	}
	return compareFootprints(&steps[found.first].Footprint, tried) == conflictNone
}
