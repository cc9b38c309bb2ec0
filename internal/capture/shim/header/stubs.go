package header

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"unsafe"

	"reprise/internal/replay/shm"
)

// writeStubCode defines the start of a stub of client/patch.c, after which its call returns.
func writeStubCode(output *bytes.Buffer) {
	const entryOffset = byte(unsafe.Offsetof(shm.Thread{}.Entry))
	jump := []byte{0x65, 0xff, 0x24, 0x25, entryOffset, 0, 0, 0} // jmp *%gs:Entry
	code := slices.Concat(
		[]byte{0x0f, 0x1f, 0x44, 0x00, 0x00},               // nop, or the mov of the site
		[]byte{0x48, 0x8d, 0x0d, byte(len(jump)), 0, 0, 0}, // lea of the return address to %rcx
		jump)
	fmt.Fprintf(output, "#define STUB_RETURN_OFFSET %d\n#define STUB_CODE {%s}\n", len(code),
		strings.ReplaceAll(fmt.Sprintf("% #x", code), " ", ", "))
}
