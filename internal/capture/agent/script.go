package agent

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/base/cgroup"
	"reprise/internal/capture/ring"
	"reprise/internal/capture/segment"
	"reprise/internal/capture/sites"
	"reprise/internal/model/event"
	"reprise/internal/model/resource"
)

// Each script has these files in the ring directory, named by its ID.
const (
	ringSuffix         = ".ring"
	registrationSuffix = ".json"
	unsavedSuffix      = ".unsaved" // a link to the registration; see registrations.go
	sizeSuffix         = ".size"    // only with a ScriptQuota
	stateSuffix        = ".state"   // see saved_state.go
)

const registrationVersion = 1

// registration is what a restarted agent needs to know about a ring. Only the agent can
// read or write its file.
type registration struct {
	Version     int          `json:"version"`
	Script      event.Script `json:"script"`
	Credentials credentials  `json:"credentials"`
	// AdmissionTime, on CLOCK_BOOTTIME, tells the script from a later process with its PID.
	AdmissionTime int64 `json:"admission_time"`
	// HostPID is the ID of the script in the agent's PID namespace. Earlier releases omit it.
	HostPID uint32 `json:"host_pid,omitempty"`
	// ClockOffset is that of the time namespace in which the script was admitted. Earlier releases omit it.
	ClockOffset *time.Duration `json:"clock_offset,omitempty"`
	// MemoryLimits and MemoryLimit are those of admission.Request.
	MemoryLimits []cgroup.MemoryLimit `json:"memory_limits,omitempty"`
	MemoryLimit  uint64               `json:"memory_limit,omitempty"`
	// Owner is the script that a step belongs to, through any other steps. Release 0.5.0 omits it.
	Owner event.ScriptID `json:"owner,omitzero"`
}

// script is an admitted script.
type script struct {
	exclusion *exclusion // the latest that applyExclusion has given to the ring
	registration
	pathPrefix string // of its files
	origin     string // of a resumed script: the spoolContent.Origin at its admission
	mapping    ring.Mapping
	reader     *ring.Reader

	// pending is nil once the script's streams are final.
	pending *pendingRegistration
	// hasModuleTimeout says that the lookup of a module's source has timed out, so that no other is tried.
	hasModuleTimeout bool

	run       *run
	processes map[*ring.Process]*process
	counters  ring.Counters // as last reported
	// hasUnsavedCounters says that a batch that is not yet durable reports the counters.
	hasUnsavedCounters bool
	visitedPass        uint64
	isBusy             bool // it is visited between full passes too
	trimTime           time.Time
	chunkLimit         int
	reservation        reservation
	account            *quotaAccount
	trackers           resource.ScriptTrackers
	stateLog           stateLog
	references         referenceState
	transfer           transferState
}

// process is the agent's state for a process of a script.
type process struct {
	script      *script
	source      *ring.Process
	position    ring.Position         // after the last event that entered a batch
	encoder     *segment.RangeEncoder // nil unless the run's open batch has a range of this process
	code        codeTracker
	modules     moduleTracker
	checkpoint  checkpointState
	mappedCode  []mappedCode
	resumedCode []savedCode // mapped under an earlier agent
	codeCheck   *heldTask[event.Buffers]
	// heldEvent was read and waits for a file to be hashed or, since endReadTime, for a clock sample.
	heldEvent   *event.Event
	endReadTime int64
	pendingRead *pendingRead
	lookahead   lookahead
	// eventTime is the latest Time of an event that was read. Those with an earlier Time than drainedTime have entered a batch.
	eventTime, drainedTime int64
	// hasBacklog says that the last visit has left events that it could have read.
	hasBacklog bool
	// drainedPass is the latest pass that left none of the process's events in the ring.
	drainedPass uint64

	batchedState *stateRecord // the latest that has entered a batch
	hasLostState bool         // an earlier agent has released events and left no stateRecord

	childNumbers map[uint32]uint32 // in a PID namespace, by PID, until the wait
	orphanSearch orphanSearch

	pidfd, watchedPID int   // watchedPID is 0 unless pidfd is open
	watchTime         int64 // when pidfd was opened, like Event.Time
	hasExited         bool
	orphanedTime      time.Time // since when the process has had neither a PID nor a parent
}

// hasEnded reports whether the last event of p has entered a batch.
func (p *process) hasEnded() bool {
	return p.source.HasEnded() && p.heldEvent == nil && len(p.lookahead.queue) == 0
}

func (p *process) markExited(waitStatus int64) {
	p.hasExited = true
	p.source.MarkExited(waitStatus)
}

func getBootTime() int64 {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // cannot fail for this clock
	return now.Nano()
}

// createScript makes the files of a new script.
func createScript(directory string, description *event.Script, owner peer, siteServer *sites.Server, scanTimeout time.Duration) (*script, error) {
	s := &script{pathPrefix: filepath.Join(directory, description.ID.String()),
		registration: registration{Version: registrationVersion, Script: *description, Credentials: owner.credentials,
			AdmissionTime: getBootTime(), HostPID: owner.pid, ClockOffset: new(getClockOffset()),
			MemoryLimits: owner.memoryLimits, MemoryLimit: cgroup.GetLowestSize(owner.memoryLimits),
			Owner: owner.ownerID}}
	content, err := json.Marshal(&s.registration)
	if err != nil {
		return nil, err
	}
	// The ring comes first because its creation fails if the ID is in use.
	parameters := ring.DefaultParameters
	parameters.ChunkLimit, parameters.SiteTablePath, parameters.ScannerPath = minChunkLimit, siteServer.TablePath, siteServer.SocketPath
	parameters.ScanTimeout = cmp.Or(scanTimeout, parameters.ScanTimeout)
	parameters.HasHiddenFiles = hasOtherSystemFiles(owner.pid)
	s.mapping, err = ring.Create(s.pathPrefix+ringSuffix, ring.Owner{PID: description.PID, InitPID: description.InitPID,
		UID: owner.UID, Groups: listForeignGroups(owner.credentials)}, parameters)
	if err != nil {
		return nil, err
	}
	if err = os.WriteFile(s.pathPrefix+registrationSuffix, content, 0o600); err == nil {
		err = s.openReader()
	}
	if err == nil {
		err = os.Link(s.pathPrefix+registrationSuffix, s.pathPrefix+unsavedSuffix)
	}
	if err != nil {
		return nil, errors.Join(err, s.remove())
	}
	return s, nil
}

// loadRegistration reads the file at path. The error matches os.ErrNotExist if the script was never admitted.
func (s *script) loadRegistration(path string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	content, origin, _ := bytes.Cut(content, []byte("\n"))
	if s.origin = string(origin); s.origin == "" {
		return fmt.Errorf("the script was not admitted: %w", os.ErrNotExist)
	}
	if err := json.Unmarshal(content, &s.registration); err != nil {
		return fmt.Errorf("registration: %w", err)
	}
	if s.Version != registrationVersion {
		return fmt.Errorf("registration has version %d, expected %d", s.Version, registrationVersion)
	}
	s.MemoryLimits = listMemoryLimits(s.MemoryLimits, s.MemoryLimit)
	return nil
}

// openScript resumes a script that an earlier agent admitted.
func openScript(pathPrefix string) (*script, error) {
	s := &script{pathPrefix: pathPrefix}
	err := s.loadRegistration(pathPrefix + registrationSuffix)
	if err != nil {
		return nil, err
	}
	if s.mapping, err = ring.Map(pathPrefix + ringSuffix); err != nil {
		return nil, err
	}
	if err := s.openReader(); err != nil {
		return nil, errors.Join(err, s.mapping.Unmap())
	}
	s.reader.RecoverFromTrim()
	s.loadStateLog()
	return s, nil
}

// saveOrigin adds a second line to the registration file, for the spool files that a later agent writes.
func (s *script) saveOrigin(origin string) error {
	return appendToFile(s.pathPrefix+registrationSuffix, []byte("\n"+origin))
}

func (s *script) openReader() (err error) {
	s.processes = map[*ring.Process]*process{}
	s.reader, err = ring.NewReader(s.mapping)
	return err
}

func (s *script) remove() error {
	return errors.Join(s.mapping.Unmap(), removeScriptFiles(s.pathPrefix))
}

func removeScriptFiles(pathPrefix string) error {
	return errors.Join(os.RemoveAll(pathPrefix+sizeSuffix), os.RemoveAll(pathPrefix+stateSuffix),
		os.RemoveAll(pathPrefix+registrationSuffix), ring.Remove(pathPrefix+ringSuffix))
}

// resumeScripts takes over the rings in the ring directory.
func (a *Agent) resumeScripts() error {
	entries, err := os.ReadDir(a.options.RingDirectory)
	if err != nil {
		return err
	}
	var resumed []*script
	for _, entry := range entries {
		pathPrefix, isRing := strings.CutSuffix(filepath.Join(a.options.RingDirectory, entry.Name()), ringSuffix)
		if !isRing {
			continue
		}
		s, err := openScript(pathPrefix)
		switch {
		case err == nil:
			resumed = append(resumed, s)
		case errors.Is(err, os.ErrNotExist): // it was never admitted, or all of it was saved
			a.logIfFailed("cannot remove a ring", removeScriptFiles(pathPrefix))
		default: // the ring may be the only copy of its events, so it stays
			a.logger.Error("cannot resume a script; its run will show a lost tail", "ring", pathPrefix+ringSuffix, "error", err)
		}
	}
	// Scripts with different origins had different streams, and some may have been removed since.
	getStart := func(s *script) [2]string { return [2]string{s.Script.Run, s.getLatestOrigin()} }
	starts, recovered := map[[2]string][]*script{}, map[string]*stream{}
	slices.SortFunc(resumed, func(a, b *script) int { return cmp.Compare(a.AdmissionTime, b.AdmissionTime) })
	for _, s := range resumed {
		starts[getStart(s)] = append(starts[getStart(s)], s)
	}
	isResumed := map[string]bool{}
	for _, s := range resumed {
		isResumed[s.Script.Run] = true
	}
	for _, r := range a.unparkRuns(func(name string) bool { return isResumed[name] }) {
		recovered[r.name], r.precedesScripts = r.recovered, true
	}
	for _, s := range resumed {
		if scripts := starts[getStart(s)]; s == scripts[0] {
			a.resumeStart(scripts, recovered[s.Script.Run])
		}
	}
	return nil
}

// resumeStart gives scripts streams of their own, whose events follow those of recovered.
func (a *Agent) resumeStart(scripts []*script, recovered *stream) {
	for _, s := range scripts {
		if a.addScript(s); !isMissing(s.pathPrefix + unsavedSuffix) {
			a.saveRegistration(s)
		}
		a.chargeScriptQuota(s, max(0, s.readRecordedSize()-s.account.recordedSize))
		a.logger.Info("resumed a script", "run", s.Script.Run, "script", s.Script.Name)
	}
	last := scripts[len(scripts)-1]
	last.run.events.origin.Store(new(last.getLatestOrigin()))
	if last.ClockOffset != nil {
		last.run.clockShift = int64(*last.ClockOffset - getClockOffset())
	}
	a.holdBack(last.run.events, recovered)
	last.run.wasReset.Store(true) // its stream of admissions is empty, so no rejection of that would show a removal
}

// addScript starts to drain s.
func (a *Agent) addScript(s *script) {
	s.run = a.getRun(s.Script.Run)
	s.run.scripts[s], s.run.hasUnlistedScripts = true, true
	a.callers.add(&s.Script)
	a.joinAccount(s)
	s.visitedPass = a.pass // it has no events that precede an earlier flush
	a.scripts = append(a.scripts, s)
	a.distributeRingQuota()
}

// removeScript deletes the ring of a script that was refused or whose events are all durable.
func (a *Agent) removeScript(s *script) {
	if s.processes == nil {
		return
	}
	for _, p := range s.processes {
		a.exits.forgetProcess(p)
	}
	s.run.removeScript(s)
	a.callers.markEnded(s.Script.ID)
	a.leaveAccount(s)
	s.processes = nil
	a.goroutines.Go(func() { a.logIfFailed("cannot remove a ring", s.remove()) }) // freeing its pages takes milliseconds
}
