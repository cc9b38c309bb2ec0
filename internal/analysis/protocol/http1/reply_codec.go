package http1

import (
	"bufio"
	"bytes"
	"io"
	"net/http"

	"reprise/internal/analysis/protocol"
)

// ReplyCodec rewrites responses.
var ReplyCodec = protocol.ReplyCodec{ParseTable: parseTable, NewSuccess: newSuccess}

// parseTable has the body of a successful response as its only cell, and no row for a missing resource.
func parseTable(reply []byte) *protocol.ReplyTable {
	response, err := http.ReadResponse(bufio.NewReader(bytes.NewReader(reply)), nil)
	if err != nil {
		return nil
	}
	body, err := io.ReadAll(response.Body)
	response.Body.Close()
	original := *response
	isAbsent := response.StatusCode == http.StatusNotFound || response.StatusCode == http.StatusGone
	if err != nil || response.Header.Get("Content-Encoding") != "" || !isAbsent && response.StatusCode >= http.StatusMultipleChoices {
		return nil
	}
	parsed := &protocol.ReplyTable{EncodeRows: func(rows [][][]byte) []byte {
		if len(rows) == 0 {
			return encodeResponse(&original, http.StatusNotFound, []byte("{}"))
		} else if isAbsent {
			return encodeResponse(&original, http.StatusOK, rows[0][0])
		}
		return encodeResponse(&original, original.StatusCode, rows[len(rows)-1][0])
	}}
	if !isAbsent {
		parsed.Rows = [][][]byte{{body}}
	}
	return parsed
}

func encodeResponse(original *http.Response, statusCode int, body []byte) []byte {
	response := http.Response{StatusCode: statusCode, ProtoMajor: original.ProtoMajor, ProtoMinor: original.ProtoMinor, Close: original.Close,
		Header: original.Header, ContentLength: int64(len(body)), Body: io.NopCloser(bytes.NewReader(body))}
	var encoded bytes.Buffer
	if response.Write(&encoded) != nil {
		return nil
	}
	return encoded.Bytes()
}

// newSuccess accepts a complete request, and returns its body. It cannot answer a new GET.
func newSuccess(request, rejection []byte) []byte {
	parsed, err := http.ReadRequest(bufio.NewReader(bytes.NewReader(request)))
	if err != nil || parsed.Method == http.MethodGet && rejection == nil {
		return nil
	}
	body, err := io.ReadAll(parsed.Body)
	if err != nil {
		return nil
	}
	statusCode := http.StatusOK
	if parsed.Method == http.MethodPost {
		statusCode = http.StatusCreated
	}
	if len(body) == 0 {
		body = []byte("{}")
	}
	return encodeResponse(&http.Response{ProtoMajor: 1, ProtoMinor: 1, Header: http.Header{"Content-Type": {"application/json"}}}, statusCode, body)
}
