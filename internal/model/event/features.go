package event

import (
	"path"
	"slices"
	"strings"
)

// Features is a set of behaviors of the shim that change which events a program produces. Each
// CallImage has those with which its program was recorded, and replay enables exactly those.
// The bits are stored in recordings. Release 0.1.0 had none.
type Features uint64

// The features. A new one takes the next bit, and none is ever removed.
const (
	// FeatureInstructions says that the shim patches the instructions whose results differ between executions.
	FeatureInstructions Features = 1 << iota
	// FeatureBundledLibraries says that the shim hooks several copies of libssl and libcrypto, also those that Python packages bundle.
	FeatureBundledLibraries
	// FeatureCipherKeys says that the shim records CallCipherKey.
	FeatureCipherKeys
	// FeatureMappedChanges says that the shim records CallMappedChange, and discards the pages of MADV_FREE at once.
	FeatureMappedChanges
	// FeatureFutexWrites says that the shim records the calls with FlagFutexWrite.
	FeatureFutexWrites
	// FeatureParallelCalls says that the shim records CallParallel.
	FeatureParallelCalls
	// FeatureAddedCalls says that the shim records the calls with FlagAdded, and openat2 as an openat.
	FeatureAddedCalls
	// FeaturePIDNamespaces says that the agent watches the processes of a new PID namespace, which is then no gap.
	FeaturePIDNamespaces
	// FeatureSharedSecrets says that the shim records the shared secret of an SSH key exchange as a CallCipherKey.
	FeatureSharedSecrets
	// FeatureUnmappedGDBM says that the shim makes GDBM read and write its file instead of mapping it.
	FeatureUnmappedGDBM
	// FeatureTLSHellos says that the shim identifies a TLS session without a descriptor by its hello; see GetHelloID.
	FeatureTLSHellos
	// FeatureHookStubs says that the symbol of a hooked function points to a stub, which has the same address at replay.
	FeatureHookStubs
	// FeatureDescriptorStates says that the shim records CallDescriptorState.
	FeatureDescriptorStates
	// FeatureExtendedState says that the frame of a handler has room for the AVX registers. On an alternate stack, RoleHandlerSetup says how much.
	FeatureExtendedState
	// FeatureCopyCalls says that libc's copy_file_range reads and writes, and that tee and vmsplice are accesses instead of errors.
	FeatureCopyCalls
	// FeatureSerialBLAS says that OpenBLAS gets one thread, also if OPENBLAS_NUM_THREADS is set.
	FeatureSerialBLAS
	// FeatureMappedCaches says that SSSD's client library does not map its cache, and that the shim compares other large caches.
	FeatureMappedCaches
	// FeatureProbedCalls says that the shim records RoleProbedWrite, and an unknown command of SIOCETHTOOL as CallUnsupported.
	FeatureProbedCalls
	// FeatureSentFiles says that the shim keeps a connection to the agent in a container, and sends it the files that it cannot open.
	FeatureSentFiles
	// FeatureRelayedOutput says that the agent waits for the CallRelayedOutput events of a process that has ended.
	FeatureRelayedOutput
	// FeatureFileRanges says that the shim adds RoleFileRange to the reads of large files.
	FeatureFileRanges
	// FeatureAESKeys says that the shim records CallAESKey.
	FeatureAESKeys
	// FeatureCheckedCopies says that the kernel checks the operands of libc's copy_file_range, and that no copy reads its own output.
	FeatureCheckedCopies
	// FeatureUnwindTables says that an exception or a cancellation can unwind the frame of a hook.
	FeatureUnwindTables
	// FeatureResolvedStubs says that dladdr finds the library of a hooked function.
	FeatureResolvedStubs
	// FeatureHiddenFrames says that backtrace omits the frames of hooks, and that hooks zero their return addresses.
	FeatureHiddenFrames
	// FeatureErasedFrames says that the shim zeroes the kernel's signal frame when an interrupted thread continues.
	FeatureErasedFrames
	// FeatureAllocatingFunctions says that the shim hooks the allocator, and the functions with ParallelAllocating.
	FeatureAllocatingFunctions

	// AllFeatures are those of this release.
	AllFeatures Features = 1<<iota - 1
)

// CopyBufferSize is the size of the mapping through which the shim's copy_file_range reads and writes.
const CopyBufferSize = 128 << 10

// ImageFeatures is the index of the Features in the Arguments of CallImage.
const ImageFeatures = 5

// Has reports whether f includes all of required.
func (f Features) Has(required Features) bool { return f&required == required }

// HookedLibrary selects libraries whose functions the shim interposes to produce pseudo-calls.
type HookedLibrary struct {
	Prefix  string // of the file name
	Feature Features
}

// HookedLibraries are the libraries that the shim hooks.
var HookedLibraries = []HookedLibrary{
	{"libc.so.", 0}, {"libpthread", 0}, {"libssl.so.", 0}, {"libcrypto.so.", 0},
	{"libssl-", FeatureBundledLibraries}, {"libcrypto-", FeatureBundledLibraries}, {"libz.so.", FeatureParallelCalls},
	{"libgdbm.so.", FeatureUnmappedGDBM},
	{"liblzma.so.", FeatureAllocatingFunctions}, {"libbz2.so.", FeatureAllocatingFunctions},
	{"libzstd.so.", FeatureAllocatingFunctions},
}

// IsHookedLibrary reports whether a shim with features f hooks the library at libraryPath.
func (f Features) IsHookedLibrary(libraryPath string) bool {
	return slices.ContainsFunc(HookedLibraries, func(library HookedLibrary) bool {
		return f.Has(library.Feature) && strings.HasPrefix(path.Base(libraryPath), library.Prefix)
	})
}
