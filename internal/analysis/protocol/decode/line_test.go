package decode

import (
	"strings"
	"testing"

	"reprise/internal/analysis/protocol/line"
)

func newLineOptions(t testing.TB, grammar line.Grammar) Options {
	grammar.Error, grammar.Absent = `(?m)^ERR`, `^NONE`
	grammar.Commands = []line.Command{
		{Request: `^GET (?P<key>\S*)$`, Kind: "read", Reply: `^VALUE (?P<value>[^\r\n]*)`},
		{Request: `^SET (?P<key>\S+) (?P<value>.*)`, Kind: "write", Reply: `^OK`},
		{Request: `^DEL (?P<key>\S+)`, Kind: "delete", Reply: `^OK`},
		{Request: `^LOCK (?P<key>\S+)`, Kind: "lock", Reply: `^OK`},
		{Request: `^PING`, Kind: "none"},
	}
	encoded, err := grammar.Encode()
	if err != nil {
		t.Fatal(err)
	}
	return Options{Protocol: &line.Protocol, Grammar: encoded}
}

// parseTransfers takes transfers that start with ">" if they were sent, and otherwise with "<".
func parseTransfers(texts ...string) (transfers []transfer) {
	for _, text := range texts {
		transfers = append(transfers, transfer{text[0] == '>', []byte(text[1:])})
	}
	return transfers
}

func splitIntoBytes(_ int, content []byte) (parts [][]byte) {
	for index := range content {
		parts = append(parts, content[index:index+1])
	}
	return parts
}

func TestLineRequests(t *testing.T) {
	for _, example := range []struct {
		grammar  line.Grammar
		dialog   []string
		expected string
	}{
		{dialog: []string{">GET mtu\r\n", "<VALUE 1500\r\n"}, expected: "GET mtu -> VALUE 1500\n    read mtu \"1500\""},
		{dialog: []string{">GET mtu\n", "<NONE\n"}, expected: "read mtu absent"},
		{dialog: []string{">GET mtu\n", "<BUSY\n"}, expected: "read mtu\n"},
		{dialog: []string{">PING\nSET a 1\n", "<PONG\nOK\n"}, expected: "acknowledged: SET a 1 -> OK\n    write a \"1\""},
		{dialog: []string{">SET a 1\n", "<ERR full\n"}, expected: "failed: SET a 1 -> ERR full\n    read a\n"},
		{dialog: []string{">SET a 1\n", "<QUEUED\n"}, expected: "unknown: SET a 1 -> QUEUED\n    write a"},
		{dialog: []string{">SET a 1\n"}, expected: "unknown: SET a 1 -> (no reply)\n    write a"},
		{dialog: []string{">DEL a\n", "<NONE\n"}, expected: "failed: DEL a -> NONE\n    read a absent"},
		{dialog: []string{">LOCK a\n", "<ERR held\n"}, expected: "failed: LOCK a -> ERR held\n    read a exists"},
		{dialog: []string{">REBOOT\n", "<OK\n"}, expected: "acknowledged opaque: REBOOT"},
		{dialog: []string{">GET \n", "<VALUE 1\n"}, expected: "acknowledged opaque: GET"},
		{dialog: []string{"<OK hello\n", ">SET a 1\n", "<ERR\n"}, expected: "opaque: SET a 1"},
		{line.Grammar{HasGreeting: true}, []string{">SET a 1\n", "<OK hello\nERR\n"}, "failed: SET a 1 -> ERR"},
		{line.Grammar{Terminator: ";;"}, []string{">SET a 1;2;;", "<OK;;"}, `write a "1;2"`},
		{line.Grammar{LastLine: `^(END|ERR)`}, []string{">GET a\n", "<VALUE 1\nx\nEND\n"}, `read a "1"`},
		{line.Grammar{Prompt: "sw> ", HasGreeting: true}, []string{"<hi\nsw> ", ">GET a\n", "<VALUE 7\nsw> "}, `read a "7"`},
	} {
		input := capture{newLineOptions(t, example.grammar), parseTransfers(example.dialog...)}
		checkInvariants(t, input)
		if decodeWithSnapshots(t, input, true) != decodeWithSnapshots(t, input, false) {
			t.Errorf("%q gave other requests after a snapshot", example.dialog)
		}
		for _, split := range []func(int, []byte) [][]byte{keepWhole, splitIntoBytes} {
			if actual := decodeCapture(input, split); !strings.Contains(actual, example.expected) {
				t.Errorf("%q gave:\n%s\nexpected it to contain:\n%s", example.dialog, actual, example.expected)
			}
		}
	}
}

func FuzzLine(f *testing.F) {
	f.Add("GET a\nSET a 1\n", "hi\n> VALUE 1\n> OK\n> ", "\n", "> ")
	f.Add("LOCK a;DEL a;", "hi;ERR;NONE;", ";", "")
	f.Fuzz(func(t *testing.T, sent, received, terminator, prompt string) {
		options := newLineOptions(t, line.Grammar{Terminator: terminator, Prompt: prompt, HasGreeting: true})
		middle := len(received) / 2
		dialog := parseTransfers(">"+sent, "<"+received[:middle], ">"+sent, "<"+received[middle:])
		checkInvariants(t, capture{options, dialog})
	})
}

func TestLockOfALineProtocolIsApartFromTheValue(t *testing.T) {
	grammar := line.Grammar{Error: "^ERR", Commands: []line.Command{
		{Request: `^LOCK (?P<key>\S+)`, Kind: "lock", Reply: "^OK"},
		{Request: `^UNLOCK (?P<key>\S+)`, Kind: "unlock", Reply: "^OK"},
	}}
	encoded, err := grammar.Encode()
	if err != nil {
		t.Fatal(err)
	}
	transfers := parseTransfers(">LOCK a\n", "<ERR\n", ">LOCK a\n", "<OK\n", ">UNLOCK a\n", "<OK\n")
	requireParts(t, decodeCapture(capture{Options{Protocol: &line.Protocol, Grammar: encoded}, transfers}, keepWhole),
		" read lock:a exists", " lock lock:a", " unlock lock:a")
}

func requireParts(t *testing.T, actual string, parts ...string) {
	t.Helper()
	for _, part := range parts {
		if !strings.Contains(actual, part) {
			t.Errorf("actual:\n%s\nexpected it to contain:\n%s", actual, part)
		}
	}
}
