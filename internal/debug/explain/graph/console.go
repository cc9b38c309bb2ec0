package graph

import (
	"bytes"
	"path"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"reprise/internal/analysis/protocol"
)

// These are the only words that have a meaning in undecoded traffic: the conventions by which a text console reports an error,
// and commands that can only weaken a statement. No word gives a request of another script a role.

var (
	// getTextErrorPattern matches a line in which a console reports an error.
	getTextErrorPattern = CompileLazily(
		`(?im)^\s*(%+ ?\w|-?err(or)?\b|fail(ed|ure)?\b|denied\b|busy\b|conflict\b|locked\b|nak\b|[45]\d\d[ -][[:alpha:]])`)
	// getExplicitErrorPattern matches the lines of getTextErrorPattern that are no counter or table row.
	getExplicitErrorPattern = CompileLazily(
		`(?im)^\s*(%+ ?[[:alpha:]]+([^-[:alpha:]]|$)|failed to |(-err|error|failed)( \d+)?:\s*[[:alpha:]])`)
	getRefusalPattern = CompileLazily(
		`(?i)^\s*(invalid|unknown command|unrecognized|incomplete|syntax error|cannot|unable to|permission denied|rejected)\b[^\n]*\s*$`)
	// getNeutralCommandPattern matches the commands and HTTP actions that keep what a session has changed.
	getNeutralCommandPattern = CompileLazily(`(?i)^\W*(exit|quit|logout|end|commit|save|write|show|display|ping|terminal)\b`)
	// getReversalPattern matches the commands that may undo more settings than their operands name.
	getReversalPattern = CompileLazily(`(?i)^\W*(rollback|discard|abort|reload|restore|write erase)\b`)
	// GetCommitPattern matches the command that applies the staged changes of a console.
	GetCommitPattern = CompileLazily(`(?im)^commit\b`)
	// GetSessionEndPattern matches a last command that needs no reply.
	GetSessionEndPattern = CompileLazily(`(?i)(^|\n)(exit|quit|logout|bye)\s*$`)
)

// IsText reports whether content is what a person could type or read on a terminal. Telnet sends NUL after a carriage
// return.
func IsText(content []byte) bool {
	content = bytes.ReplaceAll(content, []byte("\r\x00"), nil)
	return utf8.Valid(content) && !bytes.ContainsFunc(content, func(character rune) bool {
		return unicode.IsControl(character) && !strings.ContainsRune("\t\r\n\x1b", character)
	})
}

// IsBinary reports whether a request is neither decoded nor text, so that nothing shows whether a reply is due or complete.
func (r *Request) IsBinary() bool {
	return r.IsUndecoded && (r.Sent == nil && !r.IsNotification || !IsText(r.Sent))
}

// GetFirstWord returns the first run of letters that a request sent, which is the verb of a text protocol.
func (r *Request) GetFirstWord() string {
	for word := range bytes.FieldsFuncSeq(r.Sent, func(character rune) bool { return !unicode.IsLetter(character) }) {
		return string(word)
	}
	return ""
}

// hasTextError reports whether the reply of a console is an error. The output of a query may have lines such as "512 packets".
func (r *Request) hasTextError() bool {
	match := getTextErrorPattern().FindIndex(r.Received)
	switch {
	case match == nil:
		return r.HasMutation() && getRefusalPattern().Match(r.Received)
	case r.IsBinary():
		return false
	case len(r.Operations) == 0 || r.HasMutation():
		return true
	}
	preceding := bytes.TrimSpace(r.Received[:match[0]])
	return len(preceding) == 0 || bytes.HasSuffix(preceding, bytes.TrimSpace(r.Sent)) || getExplicitErrorPattern().Match(r.Received)
}

// MayUndoChanges reports whether a request may undo changes that it does not name: an undecoded command or an HTTP action.
// Before the failure, only a command such as rollback may.
func (r *Request) MayUndoChanges(followsFailure bool) bool {
	if r.IsNotification || r.IsFailed() {
		return false
	}
	if !r.IsOpaque {
		isAction := followsFailure && r.IsHTTP() && r.Action == 0 && r.HasMutation()
		return isAction && !slices.ContainsFunc(r.Operations, func(own *Operation) bool {
			return getNeutralCommandPattern().MatchString(path.Base(string(own.Key)))
		})
	}
	for line := range bytes.Lines(bytes.TrimSpace(r.Sent)) {
		if getReversalPattern().Match(line) || followsFailure && len(r.Operations) == 0 && !getNeutralCommandPattern().Match(line) {
			return true
		}
	}
	return r.Action.HasAny(protocol.ActionRollback|protocol.ActionTerminate) || followsFailure && r.Sent == nil
}

// IsAssignment reports whether an undecoded command has the verb "set".
func (r *Request) IsAssignment() bool {
	return r.IsOpaque && strings.EqualFold(r.GetFirstWord(), "set")
}
