package causal

import (
	"context"
	"slices"
	"sort"
	"sync"
)

// RecordedOrder answers happens-before queries from recorded edges alone. The first query
// about a process reads the order log. It is safe for concurrent use.
type RecordedOrder struct {
	index *Index
	mutex sync.Mutex
	// steps holds, by earlier and later process, how the later one's knowledge grows.
	steps  map[[2]int][]knowledge
	isRead map[int]bool // by group of columns
}

// knowledge says that the accesses from firstAccess on follow an access of another process.
type knowledge struct {
	firstAccess, enteredAccess uint32
}

// NewRecordedOrder returns a RecordedOrder that has read nothing yet.
func (i *Index) NewRecordedOrder() *RecordedOrder {
	return &RecordedOrder{index: i, steps: map[[2]int][]knowledge{}, isRead: map[int]bool{}}
}

// IsOrdered reports whether the Entry of before precedes the Entry of after.
func (o *RecordedOrder) IsOrdered(ctx context.Context, before, after AccessID) (bool, error) {
	if before.Process == after.Process {
		return before.Number < after.Number, nil
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if group := before.Process / columnCount; !o.isRead[group] {
		if err := o.readColumns(ctx, group); err != nil {
			return false, err
		}
	}
	steps := o.steps[[2]int{before.Process, after.Process}]
	next := sort.Search(len(steps), func(index int) bool { return uint64(steps[index].firstAccess) > after.Number })
	return next > 0 && uint64(steps[next-1].enteredAccess) >= before.Number, nil
}

func (o *RecordedOrder) readColumns(ctx context.Context, group int) error {
	processCount := len(o.index.processes)
	pass := projection{isSelected: slices.Repeat([]bool{true}, processCount)}
	for process := group * columnCount; process < min((group+1)*columnCount, processCount); process++ {
		pass.columns = append(pass.columns, process)
	}
	found := map[[2]int][]knowledge{}
	pass.addGate = func(process uint32, gate Gate, _, enteredCount uint32) {
		key := [2]int{int(gate.Process), int(process)}
		found[key] = append(found[key], knowledge{enteredCount + uint32(gate.Phase), gate.EnteredAccess})
	}
	if err := o.index.runProjection(ctx, &pass); err != nil {
		return err
	}
	for key, steps := range found {
		o.steps[key] = steps
	}
	o.isRead[group] = true
	return nil
}
