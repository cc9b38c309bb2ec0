package live

import (
	"testing"

	"reprise/testbed/router"
	"reprise/testbed/stub"
)

func TestTelnetSessionIsForwardedWithItsLogin(t *testing.T) {
	scratch, err := router.StartTelnet(stub.Config{})
	if err != nil {
		t.Fatal(err)
	}
	defer scratch.Close()
	log := newExchangeLog("\xff\xfb\x01\r\nUser Access Verification\r\n\r\nUsername: ", "operator\r\n", "\r\nPassword: ", "secret\r\n", "\r\nswitch1#",
		"terminal length 0\r\n", "terminal length 0\r\nswitch1#", "show privilege\r\n", "show privilege\r\nCurrent privilege level is 15\r\nswitch1#")
	requireReproduced(t, newOptions(t, log, scratch.GetAddress(), 0), 4)
}
