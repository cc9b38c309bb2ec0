package decode

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/opaque"
	"reprise/internal/analysis/protocol/redis"
)

// visitRequests passes each request of input to handler, and returns the name of the protocol.
func visitRequests(input capture, handler protocol.Handler) string {
	connection := NewConnection(input.options, handler)
	for index, next := range input.transfers {
		addTransfer(connection, next, index+1)
	}
	connection.MarkEndOfStream()
	return connection.Close().Protocol
}

// The golden file has one request of the captures and transcripts for each protocol, first word, Action and ErrorClass.
func TestActionsAndErrorClassesMatchGoldenFile(t *testing.T) {
	files, examples := readCaptures(t, "*"), map[string]string{}
	maps.Copy(files, readTranscripts(t, "*"))
	for _, path := range slices.Sorted(maps.Keys(files)) {
		for _, input := range files[path] {
			name := visitRequests(input, func(*protocol.Request) {})
			visitRequests(input, func(request *protocol.Request) {
				summary := request.GetRawSummary().EscapeParts()
				verb, _, _ := strings.Cut(summary.Sent, " ")
				facts := fmt.Sprintf("%s [%s] [%s]", name, request.Action, request.ErrorClass)
				if key := facts + strings.ToLower(verb); examples[key] == "" {
					examples[key] = fmt.Sprintf("%s %.50q %.40q\n", facts, summary.Sent, summary.Received)
				}
			})
		}
	}
	const goldenPath = "testdata/facts.golden"
	actual := strings.Join(slices.Sorted(maps.Values(examples)), "")
	if *shouldUpdate {
		if err := os.WriteFile(goldenPath, []byte(actual), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if expected, err := os.ReadFile(goldenPath); err != nil || string(expected) != actual {
		t.Errorf("%s differs (%v); actual:\n%s", goldenPath, err, actual)
	}
}

func TestSummaryKeepsArrowsInsideItsParts(t *testing.T) {
	for expected, input := range map[protocol.Summary]capture{
		{Sent: `ECHO "a -> b"`, Received: `"a -> b"`, Form: protocol.FormAnswered}: newDialog(&redis.Protocol,
			"*2\r\n$4\r\nECHO\r\n$6\r\na -> b\r\n", "$6\r\na -> b\r\n"),
		{Sent: "route a -> b", Form: protocol.FormUnanswered}: newDialog(&opaque.Protocol, "route a -> b"),
	} {
		var actual protocol.Summary
		visitRequests(input, func(request *protocol.Request) { actual = request.GetRawSummary() })
		if actual != expected {
			t.Errorf("the summary is %#v, expected %#v", actual, expected)
		}
	}
}

func TestTraitsAreFoundByProtocolName(t *testing.T) {
	for name, expected := range map[string]protocol.Traits{
		"postgres": protocol.TraitSQL, "mysql": protocol.TraitSQL, "http": protocol.TraitResourcePaths, "ssh": protocol.TraitDevice,
		"netconf": protocol.TraitConfiguration, "etcd": protocol.TraitTimeToLive, "opaque": protocol.TraitUndecoded,
	} {
		if !GetTraits(name).HasAny(expected) {
			t.Errorf("the traits of %q are %b, expected to include %b", name, GetTraits(name), expected)
		}
	}
}
