package event_test

import (
	"math"
	"strings"
	"testing"

	"reprise/internal/model/event"
)

// The shim trusts the table, so a wrong index would read through an integer.
func TestBuffersNameTheirArguments(t *testing.T) {
	for call := range event.CallCount {
		base := call.GetSpec()
		if len(base.Variants) > math.MaxUint8 {
			t.Errorf("%v has %d variants, more than the shim's table can count", call, len(base.Variants))
		}
		specs, selectors := []*event.Spec{base}, map[uint32]bool{}
		for index, variant := range base.Variants {
			if selectors[variant.Selector] || variant.Selector&^base.SelectorMask != 0 || len(variant.Spec.Arguments) <= int(base.SelectorArgument) {
				t.Errorf("variant %#x of %v cannot be selected", variant.Selector, call)
			}
			specs, selectors[variant.Selector] = append(specs, &base.Variants[index].Spec), true
		}
		for _, spec := range specs {
			if len(spec.Buffers) > event.MaxBufferCount {
				t.Errorf("%v has %d buffers", call, len(spec.Buffers))
			}
			for _, buffer := range spec.Buffers {
				if !strings.HasPrefix(spec.Arguments[min(int(buffer.Argument), len(spec.Arguments)):], string(event.ArgumentPointer)) {
					t.Errorf("%v with the arguments %q has a buffer at index %d", call, spec.Arguments, buffer.Argument)
				}
			}
		}
	}
}
