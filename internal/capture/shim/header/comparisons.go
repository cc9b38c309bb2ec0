package header

import (
	"bytes"
	"fmt"
	"reflect"
	"strings"
)

// comparisonFacts describe a mapping of client/record_mappings.c at a call. A tag is the C expression of the fact.
type comparisonFacts struct {
	IsAfterCall   bool `c:"is_after_call"`
	HasChildEnded bool `c:"has_child_ended"`
	MayWait       bool `c:"may_wait"`
	IsView        bool `c:"mapping->source"`
	IsSmall       bool `c:"is_small(mapping)"`
	IsWritable    bool `c:"mapping->is_writable"`
	IsSettled     bool `c:"mapping->is_settled"`
	IsStale       bool `c:"mapping->is_stale"`
	IsFirst       bool `c:"!mapping->comparison_count"`
	IsDue         bool `c:"ticks >= mapping->next_ticks"`
	HasTraps      bool `c:"has_traps(mapping) && !pin_count"`
}

// isCompared reports whether the shim compares the mapping with its shadow copy.
func isCompared(f comparisonFacts) bool {
	switch {
	case !f.IsView && !f.IsSmall && !f.HasChildEnded:
		return false
	case f.HasTraps:
		return f.IsSmall && f.IsFirst // which records the content, for when the traps have ended
	case !f.IsAfterCall && f.IsWritable:
		return f.MayWait && (!f.IsSettled || f.IsStale || f.IsDue)
	case !f.IsAfterCall:
		return !f.IsView && !f.IsSettled
	default:
		return !f.IsSettled || f.IsStale || f.HasChildEnded || f.IsDue
	}
}

// writeComparisonDecisions defines isCompared as a truth table.
func writeComparisonDecisions(output *bytes.Buffer) {
	var facts comparisonFacts
	value := reflect.ValueOf(&facts).Elem()
	table := make([]byte, 1<<value.NumField()/8)
	for row := range len(table) * 8 {
		for index := range value.NumField() {
			value.Field(index).SetBool(row>>index&1 != 0)
		}
		if isCompared(facts) {
			table[row/8] |= 1 << (row % 8)
		}
	}
	var terms []string
	for field := range value.Type().Fields() {
		terms = append(terms, fmt.Sprintf("(bool)(%s) << %d", field.Tag.Get("c"), field.Index[0]))
	}
	fmt.Fprintf(output, "#define IS_COMPARED(mapping, is_after_call, has_child_ended, may_wait, ticks) "+
		"({ static const uint8_t table[] = {%s}; int row = %s; table[row / 8] >> row %% 8 & 1; })\n",
		strings.ReplaceAll(fmt.Sprintf("% #x", table), " ", ", "), strings.Join(terms, " | "))
}
