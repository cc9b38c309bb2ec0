package causes

// A causal set is saved as a recording.Hold in the run of each member, and then as a record in the run of the failure:
//
//	causes1/SCRIPT/STAGE/HASH
//
// Holds are only added, so no later selection releases a run that a listing has shown as kept.

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"reprise/internal/model/event"
	"reprise/internal/storage/quorum"
)

const recordPrefix = "causes1/"

// Stage says when and by which rule a set is selected.
type Stage string

// The stages.
const (
	StageFailed    Stage = "failed"    // as soon as the failure or the mark is saved
	StageSettled   Stage = "settled"   // half a retention period later, for the events of hosts that were cut off
	StageRunning   Stage = "running"   // after a script has run for half a retention period, since it may still fail
	StageNeighbors Stage = "neighbors" // once, for a run of a release that kept its neighbors
)

// SavedMember is a Member as its record has it.
type SavedMember struct {
	// Run is not a string, since JSON would replace bytes that are not UTF-8.
	Run []byte `json:"run"`
	// Script is zero if any script of the run may matter.
	Script event.ScriptID `json:"script,omitzero"`
	// IsLastUser is that of Member.
	IsLastUser bool `json:"last_user,omitzero"`
}

func getRecordPrefix(script event.ScriptID, stage Stage) string {
	return fmt.Sprintf("%s%s/%s/", recordPrefix, script, stage)
}

// IsSaved reports whether run has the set of one of its scripts.
func IsSaved(run *quorum.Run, script event.ScriptID, stage Stage) bool {
	prefix := getRecordPrefix(script, stage)
	return slices.ContainsFunc(run.Records, func(record quorum.Object) bool { return strings.HasPrefix(record.Name, prefix) })
}

// SaveSet follows the saving of the holds of members.
func SaveSet(ctx context.Context, client *quorum.Client, run string, script event.ScriptID, stage Stage, members []SavedMember) error {
	encoded, err := json.Marshal(members)
	if err != nil {
		return err
	}
	return client.PutRecord(ctx, run, fmt.Sprintf("%s%x", getRecordPrefix(script, stage), sha256.Sum256(encoded)), encoded)
}

// ListSavedMembers returns the scripts in the causal sets of run, which has the data of its records.
func ListSavedMembers(run *quorum.Run) (members []SavedMember) {
	for _, record := range run.Records {
		var saved []SavedMember
		if strings.HasPrefix(record.Name, recordPrefix) && json.Unmarshal(record.Data, &saved) == nil {
			members = append(members, saved...)
		}
	}
	return slices.DeleteFunc(members, func(member SavedMember) bool { return member.Script == event.ScriptID{} })
}
