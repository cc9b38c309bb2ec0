package graph

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"time"

	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/display"
)

// The content of a message is what is compared and searched without a decoder: its bytes, less the header fields of HTTP.

// GetSentContent returns the raw content of the request.
func (r *Request) GetSentContent() []byte {
	if r.Sent != nil && !r.IsFile {
		return removeHeaderFields(r.Sent)
	}
	content := []byte(r.Text.Sent)
	if r.IsFile { // the call that stands for a joined read depends on whether the file existed
		content = []byte(r.Operations[0].Kind.String())
	}
	for _, own := range r.Operations[:min(len(r.Operations), MaxSpanLength)] {
		content = append(append(content, ' '), own.Target...)
	}
	return content
}

// GetReceivedContent returns the raw content of the reply.
func (r *Request) GetReceivedContent() []byte {
	if r.Received != nil || r.IsFile {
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
	return protocol.Summary{Sent: r.FormatSent(subject), Received: r.FormatReceived(subject), Form: subject.Text.Form}.String()
}

var getPrintablePattern = CompileLazily(`[ -~]{3,}`)

// ExtractText returns a text as it is, and the printable runs of a binary message with spaces between them. A string that follows
// its length ends there, although the next field may start with a printable byte. One that ends with NUL has no such length.
func ExtractText(message []byte) []byte {
	const minFieldSize = 3
	if inspect.IsText(message) {
		return message
	}
	var fields [][]byte
	for _, span := range getPrintablePattern().FindAllIndex(message, -1) {
		start, end := span[0], span[1]
		if start > 0 && (end == len(message) || message[end] != 0) {
			if size := int(message[start-1]); size >= minFieldSize && size < end-start {
				fields, start = append(fields, message[start:start+size]), start+size
			}
		}
		fields = append(fields, message[start:end])
	}
	return bytes.Join(fields, []byte(" "))
}

func (r *Reader) formatMessage(subject *Request, message []byte, summary string) string {
	const maxTextLength = 200
	if !subject.IsUndecoded || inspect.IsText(message) || summary == "" || summary == display.Mask || subject.Text.Form == protocol.FormCall {
		return summary
	}
	text := string(ExtractText(r.Formatter.MaskBytes(message)))
	if text == "" {
		return summary
	}
	return fmt.Sprintf("[%d bytes: %s]", len(message), display.Truncate(r.Formatter.FormatText(text), maxTextLength))
}

// HasSecret reports whether a part of the summary is masked. No other form of such a request may be shown.
func (r *Request) HasSecret() bool { return strings.Contains(r.Summary, display.Mask) }

// HasReply reports whether anything arrived. A call on a file always has a result.
func (r *Request) HasReply() bool { return r.IsFile || r.ReplyAccess != 0 }

// GetDuration returns the time from the first send to the end of the reply, which is 0 without a reply.
func (r *Request) GetDuration() time.Duration { return r.GetEndTime().Sub(r.SendTime) }
