package decode

import (
	"encoding/base64"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"reprise/internal/analysis/protocol"
)

var shouldUpdate = flag.Bool("update", false, "rewrite testdata/*.golden")

type transfer struct {
	isSent  bool
	content []byte
}

// capture is one connection of a file that testdata/capture.py wrote.
type capture struct {
	options   Options
	transfers []transfer
}

func readCaptures(t testing.TB, pattern string) map[string][]capture {
	paths, _ := filepath.Glob(filepath.Join("testdata", pattern+".capture"))
	if len(paths) == 0 {
		t.Fatalf("no capture matches %q", pattern)
	}
	files := map[string][]capture{}
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		var captures []capture
		for _, line := range strings.Fields(string(text)) {
			if line == "connection" || line == "datagrams" {
				captures = append(captures, capture{options: Options{IsDatagram: line == "datagrams"}})
				continue
			}
			content, err := base64.StdEncoding.DecodeString(line[1:])
			if err != nil {
				t.Fatalf("%s: %v", path, err)
			}
			last := &captures[len(captures)-1]
			last.transfers = append(last.transfers, transfer{line[0] == '>', content})
		}
		files[strings.TrimSuffix(path, ".capture")] = captures
	}
	return files
}

// addTransfer gives the chunk the access number.
func addTransfer(connection *Connection, next transfer, access int) {
	if tag := (protocol.Tag{Access: uint64(access)}); next.isSent {
		connection.AddSent(next.content, tag)
	} else {
		connection.AddReceived(next.content, tag)
	}
}

func formatRequest(request *protocol.Request) string {
	var text strings.Builder
	fmt.Fprintf(&text, "%d-%d %d-%d %s", request.Send.First.Access, request.Send.Last.Access, request.Reply.First.Access, request.Reply.Last.Access, request.Outcome)
	if request.IsBlocking {
		text.WriteString(" blocking")
	}
	if request.IsOpaque {
		text.WriteString(" opaque")
	}
	if request.HasUnknownEffects {
		text.WriteString(" unknown_effects")
	}
	fmt.Fprintf(&text, ": %s\n", request.GetSummary())
	for _, operation := range request.Operations {
		fmt.Fprintf(&text, "    %s\n", &operation)
	}
	for _, operation := range request.PossibleOperations {
		if request.Outcome == protocol.OutcomeFailed && string(operation.Namespace) == "running" { // of an edit that may have applied in part
			fmt.Fprintf(&text, "    %s\n", &operation)
		}
	}
	return text.String()
}

// decodeCapture numbers the transfers from 1. split cuts one into chunks, which share its number.
func decodeCapture(input capture, split func(index int, content []byte) [][]byte) string {
	var text strings.Builder
	connection := NewConnection(input.options, func(request *protocol.Request) { text.WriteString(formatRequest(request)) })
	for index, next := range input.transfers {
		for _, chunk := range split(index, next.content) {
			addTransfer(connection, transfer{next.isSent, chunk}, index+1)
		}
	}
	connection.MarkEndOfStream()
	statistics := connection.Close()
	return text.String() + strings.Replace(fmt.Sprintf("%+v\n", statistics), " UnreadableReason:}", "}", 1) // package traffic sets that
}

func keepWhole(_ int, content []byte) [][]byte { return [][]byte{content} }

func TestCapturesMatchGoldenFiles(t *testing.T) {
	for path, captures := range readCaptures(t, "*") {
		var actual string
		for _, input := range captures {
			actual += decodeCapture(input, keepWhole) + "\n"
		}
		if *shouldUpdate {
			if err := os.WriteFile(path+".golden", []byte(actual), 0o644); err != nil {
				t.Fatal(err)
			}
		}
		if expected, err := os.ReadFile(path + ".golden"); err != nil || string(expected) != actual {
			t.Errorf("%s.golden differs (%v); actual:\n%s", path, err, actual)
		}
	}
}

func TestResultIsEqualAtEverySplitPoint(t *testing.T) {
	for path, captures := range readCaptures(t, "*") {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			for _, input := range captures {
				if !input.options.IsDatagram {
					checkSplitPoints(t, input)
				}
			}
		})
	}
}

func checkSplitPoints(t *testing.T, input capture) {
	expected, maxSize := decodeCapture(input, keepWhole), 0
	for _, next := range input.transfers {
		maxSize = max(maxSize, len(next.content))
	}
	// Chunks of each size split every transfer at that offset, and at its multiples.
	for size := 1; size < maxSize; size++ {
		actual := decodeCapture(input, func(_ int, content []byte) [][]byte { return slices.Collect(slices.Chunk(content, size)) })
		if actual != expected {
			t.Fatalf("with chunks of %d bytes:\n%s\nexpected:\n%s", size, actual, expected)
		}
	}
}

// A client that is killed leaves a prefix of the conversation. Every byte is still counted.
func TestEveryPrefixIsAccountedFor(t *testing.T) {
	for _, captures := range readCaptures(t, "*") {
		for _, input := range captures {
			for index, last := range input.transfers {
				for _, size := range []int{1, len(last.content) / 2, len(last.content) - 1, len(last.content)} {
					prefix := append(slices.Clone(input.transfers[:index]), transfer{last.isSent, last.content[:size]})
					checkInvariants(t, capture{input.options, prefix})
				}
			}
		}
	}
}
