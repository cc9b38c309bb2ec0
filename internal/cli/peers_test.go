package cli

import (
	"strings"
	"testing"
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
