// Package triage groups the failures of a fleet, and reports each new group.
//
// Each failed script is read once, by a store (monitor.go) or by the first command that asks. The result is a record of
// its run, so it goes with that run. What outlives runs, such as when a group began and whether it is resolved, is in a
// run of its own without streams (history.go). Listing the failures therefore reads no events (list.go).
package triage

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"reprise/internal/debug/inspect"
	"reprise/internal/debug/message"
	"reprise/internal/model/display"
	"reprise/internal/model/event"
	"reprise/internal/recording"
	"reprise/internal/storage/quorum"
)

const maxMessageLength = 500

// Failure is one failed start of a script. Its texts are masked and escaped.
type Failure struct {
	Group    string    `json:"group"`
	Run      string    `json:"run"`
	ScriptID string    `json:"script_id"`
	Script   string    `json:"script"`
	Host     string    `json:"host"`
	Time     time.Time `json:"time"`
	// Status is how the script ended, such as "exited with 1".
	Status   string `json:"status"`
	Message  string `json:"message"`
	Location string `json:"location"`
	// Process and Access wrote the line that has matched a Rule.
	Process string `json:"process,omitempty"`
	Access  uint64 `json:"access,omitempty"`
	// IsRelayed says that the start is an ssh which has passed on the failure of the recorded script Script.
	IsRelayed bool `json:"relayed,omitempty"`
	// isProvisional says that later events may change the message, so the failure is not saved.
	isProvisional bool
}

// newFailure returns a failure without a message.
func newFailure(script *event.Script, status string, failureTime time.Time) Failure {
	failure := Failure{
		Run:      script.Run,
		ScriptID: script.ID.String(),
		Script:   script.Name,
		Host:     script.Host,
		Time:     failureTime.UTC(),
		Status:   status,
	}
	failure.Group = computeGroupID(script, status, nil)
	return failure
}

func describeScript(ctx context.Context, engine *inspect.Engine, processIndex int) (Failure, error) {
	ending, err := message.ReadEnding(ctx, engine, processIndex)
	if err != nil {
		return Failure{}, err
	}
	process := &engine.Processes[processIndex]
	script := cmp.Or(findRemoteScript(process), process.Script)
	failure := newFailure(script, display.FormatWaitStatus(process.WaitStatus), ending.Time)
	failure.isProvisional, failure.IsRelayed = ending.IsIncomplete, script != process.Script
	failure.setMessages(engine, script, ending.Messages)
	return failure, nil
}

// setMessages masks messages, and sets Message, Location and Group.
func (f *Failure) setMessages(engine *inspect.Engine, script *event.Script, messages []message.Message) {
	var texts []string
	for index := range messages {
		found := &messages[index]
		// The group's ID is a hash of the masked text, from which nobody can guess a secret.
		found.Text = engine.Formatter.FormatText(found.Text)
		found.Location.Source = engine.Formatter.FormatText(found.Location.Source)
		texts = append(texts, display.Truncate(found.Text, maxMessageLength))
		if f.Location == "" {
			f.Location = engine.Formatter.FormatText(found.Location.String())
		}
	}
	f.Message, f.Group = strings.Join(texts, " | "), computeGroupID(script, f.Status, messages)
}

// getSubject returns the part of its record's name that identifies the failure within its run.
func (f *Failure) getSubject() string {
	if f.Status == statusMatched {
		return f.ScriptID + ruleSuffix + f.Group
	}
	return f.ScriptID
}

// newUndescribedTest returns a test for the first process of a failed script that is not among known.
func newUndescribedTest(known []Failure) func(event.Process) bool {
	isKnown := map[string]bool{}
	for _, failure := range known {
		isKnown[failure.getSubject()] = true
	}
	return func(process event.Process) bool {
		return process.IsScript() && process.WaitStatus > 0 && !isKnown[process.Script.ID.String()]
	}
}

// saveFailures opens each group before it saves the failure, so that a crash between the two loses no report.
func saveFailures(ctx context.Context, client *quorum.Client, failures []Failure) error {
	slices.SortFunc(failures, func(a, b Failure) int { return a.Time.Compare(b.Time) })
	for _, failure := range failures {
		if failure.isProvisional {
			continue
		}
		encoded, err := json.Marshal(failure)
		if err == nil {
			err = openGroup(ctx, client, &failure)
		}
		if err == nil {
			name := fmt.Sprintf(
				"%s%s/%s/%.8x",
				recording.FailurePrefix,
				failure.getSubject(),
				failure.Group,
				sha256.Sum256(encoded),
			)
			err = client.PutRecord(ctx, failure.Run, name, encoded)
		}
		if err != nil {
			return fmt.Errorf("save the failure of %s in run %q: %w", failure.Script, failure.Run, err)
		}
	}
	return nil
}

// listSavedFailures returns one failure for each subject. It skips malformed records, whose scripts are then read
// again.
func listSavedFailures(run *quorum.Run) (failures []Failure) {
	for _, record := range run.Records {
		var failure Failure
		if strings.HasPrefix(record.Name, recording.FailurePrefix) && json.Unmarshal(record.Data, &failure) == nil &&
			isGroupID(failure.Group) {
			failure.Run = run.Name
			failures = append(failures, failure)
		}
	}
	return slices.CompactFunc(failures, func(a, b Failure) bool { return a.getSubject() == b.getSubject() })
}
