// Package triage groups the failures of a fleet, and reports each new group.
//
// Each failed script is read once, by a store (monitor.go) or by the first command that asks. The result is a record of
// its run, so it goes with that run. What outlives runs, such as when a group began and whether it is resolved, is in a
// run of its own without streams (history.go). Listing the failures therefore reads no events (list.go).
package triage

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"reprise/internal/debug/inspect"
	"reprise/internal/debug/message"
	"reprise/internal/model/display"
	"reprise/internal/model/event"
	"reprise/internal/recording"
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
	// LastTime, unless it is zero, is that of a later line of the start that has matched a Rule in the same group.
	LastTime time.Time `json:"last_time,omitzero"`
	// Status is how the script ended, such as "exited with 1".
	Status   string `json:"status"`
	Message  string `json:"message"`
	Location string `json:"location"`
	// Process and Access wrote the line that has matched a Rule.
	Process string `json:"process,omitempty"`
	Access  uint64 `json:"access,omitempty"`
	// StepID is the ID of the step that Process belongs to, if any.
	StepID string `json:"step_id,omitempty"`
	// IsUnread says that Message and Location are missing, since the run could not be read in time.
	IsUnread bool `json:"unread,omitempty"`
	// IsRelayed says that the start is an ssh which has passed on the failure of the recorded script Script.
	IsRelayed bool `json:"relayed,omitempty"`
	// script is nil in a saved failure.
	script *event.Script
	// isProvisional says that later events may change the message, so the failure is not saved.
	isProvisional bool
	// isPending says that its record only stands in for one that a store still has to save.
	isPending bool
	// isRecurrence says that it only gives the LastTime of an earlier match, and isRunning that its script goes on.
	isRecurrence, isRunning bool
	// lastMatch is the line of LastTime.
	lastMatch matchID
	// segmentCount is that of the run when the texts were masked. lacksSegments says that the run has had others since,
	// and lacksPatterns that this process has further secrets.patterns.
	segmentCount                 uint64
	lacksSegments, lacksPatterns bool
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
		script:   script,
	}
	failure.Group = computeGroupID(script, status, nil)
	return failure
}

func formatStatus(process *event.Process) string {
	if process.WaitStatus == event.UnknownStatus {
		return "killed by an unknown signal"
	}
	return display.FormatWaitStatus(process.WaitStatus)
}

// newUnreadFailure returns what is known of a failed script without its events. Its group is that of one day, so
// that failures which cannot be read are reported again on the next.
func newUnreadFailure(script *recording.ListedScript) Failure {
	failure := newFailure(script.Script, formatStatus(&script.Process), script.LastTime)
	failure.Group = computeGroupID(script.Script, failure.Status+" unread "+failure.Time.Format(time.DateOnly), nil)
	failure.IsUnread, failure.isPending = true, true
	return failure
}

// mayLackEvents reports whether a store that has not answered may have events of a process, or of its steps.
func mayLackEvents(process *event.Process) bool {
	return !process.Recorded || slices.ContainsFunc(process.Gaps, func(gap event.Gap) bool {
		return gap.Kind == event.GapUnverified || gap.Kind == event.GapDataLoss
	})
}

func describeScript(
	ctx context.Context, engine *inspect.Engine, tree *event.ProcessTree, processIndex int,
) (Failure, error) {
	ending, err := message.ReadEnding(ctx, engine, tree, processIndex)
	if err != nil {
		return Failure{}, err
	}
	process := &engine.Processes[processIndex]
	script := cmp.Or(findRemoteScript(process), process.Script)
	failure := newFailure(script, formatStatus(process), ending.Time)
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
		found.Text = engine.Formatter.FormatSummary(found.Text)
		found.Location.Source = engine.Formatter.FormatSummary(found.Location.Source)
		texts = append(texts, display.Truncate(found.Text, maxMessageLength))
		if f.Location == "" {
			f.Location = engine.Formatter.FormatText(found.Location.String())
		}
	}
	f.Message, f.Group = strings.Join(texts, " | "), computeGroupID(script, f.Status, messages)
}
