package launch

// A kernel that cannot map an executable within `ulimit -v` kills the process without a message. So the build
// (packaging/postlink) leaves it only the first page of the text and of the read-only data, and copies
// loadSegments and mapMissingPage into the former.

// loadSegments is the entry point. It extends the two mappings and continues at startProcess. Under a hard
// limit that the runtime cannot start with, it has mapMissingPage map only the pages that execWithoutRuntime uses.
func loadSegments() //nolint:unused // see above

// mapMissingPage is a handler of SIGSEGV.
func mapMissingPage() //nolint:unused // see above

// The layout of the first page.
const (
	TextAddress           = 0x400000
	LoaderAddress         = TextAddress + 0xc00
	PageHandlerAddress    = TextAddress + 0xd80
	LoadParametersAddress = TextAddress + 0xe80
)

// minLoadedAddressSpace is more than the whole binary needs, and less than the runtime does.
const minLoadedAddressSpace = 128 << 20 //nolint:unused // loadSegments uses it

// LoadParameters are what the build tells loadSegments.
type LoadParameters struct {
	TextSize, ConstantsAddress, ConstantsSize uint64
	EntryAddress                              uint64
	ExecutablePath                            [16]byte
}
