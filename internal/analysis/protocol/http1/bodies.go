package http1

import (
	"bytes"
	"net/http"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/rest"
)

// Body is the content of a message without its transfer and content codings.
type Body struct {
	Header http.Header
	// Query is the raw query of a request's target.
	Query string
	// IsValue marks the body of a PUT or of a successful response, which is the content of the resource.
	IsValue bool
	// Content is nil if a coding cannot be undone.
	Content []byte
	// ChunkEnds are the offsets in Content that chunk headers interrupt. They are empty if the body was compressed.
	ChunkEnds []int
}

// BodyScanner finds the messages in one direction of a connection whose bytes do not spell their content: chunked,
// compressed or URL-encoded ones. It needs no other direction, so it also works after a proxy's handshake or a gap.
type BodyScanner struct {
	scanner  *messageScanner // nil between messages
	exchange rest.Exchange
	// unscanned is an incomplete header block or chunk header.
	unscanned  []byte
	isResponse bool
}

const versionPrefix = "HTTP/1."

// IsMessageStart reports whether content starts with a request line or a status line. The preface of HTTP/2 is a request line.
func IsMessageStart(content []byte) bool {
	const maxMethodSize = 10
	if len(content) == 0 || content[0] < 'A' || content[0] > 'Z' || bytes.IndexByte(content[:min(len(content), maxMethodSize)], ' ') < 0 {
		return false
	}
	line, _, _ := bytes.Cut(content, []byte("\n"))
	return bytes.HasPrefix(line, []byte(versionPrefix)) || bytes.HasSuffix(bytes.TrimRight(line, "012.\r"), []byte(" HTTP/"))
}

// mayBeEncoded takes the start of a message, and saves the parsing of most headers.
func mayBeEncoded(content []byte) bool {
	header, _, isComplete := bytes.Cut(content, []byte("\r\n\r\n"))
	firstLine, _, _ := bytes.Cut(header, []byte("\n"))
	for line := range bytes.Lines(header) {
		name, value, _ := bytes.Cut(line, []byte(":"))
		if bytes.EqualFold(name, []byte("Transfer-Encoding")) || bytes.EqualFold(name, []byte("Content-Encoding")) ||
			bytes.Contains(value, []byte("urlencoded")) {
			return true
		}
	}
	return !isComplete || bytes.ContainsAny(firstLine, "%+")
}

// AddBytes takes the next transfer, and returns the bodies that it completes or abandons.
func (b *BodyScanner) AddBytes(content []byte) []Body { return b.ScanBytes(content, false) }

// ScanBytes is AddBytes. If includesPlain is true, it also takes a message that starts in content and is not encoded.
func (b *BodyScanner) ScanBytes(content []byte, includesPlain bool) (bodies []Body) {
	if IsMessageStart(content) {
		if bodies = b.FlushBody(); includesPlain || mayBeEncoded(content) {
			b.scanner, b.isResponse = &messageScanner{chunkEnds: []int{}}, bytes.HasPrefix(content, []byte(versionPrefix))
		}
	}
	if b.scanner == nil {
		return bodies
	}
	var err error
	if b.unscanned = append(b.unscanned, content...); b.isResponse {
		b.exchange.Request = &http.Request{Method: http.MethodGet}
		err = b.scanner.scanResponse(b.unscanned, &b.exchange)
	} else {
		err = b.scanner.scanRequest(b.unscanned, &b.exchange.Request)
	}
	b.unscanned, b.scanner.offset = b.unscanned[b.scanner.offset:], 0
	if err != nil || b.scanner.state == stateComplete || len(b.scanner.body) > protocol.MaxBufferedSize {
		return append(bodies, b.FlushBody()...)
	}
	return bodies
}

// FlushBody ends the current message, and returns as much of its body as has arrived.
func (b *BodyScanner) FlushBody() []Body {
	ended := *b
	if *b = (BodyScanner{}); ended.scanner == nil || ended.scanner.state == stateHeader {
		return nil
	}
	var body Body
	if ended.isResponse {
		response := ended.exchange.Response
		body.Header, body.IsValue = response.Header, response.StatusCode == http.StatusOK || response.StatusCode == http.StatusCreated
	} else {
		body.Header, body.Query = ended.exchange.Request.Header, ended.exchange.Request.URL.RawQuery
		body.IsValue = ended.exchange.Request.Method == http.MethodPut
	}
	if body.Content = rest.DecodeBody(body.Header, ended.scanner.body); bytes.Equal(body.Content, ended.scanner.body) {
		body.ChunkEnds = ended.scanner.chunkEnds
	}
	return []Body{body}
}
