package resource

import (
	"maps"
	"slices"

	"reprise/internal/model/event"
)

// TrackerState is a copy of a Tracker, which one agent leaves to the next.
type TrackerState struct {
	Files            []Use           `json:"files,omitempty"`
	NetlinkProtocols map[int]int     `json:"netlink_protocols,omitempty"`
	Creations        []CreationState `json:"creations,omitempty"`
	PID              int32           `json:"pid"`
	HasUnknownFiles  bool            `json:"unknown_files,omitempty"`
}

// CreationState is a pending call that will return a descriptor.
type CreationState struct {
	Access    uint64     `json:"access"`
	Thread    uint32     `json:"thread"`
	Call      event.Call `json:"call"`
	File      Use        `json:"file"`
	Protocol  int        `json:"protocol"`
	IsNetlink bool       `json:"netlink"`
}

func (c creation) copyState() CreationState {
	return CreationState{c.access, c.thread, c.call, c.file, c.protocol, c.isNetlink}
}

// CopyState returns a state that later events do not change.
func (t *Tracker) CopyState() TrackerState {
	state := TrackerState{Files: slices.Clone(t.files), NetlinkProtocols: maps.Clone(t.netlinkProtocols), PID: t.pid,
		HasUnknownFiles: t.hasUnknownFiles}
	for _, pending := range t.creations {
		state.Creations = append(state.Creations, pending.copyState())
	}
	return state
}

// HasState reports whether CopyState would return state.
func (t *Tracker) HasState(state *TrackerState) bool {
	return t.pid == state.PID && t.hasUnknownFiles == state.HasUnknownFiles && slices.Equal(t.files, state.Files) &&
		maps.Equal(t.netlinkProtocols, state.NetlinkProtocols) &&
		slices.EqualFunc(t.creations, state.Creations, func(pending creation, copied CreationState) bool { return pending.copyState() == copied })
}

// RestoreTracker replaces the tracker of the process with that event.ProcessKey.Number.
func (s *ScriptTrackers) RestoreTracker(number uint32, state *TrackerState) {
	tracker := s.GetTracker(number, &event.Event{})
	*tracker = Tracker{files: slices.Clone(state.Files), netlinkProtocols: maps.Clone(state.NetlinkProtocols), pid: state.PID,
		hasUnknownFiles: state.HasUnknownFiles}
	for _, c := range state.Creations {
		tracker.creations = append(tracker.creations, creation{c.Access, c.Thread, c.Call, c.File, c.Protocol, c.IsNetlink})
	}
}
