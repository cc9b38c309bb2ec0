package header

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"reprise/internal/capture/shim"
)

// textFilters are taken to copy an excluded script to their output, also as an unrecorded command of sudo. Any other
// command may just execute it. A recorded step marks its output by what it opens.
var textFilters = []string{"awk", "base64", "cat", "cut", "grep", "head", "sed", "tac", "tail"}

// writeUserChangers matches a setuid one only if the file is privileged, since a script may bring its own "sudo".
func writeUserChangers(output *bytes.Buffer) {
	output.WriteString("\n#define IS_USER_CHANGER(name, is_privileged) (")
	for _, name := range slices.Sorted(maps.Keys(shim.UserChangers)) {
		if shim.UserChangers[name] {
			output.WriteString("(is_privileged) && ")
		}
		fmt.Fprintf(output, "is_equal(name, %q) ? true : ", name)
	}
	output.WriteString("false)\n#define IS_TEXT_FILTER(name) (")
	for _, name := range textFilters {
		fmt.Fprintf(output, "is_equal(name, %q) || ", name)
	}
	output.WriteString("false)\n")
}
