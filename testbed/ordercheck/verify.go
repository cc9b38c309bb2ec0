package ordercheck

import (
	"fmt"
	"maps"
	"sort"
)

// Observation is a value that a script received. It tests the truth, not the product.
type Observation struct {
	Table, ID, Column, Value string
	Interval
}

// verifyTruth checks that the ticks explain what really happened: each change of a row starts from the
// previous one's result, and each observed value is that of the last write before the read. It returns
// the number of checks. Every writer must have been recorded.
func verifyTruth(truth *Truth) (checkCount int, err error) {
	tables := listHistories(truth)
	for table, rows := range tables {
		for id, history := range rows {
			for index := 1; index < len(history) && table != keyTable; index++ {
				checkCount++
				if before, expected := history[index].Before, history[index-1].After; !maps.Equal(before, expected) {
					return 0, fmt.Errorf("row %s of %s is %v before tick %d, expected %v", id, table, before, history[index].Tick, expected)
				}
			}
		}
	}
	for _, request := range truth.Requests {
		for _, observed := range request.Observations {
			history := tables[observed.Table][observed.ID]
			index := sort.Search(len(history), func(index int) bool { return history[index].Tick >= observed.First })
			if index == 0 || index < len(history) && history[index].Tick <= observed.Last {
				continue
			}
			last := history[index-1]
			if expected, isKnown := last.After[observed.Column]; isKnown {
				checkCount++
				if observed.Value != expected {
					return 0, fmt.Errorf("%s observed %+v, expected %q from tick %d", request.Text, observed, expected, last.Tick)
				}
			}
		}
	}
	return checkCount, nil
}
