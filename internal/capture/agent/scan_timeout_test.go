package agent_test

import (
	"testing"
	"time"
)

func TestRingHasConfiguredScanTimeout(t *testing.T) {
	for setting, expected := range map[string]time.Duration{"0s": 2 * time.Second, "45s": 45 * time.Second} {
		t.Run(setting, func(t *testing.T) {
			s := startHarness(t, "scan_timeout = '"+setting+"'").admitScript("run")
			if actual := time.Duration(s.mapping.GetHeader().ScanTimeout); actual != expected {
				t.Errorf("the ring's ScanTimeout is %v, expected %v", actual, expected)
			}
		})
	}
}
