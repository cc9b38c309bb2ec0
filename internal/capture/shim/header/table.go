package header

import (
	"bytes"
	"fmt"

	"reprise/internal/model/event"
)

// callSpec is the C form of event.Spec. Variants follow the calls in one array.
type callSpec struct {
	Flags            uint16
	ArgumentCount    uint8
	Error            uint8
	BufferCount      uint8
	SelectorArgument uint8
	VariantCount     uint8
	FirstVariant     uint16
	Selector         uint32 // the mask in a multiplexed call, and the value in its variants
	Buffers          [event.MaxBufferCount]event.BufferSpec
}

func writeCallTable(output *bytes.Buffer) {
	output.WriteString("\n#define CALL_SPECS { \\\n")
	variantIndex := int(event.CallCount)
	for call := range event.CallCount {
		spec := call.GetSpec()
		if spec.Name == "" {
			fmt.Fprintf(output, "  [%d] = {.flags = FLAG_UNSUPPORTED}, \\\n", call)
			continue
		}
		writeSpec(output, int(call), spec, variantIndex, spec.SelectorMask)
		for _, variant := range spec.Variants {
			writeSpec(output, variantIndex, &variant.Spec, 0, variant.Selector)
			variantIndex++
		}
	}
	output.WriteString("}\n")
}

func writeSpec(output *bytes.Buffer, index int, spec *event.Spec, firstVariant int, selector uint32) {
	if len(spec.Variants) == 0 {
		firstVariant = 0
	}
	fmt.Fprintf(output, "  [%d] = {%#x, %d, %d, %d, %d, %d, %d, %#x, {", index, spec.Flags, len(spec.Arguments), spec.Errno,
		len(spec.Buffers), spec.SelectorArgument, len(spec.Variants), firstVariant, selector)
	for _, buffer := range spec.Buffers {
		fmt.Fprintf(output, "{%d, %d, %d, %d, %d, %d, %d},", buffer.Direction, buffer.Shape, buffer.Role, buffer.Argument, buffer.CountArgument, buffer.Offset, buffer.Size)
	}
	fmt.Fprintf(output, "}}, /* %s */ \\\n", spec.Name)
}

func writeEthtoolLayouts(output *bytes.Buffer) {
	output.WriteString("\n#define ETHTOOL_LAYOUTS { \\\n")
	for command, layout := range event.EthtoolLayouts {
		if layout.HeaderSize != 0 || command == len(event.EthtoolLayouts)-1 { // the last stands for all higher commands
			fmt.Fprintf(output, "  [%d] = {%d, %d, %d, %d}, \\\n", command, layout.HeaderSize, layout.CountOffset, layout.CountShift, layout.ElementSize)
		}
	}
	output.WriteString("}\n")
}
