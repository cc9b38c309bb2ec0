package recording

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"slices"
	"strings"
	"sync"

	"reprise/internal/base/parallel"
	"reprise/internal/model/event"
	"reprise/internal/model/resource"
	"reprise/internal/recording/pack"
)

const (
	// A manifest of tableManifestVersion has ProcessTable instead of Processes. No release has written version 2.
	manifestVersion, tableManifestVersion = 1, 3
	// maxPlainManifestSize is the size beyond which a manifest omits the command line of a process that has its parent's.
	// Earlier releases cannot seal a larger one, so all other recordings of version 1 have the same ID in every release.
	maxPlainManifestSize = 128 << 20
)

// Hash is an event.Hash that is hexadecimal in JSON.
type Hash event.Hash

func (h Hash) String() string { return event.Hash(h).String() }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(h)) {
		return fmt.Errorf("hash has %d digits, expected %d", len(text), hex.EncodedLen(len(h)))
	}
	_, err := hex.Decode(h[:], text)
	return err
}

func compareHashes(a, b Hash) int { return bytes.Compare(a[:], b[:]) }

// Manifest defines a recording. The SHA-256 of its JSON form is the recording's ID.
type Manifest struct {
	Version int      `json:"version"`
	Runs    []string `json:"runs"`
	Streams []Stream `json:"streams"`
	// Blobs are the hashes of all RoleReference buffers, sorted.
	Blobs []Hash `json:"blobs"`
	// Peers are the addresses to which any process connected or sent, or at which it accepted a connection, sorted.
	Peers []string `json:"peers"`
	// Resources are the files that any process named and the addresses that it bound, sorted.
	Resources []resource.Use `json:"resources,omitempty"`
	Scripts   []event.Script `json:"scripts"`
	Processes []ProcessEntry `json:"processes"`
	// ProcessTable is the stored form of Processes in version 3. It is never set in a parsed manifest.
	ProcessTable [][]byte `json:"process_pages,omitempty"`
	// OmittedScriptCount is the number of scripts that an export of selected scripts left out.
	OmittedScriptCount int `json:"omitted_script_count,omitempty"`
}

// StreamKey names a stream.
type StreamKey struct {
	Run  string `json:"run"`
	Name string `json:"name"`
}

// Stream is a prefix of the segments that one start of one agent wrote for one run.
type Stream struct {
	StreamKey
	SegmentCount uint64 `json:"segment_count"`
	// Head is the hash chain over the segments.
	Head      Hash   `json:"head"`
	ByteCount uint64 `json:"byte_count"`
	BootID    string `json:"boot_id"`
	// LastTime is the host's wall clock at the last segment, in nanoseconds since the epoch.
	LastTime int64 `json:"last_time"`
}

// ProcessEntry is the stored form of an event.Process. Its spans and gaps cover the event
// indexes from 0 to EventCount, each once.
type ProcessEntry struct {
	Name        string     `json:"name"`
	Script      int        `json:"script"` // an index into Manifest.Scripts
	Number      uint32     `json:"number"`
	Parent      int        `json:"parent"`
	ForkAccess  uint64     `json:"fork_access"`
	PID         uint32     `json:"pid"`
	Argv        []string   `json:"argv"`
	Recorded    bool       `json:"recorded"`
	EventCount  uint64     `json:"event_count"`
	AccessCount uint64     `json:"access_count"`
	WaitStatus  int64      `json:"wait_status"`
	Spans       []Span     `json:"spans"`
	Gaps        []GapEntry `json:"gaps,omitempty"`
	// HasParentArgv replaces Argv beyond maxPlainManifestSize. It is never set in a parsed manifest.
	HasParentArgv bool `json:"parent_argv,omitempty"`
}

// Span names the stream, by its index in Manifest.Streams, that supplies a range of a process's events.
type Span = pack.Span

// GapEntry is a gap and the number of event indexes that it stands for, which is 0 for a
// tail and for a gap that a saved event implies.
type GapEntry struct {
	event.Gap
	EventCount uint64 `json:"event_count"`
}

// sealedManifest is a manifest with the bytes that define it.
type sealedManifest struct {
	*Manifest
	id      event.Hash
	encoded []byte
	// isCompact says that the JSON of its processes would be far larger than encoded, which uses HasParentArgv or a table.
	isCompact bool
	// sharedProcesses, unless it is nil, calls Manifest.listProcesses once.
	sharedProcesses func() []event.Process
}

// getProcesses is listProcesses for a caller that does not modify the result.
func (m *sealedManifest) getProcesses() []event.Process {
	if m.sharedProcesses == nil {
		return m.listProcesses()
	}
	return m.sharedProcesses()
}

// sealManifest encodes manifest. The result is decoded from those bytes, so that it is the
// same, invalid UTF-8 included, as in every later command.
func sealManifest(manifest *Manifest) (*sealedManifest, error) {
	encoded, err := encodeManifest(manifest)
	if err != nil {
		return nil, fmt.Errorf("encode manifest: %w", err)
	}
	return parseManifest(encoded)
}

// hasLargeArgv reports whether the JSON of the command lines alone exceeds maxPlainManifestSize.
func (m *Manifest) hasLargeArgv() bool {
	argvSize := 0
	for index := 0; index < len(m.Processes) && argvSize <= maxPlainManifestSize; index++ {
		for _, argument := range m.Processes[index].Argv {
			argvSize += len(argument) + len(`"",`)
		}
	}
	return argvSize > maxPlainManifestSize
}

func encodeManifest(manifest *Manifest) ([]byte, error) {
	if manifest.Version == tableManifestVersion {
		stored := *manifest
		stored.Processes, stored.ProcessTable = nil, encodeProcessTable(manifest.Processes)
		return json.Marshal(&stored)
	}
	if !manifest.hasLargeArgv() {
		if encoded, err := json.Marshal(manifest); len(encoded) <= maxPlainManifestSize {
			return encoded, err
		}
	}
	compact := *manifest
	compact.Processes = slices.Clone(manifest.Processes)
	for index := range compact.Processes {
		if process := &compact.Processes[index]; uint(process.Parent) < uint(index) && slices.Equal(process.Argv, manifest.Processes[process.Parent].Argv) {
			process.Argv, process.HasParentArgv = nil, true
		}
	}
	return json.Marshal(&compact)
}

// parseManifest decodes and validates untrusted bytes, whose size their source has limited.
func parseManifest(encoded []byte) (*sealedManifest, error) {
	// An object decodes to as much as 250 bytes, however short its text is. Real ones have
	// more than 32 bytes of text, and a null only follows a key.
	objectCount := bytes.Count(encoded, []byte("{")) + bytes.Count(encoded, []byte("null")) - bytes.Count(encoded, []byte(":null"))
	if objectLimit := 1<<16 + len(encoded)/32; objectCount > objectLimit {
		return nil, fmt.Errorf("manifest of %d bytes has more than %d objects", len(encoded), objectLimit)
	}
	var manifest Manifest
	err := json.Unmarshal(encoded, &manifest)
	if manifest.Version != manifestVersion && manifest.Version != tableManifestVersion && (err == nil || manifest.Version != 0) {
		return nil, fmt.Errorf("manifest has version %d; this program reads versions %d and %d", manifest.Version, manifestVersion, tableManifestVersion)
	}
	if err == nil && manifest.Version == tableManifestVersion {
		manifest.Processes, err = decodeProcessTable(manifest.ProcessTable)
	}
	manifest.ProcessTable = nil
	if err == nil {
		err = manifest.validate()
	}
	if err != nil {
		return nil, fmt.Errorf("invalid manifest: %w", err)
	}
	isCompact := manifest.Version == tableManifestVersion && manifest.hasLargeArgv()
	for index := range manifest.Processes {
		process := &manifest.Processes[index]
		if process.HasParentArgv && process.Parent != event.NoParent {
			process.Argv, isCompact = manifest.Processes[process.Parent].Argv, true
		}
		process.HasParentArgv = false
	}
	return &sealedManifest{
		Manifest: &manifest, id: sha256.Sum256(encoded), encoded: encoded, isCompact: isCompact,
		sharedProcesses: sync.OnceValue(manifest.listProcesses),
	}, nil
}

// readManifestRuns reads only the start of content. It returns nil unless that is the start of a manifest.
func readManifestRuns(content io.Reader) (runNames []string) {
	var version int
	prefix := make([]byte, len(`{"version":1,"runs":`))
	_, _ = io.ReadFull(content, prefix) // a shorter prefix does not match
	if _, err := fmt.Sscanf(string(prefix), `{"version":%d,"runs":`, &version); err != nil || json.NewDecoder(content).Decode(&runNames) != nil {
		return nil
	}
	return runNames
}

func (m *Manifest) validate() error {
	if len(m.Runs) == 0 {
		return errors.New("it names no run")
	}
	for index := 1; index < len(m.Blobs); index++ {
		if compareHashes(m.Blobs[index-1], m.Blobs[index]) >= 0 {
			return fmt.Errorf("blob %d is out of order", index)
		}
	}
	seed, hashes := maphash.MakeSeed(), make([]uint64, len(m.Processes))
	if err := forEachProcess(len(m.Processes), func(index int) error {
		hashes[index] = maphash.String(seed, m.Processes[index].Name)
		if err := m.validateProcess(index); err != nil {
			return fmt.Errorf("process %d: %w", index, err)
		}
		return nil
	}); err != nil {
		return err
	}
	// A table of indexes with linear probing takes a fifth of the time of a map of names.
	slots := make([]int32, 2*len(hashes))
	for index, hash := range hashes {
		slot := int(hash % uint64(len(slots)))
		for ; slots[slot] != 0; slot = (slot + 1) % len(slots) {
			if other := slots[slot] - 1; hashes[other] == hash && m.Processes[other].Name == m.Processes[index].Name {
				return fmt.Errorf("two processes are named %q", m.Processes[index].Name)
			}
		}
		slots[slot] = int32(index + 1)
	}
	return nil
}

// forEachProcess calls visit for the indexes [0, count) on all cores, and returns the error of the lowest.
func forEachProcess(count int, visit func(index int) error) error {
	const chunkLength = 8192
	errs := make([]error, (count+chunkLength-1)/chunkLength)
	visitChunk := func(chunk int) {
		for index := chunk * chunkLength; index < min((chunk+1)*chunkLength, count) && errs[chunk] == nil; index++ {
			if err := visit(index); err != nil {
				errs[chunk] = err
			}
		}
	}
	if len(errs) == 1 {
		visitChunk(0)
	} else {
		parallel.RunForEach(len(errs), visitChunk)
	}
	return cmp.Or(errs...)
}

func (m *Manifest) validateProcess(index int) error {
	process := &m.Processes[index]
	if process.Script < 0 || process.Script >= len(m.Scripts) {
		return fmt.Errorf("script %d does not exist", process.Script)
	}
	if parent := process.Parent; parent < event.NoParent || parent >= index || parent != event.NoParent && m.Processes[parent].Script != process.Script {
		return fmt.Errorf("parent %d is not an earlier process of the same script", parent)
	}
	// Commands print names and derive file names from them.
	for component := range strings.SplitSeq(process.Name, "/") {
		if !isValidNameComponent(component) || process.Parent == event.NoParent && component != process.Name {
			return fmt.Errorf("name %q is invalid", process.Name)
		}
	}
	return m.validateCoverage(process)
}

func (m *Manifest) validateCoverage(process *ProcessEntry) error {
	intervals, savedCount := append(make([]Span, 0, 4), process.Spans...), uint64(0)
	for index, span := range process.Spans {
		if span.Stream < 0 || span.Stream >= len(m.Streams) || span.NextIndex <= span.FirstIndex || index > 0 && span.FirstIndex < process.Spans[index-1].NextIndex {
			return fmt.Errorf("span %+v is empty, out of order or in no stream", span)
		}
		savedCount += span.NextIndex - span.FirstIndex
	}
	for index, gap := range process.Gaps {
		if index > 0 && gap.EventIndex < process.Gaps[index-1].EventIndex || gap.AccessCount < event.UnknownCount {
			return fmt.Errorf("gap %d is out of order or has a negative count", index)
		}
		if gap.EventCount > 0 {
			intervals = append(intervals, Span{FirstIndex: gap.EventIndex, NextIndex: gap.EventIndex + gap.EventCount})
		}
	}
	slices.SortFunc(intervals, func(a, b Span) int { return cmp.Compare(a.FirstIndex, b.FirstIndex) })
	nextIndex := uint64(0)
	for _, interval := range intervals {
		if interval.FirstIndex != nextIndex || interval.NextIndex < nextIndex {
			return fmt.Errorf("event %d is not in exactly one span or gap", min(nextIndex, interval.FirstIndex))
		}
		nextIndex = interval.NextIndex
	}
	if nextIndex != process.EventCount || process.AccessCount > savedCount {
		return fmt.Errorf("%d events and %d accesses do not match its spans and gaps", process.EventCount, process.AccessCount)
	}
	return nil
}

func (m *Manifest) listProcesses() []event.Process {
	processes := make([]event.Process, len(m.Processes))
	_ = forEachProcess(len(processes), func(index int) error {
		processes[index] = m.convertProcess(index)
		return nil
	})
	return processes
}

func (m *Manifest) convertProcess(index int) event.Process {
	entry := &m.Processes[index]
	script := &m.Scripts[entry.Script]
	process := event.Process{
		Key: event.ProcessKey{Script: script.ID, Number: entry.Number}, Name: entry.Name, Script: script,
		Parent: entry.Parent, ForkAccess: entry.ForkAccess, PID: entry.PID, Argv: entry.Argv, Recorded: entry.Recorded,
		EventCount: entry.EventCount, AccessCount: entry.AccessCount, WaitStatus: entry.WaitStatus,
	}
	for _, gap := range entry.Gaps {
		process.Gaps = append(process.Gaps, gap.Gap)
	}
	return process
}

func (m *Manifest) hasBlob(hash event.Hash) bool {
	_, isListed := slices.BinarySearchFunc(m.Blobs, Hash(hash), compareHashes)
	return isListed
}

// countOpenProcesses returns the number of gaps that a live stream may turn into event.GapStillRunning, or that are such.
func (m *Manifest) countOpenProcesses() (gapCount int) {
	for _, kind := range []event.GapKind{event.GapStillRunning, event.GapLostTail, event.GapUnverified, event.GapDataLoss} {
		gapCount += m.countGaps(kind)
	}
	return gapCount
}

// countGaps returns the number of gaps of the kind in all processes but lostHostName.
func (m *Manifest) countGaps(kind event.GapKind) (gapCount int) {
	for index := range m.Processes {
		for _, gap := range m.Processes[index].Gaps {
			if gap.Kind == kind && !isLostHostGap(gap.Gap) {
				gapCount++
			}
		}
	}
	return gapCount
}
