// Package ring is the shared memory through which the shim hands events to the agent.
//
// Each script has one ring: a sparse file on tmpfs that all of its processes map. The
// file is a Header, padded to HeaderSize, followed by ChunkCount chunks. A process
// owns one open chunk at a time and writes a byte stream of records through a
// sequence of chunks, so a stopped or killed process delays no other. A record is
//
//	RecordHeader, ArgumentCount x 8 bytes, event.Buffers, one zero byte
//
// without alignment, and may span chunks.
//
// The shim claims the lowest free chunk by setting its bit in Header.Claimed, allocates
// its pages if need be with MADV_POPULATE_WRITE (which fails where a store would raise SIGBUS),
// fills in the ChunkHeader and then stores State. It closes its previous chunk only
// after that, so every live process has an open chunk. Readers must therefore read the
// ChunkHeader only of claimed chunks, and tolerate a fault in them. The agent frees a closed
// chunk by zeroing State and then clearing the bit, once every record that touches the
// chunk is durable. A restarted agent thus finds all unsaved records in the ring.
//
// A process with bulk data first waits for as long as Header.PacingCredit lasts.
// A process that gets no chunk within its stall bound abandons the current record and
// only counts events, in its open chunk, until it gets one. That chunk has AfterOverflow
// set: the partial record before it is void, and FirstEventIndex and FirstAccessCount
// give the exact extent of the gap.
//
// The C declarations of these types are generated from this file.
package ring

// Geometry and identification of a ring file.
const (
	Magic           = 0x474e495253525052 // "RPRSRING"
	Version         = 2
	HeaderSize      = 4096
	ChunkSize       = 32 << 10
	ChunkCount      = 4096
	ChunkHeaderSize = 128
	ChunkCapacity   = ChunkSize - ChunkHeaderSize
	FileSize        = HeaderSize + ChunkCount*ChunkSize
)

// PacingTimePerByte is in nanoseconds. Bulk data is thus slowed to no less than 10 MB/s before it is dropped.
const PacingTimePerByte = 100

// RelayCount bounds the relays that one script has at a time.
const RelayCount = 64

// Header is the control page. The agent allocates and initializes it, and allocates
// chunk 0, which it prepares as the claimed, open and empty first chunk of
// event.RootProcess (Process 1, Sequence 0, PID set, ExitStatus -1, FirstRecordOffset NoRecord).
type Header struct {
	Magic   uint64
	Version uint32
	// ChunkLimit is how many chunks, from the first, the shim may claim. The agent may change it at any time.
	ChunkLimit uint32
	// MaxStall bounds the wait for a chunk per event, and MaxStallPerSecond the sum of
	// such waits in any second. All durations are in nanoseconds.
	MaxStall          int64
	MaxStallPerSecond int64
	// TimeSlice is how long a thread waits for its turn before the running thread must yield at its next call.
	TimeSlice int64
	// PreemptAfter is how much CPU time a thread may use without making a call while
	// another thread or a signal handler waits.
	PreemptAfter int64
	// ProcessCount is the last ProcessKey.Number that was assigned. The agent initializes it to 1.
	ProcessCount uint32
	// LostProcessCount counts children that run unrecorded because no chunk was free.
	LostProcessCount uint32
	// StallTime is the total wait of all processes.
	StallTime int64
	Claimed   [ChunkCount / 64]uint64
	// OutputTimeout bounds a wait for the lock of an OutputStream during which no other write ends.
	OutputTimeout int64
	// OutputStreams are the script's standard output and error. SetOutputStreams identifies them.
	OutputStreams [2]OutputStream
	// Allocated has the bits of the chunks that have all of their pages. Only whoever has claimed a chunk changes its bit.
	Allocated [ChunkCount / 64]uint64
	// Path is the ring's own, terminated by a zero byte. The shim gets the paths of the header in shim.Parameters.
	Path     [512]byte
	Launcher Launcher
	// FormerTickScale is 0, which makes a shim of 0.4.0 or earlier read the clock for every event, as later ones always do.
	FormerTickScale [2]uint64
	// Features are the event.Features that the agent supports. The shim uses those that it also has,
	// so the two may be of different releases.
	Features uint64
	// ScanTimeout bounds a wait for the sites of a file. The shim sets it to 0 to ask for no more.
	ScanTimeout int64
	// SiteTablePath and ScannerPath locate the table and the socket of a sites.Server. A zero byte ends each.
	SiteTablePath [512]byte
	Relays        [RelayCount]Relay
	ScannerPath   [112]byte
	// RootDevice and RootInode identify the agent's root directory. A process with another one
	// writes the content of its mapped files to the ring.
	RootDevice, RootInode uint64
	// AreThreadsParallel is 1 after SetParallelThreads.
	AreThreadsParallel uint32
	// SharedStreamChangeCount counts the calls with which a process that shares its descriptors has copied or closed a standard stream.
	SharedStreamChangeCount uint32
	// IsLinkRefused is set by the shim once the host has refused it a user namespace. See client/record_identity.c.
	IsLinkRefused uint64
	// CheckpointProcess is 0 or the process that is to serve CheckpointToken. See Reader.RequestCheckpoint.
	CheckpointProcess uint32
	// HasSubreaper is set by the shim once a process has called PR_SET_CHILD_SUBREAPER.
	HasSubreaper    uint32
	CheckpointToken uint64
	// MayCopyFiles is 1 if the agent reads the copies of file_copies.go.
	MayCopyFiles, FileCopyCount uint32
	// ReferenceLog has a hash of the identity of the file of reference N at index N % ReferenceLogLength, or 0 once it is copied.
	ReferenceLog [ReferenceLogLength]uint32
	// ReferenceCount is the last N. The agent sets SavedReferenceCount to the last whose file is durable.
	ReferenceCount, SavedReferenceCount uint32
	// ExclusionStateCount is the number of AutomatonStates that SetExclusion has written at the offset FileSize.
	ExclusionStateCount uint32
	// OmittedInode has the low bits of the inode whose reads last filled the ring, until ResetOmittedInode.
	OmittedInode uint32
	// SentFileCount counts the descriptors that the shim has sent without waiting, until ResetSentFileCount. It stops at MaxSentFileCount.
	// That is 0 under an agent of 0.3.0, which has no limit, and accepts O_PATH only for a large file.
	SentFileCount, MaxSentFileCount uint32
	// NeedsSources is 1 while the shim is to send each large file that is read, also if it omits no payload.
	NeedsSources uint64
	// ExclusionGeneration counts the automata that UpdateExclusion has written.
	ExclusionGeneration uint32
	// HasWriteLease is set by the shim before a process first takes one.
	HasWriteLease uint32
	// ExcludedPipeCount is the length of the list at ExcludedPipeOffset. Above MaxExcludedPipeCount it stands for all pipes.
	ExcludedPipeCount uint32
	// Each byte of bulk data adds PacingTimePerByte to PacingCredit, up to MaxPacingCredit. A process that has filled a
	// chunk with such data may wait that long for the next. PacingChargeTime has the low bits of the time up to which
	// those waits have been subtracted.
	PacingCredit, MaxPacingCredit int32
	PacingChargeTime              uint32
}

// OutputStream is a file whose writes the shim orders. See client/record_output.c.
type OutputStream struct {
	Device, Inode uint64
	Lock          uint32 // a futex
	_             uint32
}

// Values of ChunkHeader.State.
const (
	ChunkFree   = 0 // free, or claimed and not yet initialized
	ChunkOpen   = 1
	ChunkClosed = 2 // Committed is final. A chunk that a failed fork closed is empty and has no successor
)

// NoRecord is the FirstRecordOffset of a chunk in which no record has started.
const NoRecord = 0xffffffff

// ChunkHeader starts each chunk. Offsets are relative to the end of ChunkHeaderSize.
type ChunkHeader struct {
	State uint32
	// Committed is how many bytes are readable. It is a record boundary unless it is ChunkCapacity.
	Committed uint32
	Process   uint32 // event.ProcessKey.Number
	Sequence  uint32 // counts the process's chunks from 0
	// PID is 0 until the fork that the chunk was claimed for has happened.
	PID           uint32
	ParentProcess uint32
	AfterOverflow uint32
	// FirstRecordOffset locates the first record that starts in this chunk. It is
	// stored after FirstEventIndex and FirstAccessCount, and before Committed covers it.
	FirstRecordOffset uint32
	FirstEventIndex   uint64 // the Index of that record
	FirstAccessCount  uint64 // the entries that precede that record

	// The remaining fields are the live state of the process, current in its open chunk.
	// The counts include dropped events and are incremented before a record is written,
	// so a process that is killed while writing an Entry has counted an access that it never made.
	EventCount   uint64
	AccessCount  uint64
	DroppedCount uint64 // events dropped since this chunk filled; 0 unless the process is in overflow
	// ExitStatus is the wait status once the process is exiting, even if its KindEnd was
	// dropped; otherwise -1. The last chunk of a process stays open: the agent frees it.
	ExitStatus int32
	ChildCount uint32
	// InitPID is 0 in the agent's PID namespace. In any other it is the agent's ID
	// of the first process, whose end kills all others. It is stored before PID.
	InitPID uint32
	// HasDefaultActions is 1 while a signal other than SIGKILL can end the process without an ExitStatus. See client/record_files.c.
	HasDefaultActions uint32
	// IsUnrecorded is 1 once the process runs, or may execute, a program without the shim. Only the shim reads it.
	IsUnrecorded uint32
	_            uint32
}

// RecordHeader starts each record. The fields are those of event.Event; the Index is
// implicit, and the arguments are not yet normalized.
type RecordHeader struct {
	Kind          uint8
	ArgumentCount uint8
	Call          uint16
	Thread        uint32
	Time          int64
	Access        uint64
	Result        int64
}
