package doctor

import (
	"strings"
	"testing"
	"time"

	"reprise/internal/storage/quorum"
	"reprise/internal/storage/storerpc"
)

func TestForecastOfAFullDisk(t *testing.T) {
	for _, test := range []struct {
		growth   storerpc.Growth
		expected string
		status   string
	}{
		{storerpc.Growth{AvailableBytes: 30e9, AddedBytes: 10e9, Period: 2 * time.Hour}, "full in 6.0 hours", StatusWarning},
		{storerpc.Growth{AvailableBytes: 100e9, AddedBytes: 10e9, Period: 24 * time.Hour}, "full in 10 days", StatusOK},
		{growth: storerpc.Growth{AvailableBytes: 1e9, AddedBytes: 10e9, Period: time.Minute}},
		{growth: storerpc.Growth{AvailableBytes: 1e9, Period: 24 * time.Hour}},
		{growth: storerpc.Growth{AvailableBytes: 1 << 63, AddedBytes: 1, Period: 24 * time.Hour}},
	} {
		findings := checkSpace([]storeProbe{{status: quorum.Status{Growth: test.growth, Retention: 72 * time.Hour}}})
		if len(findings) != min(len(test.expected), 1) ||
			len(findings) > 0 && (findings[0].Status != test.status || !strings.Contains(findings[0].Detail, test.expected)) {
			t.Errorf("%+v gives %+v, expected %q", test.growth, findings, test.expected)
		}
	}
}
