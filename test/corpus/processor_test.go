package corpus

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"

	"reprise/internal/model/processor/processortest"
)

var processorName = flag.String("processor", "", fmt.Sprintf("record as on another processor, and replay on this one: one of %v",
	slices.Sorted(maps.Keys(processortest.Identities))))

// getProcessorSetting returns the line of the agent's configuration that -processor selects.
func getProcessorSetting(t *testing.T) string {
	t.Helper()
	if *processorName == "" {
		return ""
	}
	identity, isKnown := processortest.Identities[*processorName]
	if !isKnown {
		t.Fatalf("-processor %q is unknown", *processorName)
	}
	return fmt.Sprintf("cpu_identity = %q", identity.Encode())
}
