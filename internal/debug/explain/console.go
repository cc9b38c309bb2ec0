package explain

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
	getTextErrorPattern = compileLazily(
		`(?im)^\s*(%+ ?\w|-?err(or)?\b|fail(ed|ure)?\b|denied\b|busy\b|conflict\b|locked\b|nak\b|[45]\d\d[ -][[:alpha:]])`)
	// getExplicitErrorPattern matches the lines of getTextErrorPattern that are no counter or table row.
	getExplicitErrorPattern = compileLazily(`(?im)^\s*(%+ ?[[:alpha:]]+([^-[:alpha:]]|$)|failed to |(-err|error|failed)( \d+)?:\s*[[:alpha:]])`)
	getRefusalPattern       = compileLazily(
		`(?i)^\s*(invalid|unknown command|unrecognized|incomplete|syntax error|cannot|unable to|permission denied|rejected)\b[^\n]*\s*$`)
	// getNeutralCommandPattern matches the commands and HTTP actions that keep what a session has changed.
	getNeutralCommandPattern = compileLazily(`(?i)^\W*(exit|quit|logout|end|commit|save|write|show|display|ping|terminal)\b`)
	// getReversalPattern matches the commands that may undo more settings than their operands name.
	getReversalPattern = compileLazily(`(?i)^\W*(rollback|discard|abort|reload|restore|write erase)\b`)
	getCommitPattern   = compileLazily(`(?im)^commit\b`)
	// getSessionEndPattern matches a last command that needs no reply.
	getSessionEndPattern = compileLazily(`(?i)(^|\n)(exit|quit|logout)\s*$`)
)

// isText reports whether content is what a person could type or read on a terminal. Telnet sends NUL after a carriage return.
func isText(content []byte) bool {
	content = bytes.ReplaceAll(content, []byte("\r\x00"), nil)
	return utf8.Valid(content) && !bytes.ContainsFunc(content, func(character rune) bool {
		return unicode.IsControl(character) && !strings.ContainsRune("\t\r\n\x1b", character)
	})
}

// isBinary reports whether a request is neither decoded nor text, so that nothing shows whether a reply is due or complete.
func (r *request) isBinary() bool {
	return r.isUndecoded && (r.sent == nil && !r.isNotification || !isText(r.sent))
}

// getFirstWord returns the first run of letters that a request sent, which is the verb of a text protocol.
func (r *request) getFirstWord() string {
	for word := range bytes.FieldsFuncSeq(r.sent, func(character rune) bool { return !unicode.IsLetter(character) }) {
		return string(word)
	}
	return ""
}

// hasTextError reports whether the reply of a console is an error. The output of a query may have lines such as "512 packets".
func (r *request) hasTextError() bool {
	match := getTextErrorPattern().FindIndex(r.received)
	switch {
	case match == nil:
		return r.hasMutation() && getRefusalPattern().Match(r.received)
	case r.isBinary():
		return false
	case len(r.operations) == 0 || r.hasMutation():
		return true
	}
	preceding := bytes.TrimSpace(r.received[:match[0]])
	return len(preceding) == 0 || bytes.HasSuffix(preceding, bytes.TrimSpace(r.sent)) || getExplicitErrorPattern().Match(r.received)
}

// mayUndoChanges reports whether a request may undo changes that it does not name: an undecoded command or an HTTP action.
// Before the failure, only a command such as rollback may.
func (r *request) mayUndoChanges(followsFailure bool) bool {
	if r.isNotification || r.isFailed() {
		return false
	}
	if !r.isOpaque {
		isAction := followsFailure && r.isHTTP() && r.action == 0 && r.hasMutation()
		return isAction && !slices.ContainsFunc(r.operations, func(own *operation) bool {
			return getNeutralCommandPattern().MatchString(path.Base(string(own.Key)))
		})
	}
	for line := range bytes.Lines(bytes.TrimSpace(r.sent)) {
		if getReversalPattern().Match(line) || followsFailure && len(r.operations) == 0 && !getNeutralCommandPattern().Match(line) {
			return true
		}
	}
	return r.action.HasAny(protocol.ActionRollback|protocol.ActionTerminate) || followsFailure && r.sent == nil
}

func (r *request) isAssignment() bool {
	return r.isOpaque && strings.EqualFold(r.getFirstWord(), "set")
}
