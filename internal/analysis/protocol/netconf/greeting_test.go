package netconf_test

import (
	"testing"

	"reprise/internal/analysis/protocol/netconf"
)

func TestOnlyAHelloAfterACompleteHelloGetsNoReply(t *testing.T) {
	t.Parallel()
	const hello, call = "<hello><capabilities/></hello>]]>]]>", `<rpc message-id="1"><commit/></rpc>]]>]]>`
	for _, tested := range []struct {
		greeting, sent string
		expected       bool
	}{
		{hello + "\n", `<?xml version="1.0"?>` + hello, true},
		{hello, hello + call, false},
		{hello, call, false},
		{hello, "<hello>", false},
		{"<hello>", hello, false},
		{"", hello, false},
	} {
		if actual := netconf.Protocol.IsGreetingAnswer([]byte(tested.greeting), []byte(tested.sent)); actual != tested.expected {
			t.Errorf("IsGreetingAnswer(%q, %q) = %t, expected %t", tested.greeting, tested.sent, actual, tested.expected)
		}
	}
}
