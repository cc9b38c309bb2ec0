package agent

// What the agent has learned from a script's released events is in a log beside the ring, for the next agent. Each line is a
// stateRecord, and the last one of a process counts. It is appended when its batch is durable, before the ring is released.
// docs/internals/agent.md lists the rest of the agent's state.

import (
	"bytes"
	"encoding/json"
	"errors"
	"maps"
	"os"

	"reprise/internal/base/atomicfile"
	"reprise/internal/model/resource"
)

// stateRecord has either an Origin or the other fields.
type stateRecord struct {
	// Origin replaces that of the registration file.
	Origin string `json:"origin,omitempty"`

	Process         uint32                `json:"process,omitempty"`
	Tracker         resource.TrackerState `json:"tracker,omitzero"`
	ChildNumbers    map[uint32]uint32     `json:"child_numbers,omitempty"`
	MappedCode      []savedCode           `json:"mapped_code,omitempty"`
	IsCheckpointDue bool                  `json:"checkpoint_due,omitempty"`
}

// stateLog is the log of one script.
type stateLog struct {
	// records are the latest ones, by Process.
	records map[uint32]*stateRecord
	// spareCount is how many more lines may be appended before the file is rewritten.
	spareCount int
}

// takeStateRecord returns the state of p after its last batched event, or nil if that is unchanged or no longer needed.
func (p *process) takeStateRecord() *stateRecord {
	tracker, isDue, last := p.encoder.Tracker, !p.checkpoint.dueTime.IsZero(), p.batchedState
	if p.hasEnded() || last != nil && tracker.HasState(&last.Tracker) && last.IsCheckpointDue == isDue &&
		len(last.MappedCode) == len(p.resumedCode)+len(p.mappedCode) && maps.Equal(last.ChildNumbers, p.childNumbers) {
		return nil
	}
	p.batchedState = &stateRecord{Process: p.source.Number, Tracker: tracker.CopyState(), ChildNumbers: maps.Clone(p.childNumbers),
		MappedCode: p.listSavedCode(), IsCheckpointDue: isDue}
	return p.batchedState
}

// restoreState takes a process at its first visit.
func (p *process) restoreState() {
	if record := p.script.stateLog.records[p.source.Number]; record != nil {
		p.batchedState, p.childNumbers, p.resumedCode = record, maps.Clone(record.ChildNumbers), record.MappedCode
	} else if p.position.EventCount != 0 { // its agent was of 0.3.0, or the ring directory was full
		p.hasLostState = true
		p.script.trackers.RestoreTracker(p.source.Number, &resource.TrackerState{PID: int32(p.source.PID), HasUnknownFiles: true})
	}
}

// loadStateLog follows openReader. A line that a killed agent has left incomplete is of a batch that was not released.
func (s *script) loadStateLog() {
	content, _ := os.ReadFile(s.pathPrefix + stateSuffix) // restoreState handles a process without a record
	s.stateLog.records = map[uint32]*stateRecord{}
	for line := range bytes.Lines(content) {
		if record := new(stateRecord); json.Unmarshal(line, record) == nil {
			s.stateLog.records[record.Process] = record
		}
	}
	for _, source := range s.reader.ListProcesses() {
		for _, number := range []uint32{source.Parent, source.Number} { // a child's start may be unread, and its parent released
			if record := s.stateLog.records[number]; record != nil && number != 0 {
				s.trackers.RestoreTracker(number, &record.Tracker)
			}
		}
	}
}

// getLatestOrigin returns the origin that the next agent would resume with.
func (s *script) getLatestOrigin() string {
	if record := s.stateLog.records[0]; record != nil && record.Origin != "" {
		return record.Origin
	}
	return s.origin
}

// saveLatestOrigin keeps the next agent from discarding what was saved, and possibly pinned, after a removal.
// A pending script may still move to other streams.
func (s *script) saveLatestOrigin() {
	origin := s.run.events.origin.Load()
	if origin != nil && s.pending == nil && s.run.wasReset.Load() && *origin != s.getLatestOrigin() {
		s.saveStateRecord(&stateRecord{Origin: *origin})
	}
}

// saveStateRecord removes the log after a failure, since no state is safer than an outdated one. The next call rewrites it.
func (s *script) saveStateRecord(record *stateRecord) {
	log, path := &s.stateLog, s.pathPrefix+stateSuffix
	if log.records == nil {
		log.records = map[uint32]*stateRecord{}
	}
	log.records[record.Process] = record
	var err error
	if log.spareCount--; log.spareCount >= 0 {
		err = appendToFile(path, encodeStateRecords(map[uint32]*stateRecord{0: record}))
	} else {
		const minSpareCount = 8
		isNeeded := map[uint32]bool{0: true}
		for _, source := range s.reader.ListProcesses() {
			isNeeded[source.Number], isNeeded[source.Parent] = true, true
		}
		maps.DeleteFunc(log.records, func(number uint32, _ *stateRecord) bool { return !isNeeded[number] })
		log.spareCount = max(minSpareCount, len(isNeeded))
		err = atomicfile.WriteUnsynced(path, encodeStateRecords(log.records), 0o600)
	}
	if err != nil {
		log.spareCount = 0
		_ = os.Remove(path) // it may not exist
	}
}

func encodeStateRecords(records map[uint32]*stateRecord) []byte {
	var lines bytes.Buffer
	for _, record := range records {
		_ = json.NewEncoder(&lines).Encode(record) // neither the type nor the buffer can fail
	}
	return lines.Bytes()
}

func appendToFile(path string, content []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Close())
}
