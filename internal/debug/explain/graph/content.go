package graph

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"reprise/internal/analysis/protocol"
	"reprise/internal/model/display"
	"reprise/internal/model/masking"
)

// The content of a message is what is compared and searched without a decoder: its bytes, less the header fields of
// HTTP.

// GetSentContent returns the raw content of the request.
func (r *Request) GetSentContent() []byte {
	if r.Sent != nil {
		return removeHeaderFields(r.Sent)
	}
	content := []byte(r.Text.Sent)
	for _, own := range r.Operations[:min(len(r.Operations), MaxSpanLength)] {
		content = append(append(content, ' '), own.Target...)
	}
	return content
}

// TrimSessionEnd returns a text without a last line that only ends the session, as `nc` needs to exit.
func TrimSessionEnd(text []byte) []byte {
	if match := GetSessionEndPattern().FindIndex(text); match != nil {
		return text[:match[0]]
	}
	return text
}

// GetReceivedContent returns the raw content of the reply.
func (r *Request) GetReceivedContent() []byte {
	if r.Received != nil {
		return removeHeaderFields(r.Received)
	}
	return []byte(r.Text.Received)
}

func removeHeaderFields(message []byte) []byte {
	body := GetBody(message)
	if len(body) == len(message) {
		return message
	}
	line, _, _ := bytes.Cut(message, []byte("\r\n"))
	return slices.Concat(bytes.Replace(line, []byte("HTTP/1.1"), nil, 1), []byte("\n"), body)
}

// FormatSent returns the masked text of a request. That of a binary one has only its printable parts.
func (r *Reader) FormatSent(subject *Request) string {
	return r.formatMessage(subject, subject.Sent, subject.Text.Sent)
}

// FormatReceived is FormatSent for the reply.
func (r *Reader) FormatReceived(subject *Request) string {
	return r.formatMessage(subject, subject.Received, subject.Text.Received)
}

// FormatRequest returns one line with FormatSent and FormatReceived.
func (r *Reader) FormatRequest(subject *Request) string {
	return protocol.Summary{Sent: r.FormatSent(subject), Received: r.FormatReceived(subject),
		Form: subject.Text.Form}.String()
}

var getPrintablePattern, getWordPattern = CompileLazily(`[ -~]{3,}`), CompileLazily(`[[:alnum:]]{3}`)

// ExtractText returns a text as it is, and the printable runs of a binary message with spaces between them. A string
// that follows its length ends there, although the next field may start with a printable byte. One that ends with NUL
// has no such length. Two strings whose lengths both precede them are divided too.
func ExtractText(message []byte) []byte {
	const minFieldSize = 3
	if IsText(message) {
		return message
	}
	var fields [][]byte
	for _, span := range getPrintablePattern().FindAllIndex(message, -1) {
		start, end := span[0], span[1]
		if start > 0 && (end == len(message) || message[end] != 0) {
			size := int(message[start-1])
			if size >= minFieldSize && size < end-start && !getWordPattern().Match(message[start+size:end]) {
				fields = append(fields, message[start:start+size], message[start+size:end]) // the rest is framing
				continue
			} else if first := findFirstSize(message[:start], end-start); first > 0 {
				size = first
			} else if first := findFirstSize(message[:start+1], end-start-1); first > 0 { // the second is printable
				size, start = first, start+1
			} else if size == 0 && int(message[start]) == end-start-1 {
				start++
			}
			if size >= minFieldSize && size < end-start {
				fields, start = append(fields, message[start:start+size]), start+size
			}
		}
		fields = append(fields, message[start:end])
	}
	return bytes.Join(fields, []byte(" "))
}

// findFirstSize returns the first of two lengths at the end of header that add up to totalSize, or 0. Only zeros may
// follow either.
func findFirstSize(header []byte, totalSize int) int {
	const maxSize = 8
	sizes := bytes.ReplaceAll(header[max(len(header)-maxSize, 0):], []byte{0}, nil)
	if last := len(sizes) - 1; last > 0 && int(sizes[last-1])+int(sizes[last]) == totalSize {
		return int(sizes[last-1])
	}
	return 0
}

func (r *Reader) formatMessage(subject *Request, message []byte, summary string) string {
	const maxTextLength = 200
	if !subject.IsUndecoded || IsText(message) || summary == "" || summary == masking.Mask ||
		subject.Text.Form == protocol.FormCall {
		return summary
	}
	// The lengths by which ExtractText divides a run are guesses, and would misquote it.
	text := string(bytes.Join(getPrintablePattern().FindAll(r.Formatter.MaskBytes(message), -1), []byte(" ")))
	if text == "" {
		return summary
	}
	return fmt.Sprintf("[%d bytes: %s]", len(message), display.Truncate(r.Formatter.FormatText(text), maxTextLength))
}

// HasSecret reports whether a part of the summary is masked. No other form of such a request may be shown.
func (r *Request) HasSecret() bool { return strings.Contains(r.Summary, masking.Mask) }

// HasReply reports whether anything arrived. A call on a file always has a result.
func (r *Request) HasReply() bool { return r.IsFile || r.ReplyAccess != 0 }

var (
	getReadVerbPattern = CompileLazily(`(?i)^(m?get|show|find$|search|list|stat(s|us)?$|read|query|peek|fetch|lookup|` +
		`count|report|ping|ismaster|noop|select|retr|nlst|mlsd|size|exists|info|version|dump|display|describe|` +
		`aggregate|endSessions|ls$|cat$)`)
	getBinaryVerbPattern = CompileLazily(`\b([a-z]{3}[a-zA-Z]+|[A-Z]{4,}|get|GET)\b`)
	getMethodPattern     = CompileLazily(`"(?:method|op|operation|cmd|command|action|verb|type)"\s*:\s*"(?:\w+\.)*(\w+)`)
)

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

// LooksLikeRead reports whether a request probably changed nothing. A binary one without a verb counts if its reply
// has data.
func (r *Request) LooksLikeRead() bool {
	const minDataSize = 4
	switch {
	case !r.IsOpaque || len(r.Operations) > 0:
		return !r.HasMutation() && (!r.IsRefused() || r.IsQuery())
	case r.IsBinary():
		sent, received := ExtractText(r.Sent), ExtractText(r.Received)
		isEchoed := func(token string) bool { return len(token) >= minDataSize && bytes.Contains(r.Received, []byte(token)) }
		// A request with nothing but a key stores no value. A status such as DELETED is no data.
		isLookup := len(bytes.Fields(sent)) == 1 && len(received) >= minDataSize &&
			!bytes.Equal(received, bytes.ToUpper(received))
		hasData := isLookup || len(received) >= len(sent)+minDataSize ||
			2*len(r.Received) > len(r.Sent) && slices.ContainsFunc(ListTokens(sent), isEchoed)
		return getReadVerbPattern().MatchString(r.GetVerb()) || hasData && !getErrorPattern().Match(r.Received)
	default:
		return getReadVerbPattern().MatchString(r.GetVerb())
	}
}
