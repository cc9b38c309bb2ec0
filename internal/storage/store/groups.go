package store

import (
	"cmp"
	"encoding/json"
	"errors"
	"slices"
	"sync/atomic"

	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

// groupState is what an incarnation knows of the fleet's groups. Package membership describes the protocol.
type groupState struct {
	// hasJoined is set once the group is known to be active or to hold data.
	hasJoined atomic.Bool
	// hasPeerWithOtherGroups is set if the latest status of that peer names several groups.
	hasPeerWithOtherGroups [2]atomic.Bool

	// repository.mutex protects the remaining fields.
	saved storerpc.GroupList
}

// getGroupReport includes every list that was durable at the call, unless it sets GroupError.
func (e *engine) getGroupReport() storerpc.GroupReport {
	err := e.recoveryErr
	for _, file := range e.listSet(e.unmergedLists) {
		err = cmp.Or(err, e.mergeGroupList(file))
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	report := storerpc.GroupReport{SavedGroups: e.groups.saved, ConfiguredGroups: e.options.Groups}
	for _, former := range e.options.FormerGroups {
		if report.SavedGroups.FindGroup(former).Revision == 0 && !slices.ContainsFunc(report.ConfiguredGroups, former.IsSameGroup) {
			report.FormerGroups = append(report.FormerGroups, former)
		}
	}
	if err != nil {
		report.GroupError = err.Error()
	}
	return report
}

func (e *engine) mergeGroupList(file *objectFile) error {
	e.mutex.Lock()
	end := file.durable
	e.mutex.Unlock()
	var list storerpc.GroupList
	data, err := e.readData(file, end)
	if err == nil {
		list, err = storerpc.DecodeGroupList(data)
	}
	if err != nil && !errors.Is(err, storerpc.CodeRemoved) {
		return err
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.groups.saved = e.groups.saved.Merge(list)
	delete(e.unmergedLists, file)
	return nil
}

// attachGroupReport lets the caller find the groups that it has not asked.
func (e *engine) attachGroupReport(response *storerpc.Response) {
	response.Payload, _ = json.Marshal(e.getGroupReport()) // cannot fail for this type
}

// checkJoined refuses the first data of a group until the other groups have saved that it exists.
// A group needs no list while its stores and the writer, which knows writerGroupCount groups, know no other.
func (e *engine) checkJoined(writerGroupCount uint64) error {
	if e.groups.hasJoined.Load() || len(e.options.Groups) == 0 {
		return nil
	}
	report := e.getGroupReport()
	own, _ := storerpc.FindGroupOfStore(e.options.Groups, e.options.Name)
	if e.hasRuns() || report.SavedGroups.FindGroup(own).IsActive {
		e.groups.hasJoined.Store(true)
		return nil
	}
	if e.view.Load().Peers == [2]uint64{} {
		return storerpc.CodeUnavailable.Errorf("the store is empty and has reached no peer")
	}
	if len(report.ListGroups()) > 1 || writerGroupCount > 1 || e.groups.hasPeerWithOtherGroups[0].Load() || e.groups.hasPeerWithOtherGroups[1].Load() {
		return storerpc.CodeUnavailable.Errorf("group %q has not joined the other groups", own.Name)
	}
	return nil
}

// checkAppendJoined is checkJoined for one append. It allows what joining needs, and requests for a confirmation.
func (e *engine) checkAppendJoined(operation appendOperation, writerGroupCount uint64) error {
	if kind := operation.key.Kind; len(operation.entries) == 0 || kind == object.KindGroupList || kind == object.KindRevocation {
		return nil
	}
	return e.checkJoined(writerGroupCount)
}

// notePeerGroups takes the status of a peer, before the view names its incarnation.
func (e *engine) notePeerGroups(peerIndex int, status storerpc.Status) {
	if !e.groups.hasJoined.Load() {
		e.groups.hasPeerWithOtherGroups[peerIndex].Store(len(status.ListGroups()) > 1)
	}
}

// HasRuns reports whether the store holds an object of a run, which proves that its group was in use.
func (s *Store) HasRuns() bool { return s.engine.Load().hasRuns() }
