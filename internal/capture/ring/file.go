package ring

import (
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
)

// Parameters are the fields of Header that set the shim's policy.
type Parameters struct {
	// HasHiddenFiles makes the shim send its mapped files as in a container. It still links the commands of sudo.
	HasHiddenFiles             bool
	ChunkLimit                 int
	MaxStall                   time.Duration
	MaxStallPerSecond          time.Duration
	TimeSlice                  time.Duration
	PreemptAfter               time.Duration
	OutputTimeout              time.Duration
	Features                   event.Features
	ScanTimeout                time.Duration
	SiteTablePath, ScannerPath string
	// MaxPacingTime bounds the wait of bulk data for an agent that frees no chunk. It is at most 2 s.
	MaxPacingTime time.Duration
}

// DefaultParameters are the bounds that the documentation promises.
var DefaultParameters = Parameters{
	ChunkLimit:        ChunkCount,
	MaxStall:          time.Millisecond,
	MaxStallPerSecond: 50 * time.Millisecond,
	MaxPacingTime:     2 * time.Second,
	TimeSlice:         5 * time.Millisecond,
	PreemptAfter:      100 * time.Millisecond,
	OutputTimeout:     100 * time.Millisecond,
	Features:          event.AllFeatures,
	ScanTimeout:       2 * time.Second,
}

// Owner is the process that a ring is created for.
type Owner struct {
	PID, UID uint32
	InitPID  uint32 // see ChunkHeader
	// A process of UID that lacks one of Groups cannot open the ring.
	Groups []uint32
}

// Mapping is the shared memory of a ring file. Its owner can truncate the file, so any
// access can fault.
type Mapping []byte

// GetHeader returns the control page.
func (m Mapping) GetHeader() *Header { return (*Header)(unsafe.Pointer(&m[0])) }

// GetChunkHeader returns the header of a chunk.
func (m Mapping) GetChunkHeader(chunk int) *ChunkHeader {
	return (*ChunkHeader)(unsafe.Pointer(&m[HeaderSize+chunk*ChunkSize]))
}

// GetChunkData returns the ChunkCapacity bytes that follow the header of a chunk.
func (m Mapping) GetChunkData(chunk int) []byte {
	return m[HeaderSize+chunk*ChunkSize+ChunkHeaderSize:][:ChunkCapacity]
}

// Unmap releases the address space.
func (m Mapping) Unmap() error { return unix.Munmap(m) }

// Create makes a ring file whose first chunk awaits the events of owner.PID. Only the caller and owner can open it.
func Create(path string, owner Owner, parameters Parameters) (Mapping, error) {
	file, err := createFile(path, owner)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	mapping, err := initializeFile(file, path, owner, parameters)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("create ring %s: %w", path, err), Remove(path))
	}
	return mapping, nil
}

func initializeFile(file *os.File, path string, owner Owner, parameters Parameters) (Mapping, error) {
	if maxSize := len(Header{}.Path) - 1; len(path) > maxSize {
		return nil, fmt.Errorf("the path is longer than %d bytes", maxSize)
	}
	if err := file.Truncate(excludedPipeListEnd); err != nil {
		return nil, err
	}
	if err := unix.Fallocate(int(file.Fd()), 0, 0, HeaderSize+ChunkSize); err != nil {
		return nil, fmt.Errorf("allocate the first chunk: %w", err)
	}
	var root unix.Stat_t
	if err := unix.Stat("/", &root); err != nil {
		return nil, fmt.Errorf("identify the root directory: %w", err)
	}
	if parameters.HasHiddenFiles {
		root.Ino = ^root.Ino
	}
	mapping, err := mapFile(file)
	if err != nil {
		return nil, err
	}
	*mapping.GetHeader() = Header{
		Magic: Magic, Version: Version, RootDevice: root.Dev, RootInode: root.Ino, ChunkLimit: uint32(min(parameters.ChunkLimit, ChunkCount)),
		MayCopyFiles: 1, MaxStall: int64(parameters.MaxStall), MaxStallPerSecond: int64(parameters.MaxStallPerSecond),
		TimeSlice: int64(parameters.TimeSlice), PreemptAfter: int64(parameters.PreemptAfter), OutputTimeout: int64(parameters.OutputTimeout),
		Features: uint64(parameters.Features), ScanTimeout: int64(parameters.ScanTimeout), ProcessCount: event.RootProcess, Claimed: [ChunkCount / 64]uint64{1},
		MaxPacingCredit: int32(parameters.MaxPacingTime),
	}
	copy(mapping.GetHeader().Path[:], path)
	copy(mapping.GetHeader().SiteTablePath[:], parameters.SiteTablePath)
	copy(mapping.GetHeader().ScannerPath[:], parameters.ScannerPath)
	*mapping.GetChunkHeader(0) = ChunkHeader{State: ChunkOpen, Process: event.RootProcess, PID: owner.PID, InitPID: owner.InitPID,
		FirstRecordOffset: NoRecord, ExitStatus: event.UnknownStatus}
	// The owner gets access last, so nothing above can fault.
	if err := grantAccess(file, owner.UID); err != nil {
		return nil, errors.Join(err, mapping.Unmap())
	}
	return mapping, nil
}

// AllocateChunks gives the first chunkCount chunks of a ring their pages, at the cost of the caller's control group.
func AllocateChunks(path string, chunkCount int) error {
	file, err := OpenFile(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, HeaderSize, int64(chunkCount)*ChunkSize)
}

// OpenFile opens an existing ring file. Only the agent can create a link in the ring directory.
func OpenFile(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_RDWR|unix.O_NONBLOCK, 0)
}

// Map maps an existing ring file. It does not check the contents.
func Map(path string) (Mapping, error) {
	file, err := OpenFile(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return mapFile(file)
}

// ReadHeader returns a copy of the header of the open ring file. Unlike Map, it needs no FileSize bytes of address space.
func ReadHeader(ringDescriptor int) (*Header, error) {
	header := new(Header)
	if _, err := unix.Pread(ringDescriptor, unsafe.Slice((*byte)(unsafe.Pointer(header)), unsafe.Sizeof(*header)), 0); err != nil {
		return nil, fmt.Errorf("read the ring's header: %w", err)
	}
	return header, nil
}

// CheckFile returns an error unless the open ring file has this layout. An agent of another release may have created it.
func CheckFile(ringDescriptor int) error {
	header, err := ReadHeader(ringDescriptor)
	if err != nil {
		return err
	}
	return checkVersion(header.Magic, header.Version)
}

func checkVersion(magic uint64, version uint32) error {
	if magic != Magic || version != Version {
		return fmt.Errorf("ring has magic %#x and version %d, expected %#x and %d", magic, version, uint64(Magic), Version)
	}
	return nil
}

func mapFile(file *os.File) (Mapping, error) {
	memory, err := unix.Mmap(int(file.Fd()), 0, FileSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map ring %s: %w", file.Name(), err)
	}
	return memory, nil
}

// catchFault runs access and reports whether it raised SIGBUS inside the mapping, as it
// does beyond the end of a truncated file or in a hole on a full tmpfs.
func (m Mapping) catchFault(access func()) (hasFaulted bool) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		recovered := recover()
		fault, isFault := recovered.(interface{ Addr() uintptr })
		hasFaulted = isFault && fault.Addr()-uintptr(unsafe.Pointer(&m[0])) < uintptr(len(m))
		if recovered != nil && !hasFaulted {
			panic(recovered)
		}
	}()
	access()
	return false
}

// Position is a point in the events of one process.
type Position struct {
	EventCount  uint64 // the Index of the next event
	AccessCount uint64 // the entries before it
}

// controlPage is the layout of the first HeaderSize bytes. Only the agent uses the fields after the padding,
// to resume after a restart, so they keep their offsets when the Header grows.
type controlPage struct {
	_ Header
	_ [HeaderSize - unsafe.Sizeof(Header{}) - unsafe.Sizeof(readerState{})]byte
	readerState
}

type readerState struct {
	// dueProcesses has the numbers of the processes that lack a checkpoint after their last overflow, and zeros.
	dueProcesses [60]uint32
	held         heldChunks
}

// chunkPrefix is the layout of the first ChunkHeaderSize bytes of a chunk, on the same principle.
type chunkPrefix struct {
	_ ChunkHeader
	_ [ChunkHeaderSize - unsafe.Sizeof(ChunkHeader{}) - unsafe.Sizeof(processState{})]byte
	processState
}

type processState struct {
	startTime int64 // Process.StartTime
	// checkpoint is the position up to which the process's events are durable.
	checkpoint Position
}

var (
	_ [HeaderSize]byte      = [unsafe.Sizeof(controlPage{})]byte{}
	_ [ChunkHeaderSize]byte = [unsafe.Sizeof(chunkPrefix{})]byte{}
)

func (m Mapping) getReaderState() *readerState {
	return &(*controlPage)(unsafe.Pointer(m.GetHeader())).readerState
}

func (m Mapping) getProcessState(chunk int) *processState {
	return &(*chunkPrefix)(unsafe.Pointer(m.GetChunkHeader(chunk))).processState
}

func (m Mapping) getStartTime(chunk int) *int64 { return &m.getProcessState(chunk).startTime }

func (m Mapping) getCheckpoint(chunk int) *Position { return &m.getProcessState(chunk).checkpoint }

// storeCheckpoint leaves either position or, if the agent is killed meanwhile, an
// EventCount of 0, which stands for no checkpoint.
func (m Mapping) storeCheckpoint(chunk int, position Position) {
	checkpoint := m.getCheckpoint(chunk)
	atomic.StoreUint64(&checkpoint.EventCount, 0)
	atomic.StoreUint64(&checkpoint.AccessCount, position.AccessCount)
	atomic.StoreUint64(&checkpoint.EventCount, position.EventCount)
}

func (m Mapping) freeChunk(chunk int) {
	atomic.StoreUint32(&m.GetChunkHeader(chunk).State, ChunkFree)
	*m.getStartTime(chunk) = 0
	m.storeCheckpoint(chunk, Position{})
	atomic.AndUint64(&m.GetHeader().Claimed[chunk/64], ^(uint64(1) << (chunk % 64)))
}

// heldChunks are the bits of Header.Claimed that Trim has set.
type heldChunks struct{ word, mask uint64 }

// releaseHeldChunks forgets the chunks first, so that no later agent frees one that the shim has claimed since.
func (m Mapping) releaseHeldChunks() {
	held := &m.getReaderState().held
	atomic.AndUint64(&m.GetHeader().Claimed[held.word%(ChunkCount/64)], ^atomic.SwapUint64(&held.mask, 0))
}
