// Package fact is the closed set of the sentences that an explanation can contain.
//
// Only this package can make a Fact. Each constructor takes recorded objects and derives every word from them, so a detector
// chooses which facts are shown, and cannot make one false. What a fact means for the failure is left to the grade of its finding.
package fact

import (
	"fmt"
	"strings"

	"reprise/internal/debug/explain/graph"
	"reprise/internal/model/display"
)

// Source says what makes a fact true.
type Source string

// The sources of facts.
const (
	SourceCall       Source = "call"       // a recorded call, quoted
	SourceConflict   Source = "conflict"   // the decoded operations of recorded requests
	SourceReplay     Source = "replay"     // the result of a replay with a changed input
	SourceCount      Source = "count"      // a comparison with passing starts
	SourceSearch     Source = "search"     // what a search did not find, with its scope
	SourceAssumption Source = "assumption" // what the other facts take for granted, or leave open
)

// Fact is one sentence. Its text is masked and escaped, and is computed at its first use, since most facts are never shown.
type Fact struct {
	source Source
	render func() string
	text   string
}

func newFact(source Source, render func() string) *Fact { return &Fact{source: source, render: render} }

// GetSource returns what makes the fact true.
func (f *Fact) GetSource() Source { return f.source }

// String returns the sentence. A quoted text at its end may bring its own period.
func (f *Fact) String() string {
	if f.render != nil {
		f.text, f.render = strings.TrimSuffix(f.render(), ".")+".", nil
	}
	return f.text
}

// JoinFacts returns the sentences as one text.
func JoinFacts(facts []*Fact) string {
	texts := make([]string, len(facts))
	for index, current := range facts {
		texts[index] = current.String()
	}
	return strings.Join(texts, " ")
}

func newAssumption(text string) *Fact { return &Fact{source: SourceAssumption, text: text} }

// The assumptions.
var (
	CommonRow      = newAssumption("This assumes that the two statements select a common row, which the recording does not show.")
	CommonLock     = newAssumption("This assumes that both requests concern the same lock, which the recording does not show.")
	CommonTarget   = newAssumption("This assumes that the change was meant for both peers.")
	CommonValues   = newAssumption("The two requests were matched by the values that they share.")
	DefaultValue   = newAssumption("A query failed too, so the script may have compared a correct value with a default.")
	GuessedVerbs   = newAssumption("This assumes that the undecoded commands do what their verbs say.")
	GuessedExpiry  = newAssumption("This assumes that a number in that request is a time to live in seconds, and that the value expired.")
	GuessedMessage = newAssumption("This assumes that the earlier request was a message, and that the later one subscribed to it too late.")
	GuessedUpdate  = newAssumption("This assumes that the first of those three requests is a read, and that the other two are writes.")
	MadeUpReplies  = newAssumption("The script made other requests in that replay, and its peers might have answered them otherwise.")
	OtherOwner     = newAssumption("A read of the lock returned another value, so an unrecorded client may have taken it over.")
	SharedState    = newAssumption("The recording does not show whether the two peers share state.")
	UnknownChange  = newAssumption("The recording does not show for certain what the other request changed.")
	UnknownEffect  = newAssumption("The recording does not show whether that had an effect on it.")
	UnknownExpiry  = newAssumption("The recording does not show when it was to expire.")
	UnknownResult  = newAssumption("No reply said whether that request took effect.")
	UnknownSender  = newAssumption("This assumes that a time limit sent the signal. No call that sent it was found.")
	UnknownWriter  = newAssumption(
		"The writer may be an unrecorded client, a run that was not searched, an undecoded request or the peer itself.")
	UnnamedByPeer = newAssumption("The error itself does not say who caused it.")
)

// The grounds of a finding that no replay supports.
var (
	Exception = &Fact{source: SourceCall, text: "The exception that ended the script has the text of this error."}
	NoReplay  = &Fact{source: SourceReplay, text: "No replay confirmed it."}
)

// Sought is what a search looked for.
type Sought string

// The objects of searches.
const (
	EarlierWrite    Sought = "earlier write of it"
	ExplainingWrite Sought = "write that explains the difference"
	LaterAnswer     Sought = "later request that the peer answered during the wait"
	ValueSource     Sought = "request with the value of that reply"
	LockHolder      Sought = "holder of that lock"
	OrderingMessage Sought = "message that orders the two"
	Removal         Sought = "removal or expiry of it"
)

// NewEmptySearch states that the requests of g do not have sought.
func NewEmptySearch(g *graph.Graph, sought Sought) *Fact {
	return newFact(SourceSearch, func() string {
		return fmt.Sprintf("No %s was found in the %s searched", sought,
			display.FormatCount(max(len(g.ByScript), 1), "script that was", "scripts that were"))
	})
}
