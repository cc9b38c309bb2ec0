package header

import (
	"bytes"
	"fmt"
	"strings"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
)

// callPattern matches a call whose arguments pass all tests.
type callPattern struct {
	call  event.Call
	tests []argumentTest
}

// callClasses are macros that say whether a call matches any of the patterns.
var callClasses = []struct {
	name     string
	patterns []callPattern
}{
	{"UNSHARES_DESCRIPTORS", []callPattern{
		{unix.SYS_UNSHARE, []argumentTest{{0, unix.CLONE_FILES, unix.CLONE_FILES}}},
		{unix.SYS_CLOSE_RANGE, []argumentTest{{2, unix.CLOSE_RANGE_UNSHARE, unix.CLOSE_RANGE_UNSHARE}}},
	}},
	// Some versions of glibc implement fstat like this. A descriptor has no sign bit, unlike AT_FDCWD.
	{"IS_DESCRIPTOR_STATUS", []callPattern{
		{unix.SYS_NEWFSTATAT, []argumentTest{{3, unix.AT_EMPTY_PATH, unix.AT_EMPTY_PATH}, {0, 1 << 31, 0}}},
	}},
}

func writeCallClasses(output *bytes.Buffer) {
	for _, class := range callClasses {
		var alternatives []string
		for _, pattern := range class.patterns {
			condition := fmt.Sprintf("(call)->number == %d", pattern.call)
			for _, test := range pattern.tests {
				condition += fmt.Sprintf(" && ((call)->arguments[%d] & %#x) == %#x", test.index, test.mask, test.value)
			}
			alternatives = append(alternatives, "("+condition+")")
		}
		fmt.Fprintf(output, "#define %s(call) (%s)\n", class.name, strings.Join(alternatives, " || "))
	}
}
