package inspect_test

import (
	"testing"

	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/inspect"
	"reprise/internal/debug/inspecttest"
	"reprise/internal/model/event/eventtest"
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

func TestRedisCommandOfUnknownEffectIsShownAsWords(t *testing.T) {
	log := eventtest.NewLog()
	client := inspecttest.AddClient(log, "client")
	client.SendCommand(":1\r\n", "EVAL", "return(function()end)()", "0")
	client.SendCommand("+OK\r\n", "MIGRATE", "a", "1", "k", "0", "9", "AUTH", "hunter22")
	analyzer := inspecttest.NewAnalyzer(t, log)
	var summaries []string
	if err := analyzer.VisitRequests(t.Context(), 0, func(request *inspect.DecodedRequest) {
		summaries = append(summaries, analyzer.SummarizeRequest(request))
	}); err != nil {
		t.Fatal(err)
	}
	inspecttest.RequireLines(t, summaries, "EVAL return(function()end)() 0 -> 1", "MIGRATE a 1 k 0 9 AUTH *** -> OK")
}
