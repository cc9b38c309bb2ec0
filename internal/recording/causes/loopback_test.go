package causes

import (
	"slices"
	"testing"
	"time"

	"reprise/internal/model/event/eventtest"
)

func TestOtherPortsAreSelectedOnlyOnAnotherHost(t *testing.T) {
	for address, expected := range map[string][]string{
		"127.0.0.1": {"same-port"}, "10.1.0.1": {"same-port", "other-port"},
	} {
		f := &fleet{Log: eventtest.NewLog(), now: time.Second}
		startClient := func(name, port string) script {
			started := f.startClient(name, address+port)
			started.Script.HostAddresses = []string{"10.0.0.1"}
			return started
		}
		subject := startClient("subject", ":4000").exchange("\x01\x02", "\x03")
		startClient("same-port", ":4000").exchange("\x01\x02", "\x03").exitWithSuccess()
		startClient("other-port", ":4001").exitWithSuccess()
		subject.exchange("\x01\x02", "\x04").exitWithMessage("unexpected reply")
		if names, _ := f.selectNames(t); !slices.Equal(names, expected) {
			t.Errorf("with peers at %s, the causal set is %q, expected %q", address, names, expected)
		}
	}
}
