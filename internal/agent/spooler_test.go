package agent

import "testing"

func TestRefusalIsSpooledWithoutDelay(t *testing.T) {
	if delay := (&stream{name: refusalStreamPrefix + "0123"}).getSpoolDelay(); delay != 0 {
		t.Errorf("the spool delay of a refusal is %v, expected 0", delay)
	}
	if delay := (&stream{name: "0123"}).getSpoolDelay(); delay != spoolDelay {
		t.Errorf("the spool delay of events is %v, expected %v", delay, spoolDelay)
	}
}
