package inspect_test

import (
	"testing"

	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/inspect"
)

func TestRangeDeleteChangesEveryKeyOfItsRange(t *testing.T) {
	request := inspect.DecodedRequest{Operations: []protocol.Operation{
		{Kind: protocol.KindDelete, Extent: protocol.ExtentRange, Key: []byte("/ports/"), KeyEnd: []byte("/ports0")},
		{Kind: protocol.KindRead, Extent: protocol.ExtentPrefix, Key: []byte("/vlans/")},
		{Kind: protocol.KindDelete, Namespace: []byte("db2")},
	}}
	for pattern, expected := range map[string]bool{"/ports/7": true, "/ports/1*": true, "/p*": true, "/ports0": false, "/vlans/1": false, "*mtu": false, "db2:mtu": true, "mtu": false} {
		if actual := request.ChangesRangeOf(pattern); actual != expected {
			t.Errorf("ChangesRangeOf(%q) is %t, expected %t", pattern, actual, expected)
		}
	}
}
