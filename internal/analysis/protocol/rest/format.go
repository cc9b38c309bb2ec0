package rest

import (
	"cmp"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
)

// A live replay handles every exchange as HTTP/1.1, whichever version was recorded.

// FormatRequest returns the request with its decoded body.
func (e *Exchange) FormatRequest() []byte {
	start := fmt.Appendf(nil, "%s %s HTTP/1.1\r\nHost: %s\r\n", e.Request.Method, e.Request.RequestURI, cmp.Or(e.Request.Host, "localhost"))
	return appendMessage(start, e.Request.Header, e.RequestBody, e.encodedRequest)
}

// FormatResponse returns the response with its decoded body, or nil if there is none.
func (e *Exchange) FormatResponse() []byte {
	if e.Response == nil {
		return nil
	}
	return appendMessage(fmt.Appendf(nil, "HTTP/1.1 %03d -\r\n", e.Response.StatusCode), e.Response.Header, e.ResponseBody, e.encodedResponse)
}

// appendMessage leaves out the fields that describe the original framing. A body in an unknown coding stays encoded.
func appendMessage(message []byte, header http.Header, body, encodedBody []byte) []byte {
	framingNames := []string{"Content-Encoding", "Host", "Content-Length", "Transfer-Encoding", "Expect", "Connection", "Upgrade", "Http2-Settings"}
	if encodedBody != nil {
		body, framingNames = encodedBody, framingNames[1:]
	}
	for _, name := range slices.Sorted(maps.Keys(header)) {
		for _, value := range header[name] {
			if !slices.Contains(framingNames, name) && !strings.ContainsAny(name, ": \r\n") && !strings.ContainsAny(value, "\r\n") {
				message = fmt.Appendf(message, "%s: %s\r\n", name, value)
			}
		}
	}
	return fmt.Appendf(message, "Content-Length: %d\r\n\r\n%s", len(body), body)
}
