package sql

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"reprise/internal/analysis/protocol"
)

// writeTarget holds the hashes of the parts of a footprint. Without a key it stands for any rows of the table.
type writeTarget struct{ namespace, keyColumns, key, field uint64 }

func getRowTarget(write *protocol.Operation) writeTarget {
	return writeTarget{namespace: xxhash.Sum64(write.Namespace), keyColumns: xxhash.Sum64String(write.KeyColumns), key: xxhash.Sum64(write.Key)}
}

// mergeWrites leaves one write for each column of a row, because no other session sees the values in between.
// It also drops repeated notifications, as PostgreSQL does, and repeated side effects.
func mergeWrites(writes []protocol.Operation) []protocol.Operation {
	if len(writes) == 0 {
		return nil
	}
	dropOutdatedSideEffects(writes)
	indexes := map[writeTarget]int{}
	for index := range writes {
		write := &writes[index]
		target := getRowTarget(write)
		isRepeatable := write.Kind == protocol.KindPublish && !write.IsUncertain || write.IsIndirect && len(write.Field) == 0
		switch {
		case write.Kind == 0, isRepeatable && write.Key == nil && write.Constraints != nil:
			continue
		case isRepeatable:
			target.field = xxhash.Sum64(write.Value.Bytes)
		case write.IsUncertain || len(write.Field) == 0: // writes are not merged across it
			if len(indexes) > 0 {
				indexes = map[writeTarget]int{}
			}
			continue
		default:
			target.field = xxhash.Sum64(write.Field)
		}
		if earlierIndex, isRepeated := indexes[target]; isRepeated && isRepeatable {
			write.Kind = 0
			continue
		} else if isRepeated {
			mergeColumnWrites(&writes[earlierIndex], write)
		}
		indexes[target] = index
	}
	return slices.DeleteFunc(writes, func(write protocol.Operation) bool { return write.Kind == 0 })
}

// dropOutdatedSideEffects clears the Kind of each value that was seen in an unassigned column of a row
// that the transaction may have updated again, since a trigger may have changed it once more. So it does for the columns of a row that is replaced later.
func dropOutdatedSideEffects(writes []protocol.Operation) {
	isUpdatedLater, isReplacedLater := map[writeTarget]bool{}, map[writeTarget]bool{}
	for index := len(writes) - 1; index >= 0; index-- {
		switch write := &writes[index]; {
		case len(write.Field) == 0 && write.IsUncertain:
			isUpdatedLater[getRowTarget(write)] = true
		case len(write.Field) == 0 && write.Kind == protocol.KindWrite && write.Value.State == protocol.StateExists:
			isReplacedLater[getRowTarget(write)] = true
		case len(write.Field) > 0 && isReplacedLater[getRowTarget(write)]:
			write.Kind = 0
		case len(write.Field) > 0 && write.IsIndirect && (isUpdatedLater[getRowTarget(write)] || isUpdatedLater[getRowTarget(&protocol.Operation{Namespace: write.Namespace})]):
			write.Kind = 0
		}
	}
}

// mergeColumnWrites makes later stand for both, and clears the Kind of earlier.
func mergeColumnWrites(earlier, later *protocol.Operation) {
	switch {
	case earlier.Kind == protocol.KindCounter && (later.Kind == protocol.KindCounter || later.IsIndirect) && earlier.Delta+later.Delta != 0:
		later.Kind, later.Delta, later.Previous = protocol.KindCounter, earlier.Delta+later.Delta, earlier.Previous
		if result, isInteger := parseInteger(string(later.Value.Bytes)); isInteger {
			later.Previous = formatInteger(result - later.Delta)
		}
	case earlier.Previous.State == protocol.StateKnown:
		later.Kind, later.Delta, later.Previous = protocol.KindCompareAndSet, 0, earlier.Previous
	default:
		later.Kind, later.Delta, later.Previous = protocol.KindWrite, 0, protocol.Value{}
	}
	later.IsIndirect, earlier.Kind = later.IsIndirect && earlier.IsIndirect, 0
}
