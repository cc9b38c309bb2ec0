package doctor

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestMaximumErrorDecidesWhetherTheClockIsSynchronized(t *testing.T) {
	if finding := checkClockState(&unix.Timex{Status: unix.STA_UNSYNC, Maxerror: 1500}); finding.Status != StatusOK {
		t.Errorf("the finding for chrony without rtcsync is %+v, expected no warning", finding)
	}
	if finding := checkClockState(&unix.Timex{Status: unix.STA_UNSYNC, Maxerror: 16_000_000}); finding.Status != StatusWarning {
		t.Errorf("the finding for a host without NTP is %+v, expected a warning", finding)
	}
}
