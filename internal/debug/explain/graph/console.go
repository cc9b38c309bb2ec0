package graph

import (
	"bytes"
	"slices"
	"unicode"

	"reprise/internal/debug/inspect"
)

// These are the only words that have a meaning in undecoded traffic: the conventions by which a text console reports an error,
// and the end of a session. They nominate candidates, and are never the basis of a sentence.

var (
	// getTextErrorPattern matches a line in which a console reports an error.
	getTextErrorPattern = CompileLazily(
		`(?im)^\s*(%+ ?\w|-?err(or)?\b|fail(ed|ure)?\b|denied\b|busy\b|conflict\b|locked\b|nak\b|[45]\d\d[ -][[:alpha:]])`)
	// getExplicitErrorPattern matches the lines of getTextErrorPattern that are no counter or table row.
	getExplicitErrorPattern = CompileLazily(
		`(?im)^\s*(%+ ?[[:alpha:]]+([^-[:alpha:]]|$)|failed to |(-err|error|failed)( \d+)?:\s*[[:alpha:]])`)
	getRefusalPattern = CompileLazily(
		`(?i)^\s*(invalid|unknown command|unrecognized|incomplete|syntax error|cannot|unable to|permission denied|rejected)\b[^\n]*\s*$`)
	// getReadVerbPattern matches the verbs of requests that usually change nothing.
	getReadVerbPattern = CompileLazily(`(?i)^(m?get|show|find$|search|list|stat(s|us)?$|read|query|peek|fetch|lookup|count|report|ping|` +
		`ismaster|noop|select|retr|nlst|mlsd|size|exists|info|version|dump|display|describe|aggregate|endSessions|ls$|cat$)`)
	getBinaryVerbPattern = CompileLazily(`\b([a-z]{3}[a-zA-Z]+|[A-Z]{4,}|get|GET)\b`)
	getMethodPattern     = CompileLazily(`"(?:method|op|operation|cmd|command|action|verb|type)"\s*:\s*"(?:\w+\.)*(\w+)`)
	// GetSessionEndPattern matches a last command that needs no reply.
	GetSessionEndPattern = CompileLazily(`(?i)(^|\n)(exit|quit|logout)\s*$`)
)

// IsBinary reports whether a request is neither decoded nor text, so that nothing shows whether a reply is due or complete.
func (r *Request) IsBinary() bool {
	return r.IsUndecoded && (r.Sent == nil && !r.IsNotification || !inspect.IsText(r.Sent))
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

// GetVerb returns the method of a JSON request, or else the first word of its printable parts.
func (r *Request) GetVerb() string {
	if match := getMethodPattern().FindSubmatch(r.Sent); match != nil {
		return string(match[1])
	}
	if r.IsBinary() {
		return string(getBinaryVerbPattern().Find(ExtractText(r.Sent)))
	}
	return r.GetFirstWord()
}

// LooksLikeRead reports whether a request probably changed nothing. A binary one without a verb counts if its reply has data.
func (r *Request) LooksLikeRead() bool {
	const minDataSize = 4
	switch {
	case !r.IsOpaque || len(r.Operations) > 0:
		return !r.HasMutation() && (!r.IsRefused() || r.IsQuery())
	case r.IsBinary():
		sent := ExtractText(r.Sent)
		isEchoed := func(token string) bool { return len(token) >= minDataSize && bytes.Contains(r.Received, []byte(token)) }
		hasData := len(ExtractText(r.Received)) >= len(sent)+minDataSize ||
			2*len(r.Received) > len(r.Sent) && slices.ContainsFunc(ListTokens(sent), isEchoed)
		return getReadVerbPattern().MatchString(r.GetVerb()) || hasData && !getErrorPattern().Match(r.Received)
	default:
		return getReadVerbPattern().MatchString(r.GetVerb())
	}
}
