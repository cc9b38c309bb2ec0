package cli

import (
	"strings"
	"testing"

	"reprise/internal/debug/explain/graph"
)

func TestSchemaNoticeNamesSharedPeersWithAHiddenSchema(t *testing.T) {
	var output strings.Builder
	rows := []peerRow{{Peer: "store", ConnectionCount: 2}, {Peer: "private", ConnectionCount: 1, HasHiddenSchema: true}}
	if err := writeSchemaNotice(&output, rows); err != nil || output.Len() > 0 {
		t.Errorf("the notice is %q with error %v, expected none", &output, err)
	}
	err := writeSchemaNotice(&output, append(rows, peerRow{Peer: "database", ConnectionCount: 2, HasHiddenSchema: true}))
	if notice := output.String(); err != nil || !strings.Contains(notice, "overlapping requests") || !strings.HasSuffix(notice, ": database.\n") {
		t.Errorf("the notice is %q with error %v, expected one that names only database", notice, err)
	}
}

func TestPeerTableCountsFailedConnects(t *testing.T) {
	var connects []*graph.Operation
	for _, address := range []string{"10.0.0.2:80", "10.0.0.1:80", "10.0.0.2:80"} {
		connects = append(connects, &graph.Operation{Request: &graph.Request{Channel: address}})
	}
	var output strings.Builder
	err := writePeerTable(&output, addFailedConnects([]peerRow{{Peer: "api", Decoder: "http", Addresses: []string{"10.0.0.1:80"}}}, connects))
	const expected = "NOTES api http 0 0 0 0 B 0% at 10.0.0.1:80; 1 failed connect 10.0.0.2:80 - 0 0 0 0 B 0% 2 failed connects"
	if actual := strings.Join(strings.Fields(output.String()), " "); err != nil || !strings.HasSuffix(actual, expected) {
		t.Errorf("the table is %q with error %v, expected the suffix %q", actual, err, expected)
	}
}
