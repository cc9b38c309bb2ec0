package header

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"reprise/internal/capture/shim"
)

// writeUserChangers matches a setuid one only if the file is privileged, since a script may bring its own "sudo".
func writeUserChangers(output *bytes.Buffer) {
	output.WriteString("\n#define IS_USER_CHANGER(name, is_privileged) (")
	for _, name := range slices.Sorted(maps.Keys(shim.UserChangers)) {
		if shim.UserChangers[name] {
			output.WriteString("(is_privileged) && ")
		}
		fmt.Fprintf(output, "is_equal(name, %q) ? true : ", name)
	}
	output.WriteString("false)\n")
}
