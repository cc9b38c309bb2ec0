package doctor

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"reprise/internal/fleet/config"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/storerpc"
)

func TestSiteThatHoldsAQuorumIsReported(t *testing.T) {
	for sites, expected := range map[string]string{
		",,": "[]", "a,b,c": "survives the loss", "a,b,a": "site a holds a quorum of group g (s0, s2)", "a,b,": "no site is set for s2",
	} {
		configuration := &config.Config{Groups: []config.Group{{Name: "g"}}}
		for index, site := range strings.Split(sites, ",") {
			configuration.Groups[0].Stores = append(configuration.Groups[0].Stores, config.Member{Name: fmt.Sprint("s", index), Site: site})
		}
		actual := fmt.Sprint(checkSites(configuration, quorum.ConvertGroups(configuration.Groups), nil))
		if !strings.Contains(actual, expected) {
			t.Errorf("the findings for the sites %q are %s, expected %q", sites, actual, expected)
		}
	}
}

func TestForecastNamesTheStoreThatFillsFirst(t *testing.T) {
	newProbe := func(name string, remainingGB uint64, growthGB int64) storeProbe {
		space := &storerpc.Space{RemainingBytes: remainingGB * 1e9, Growth: growthGB * 1e9, Period: 24 * time.Hour}
		return storeProbe{Endpoint: quorum.Endpoint{Name: name}, status: quorum.Status{Space: space}}
	}
	probes := []storeProbe{{}, newProbe("shrinking", 1, -1), newProbe("slow", 100, 1), newProbe("fast", 30, 10)}
	if findings := checkSpace(probes[:2]); len(findings) > 0 {
		t.Errorf("stores that do not grow have the forecast %v", findings)
	}
	if finding := checkSpace(probes[:3])[0]; finding.Status != StatusOK || !strings.Contains(fmt.Sprint(finding), "about 100 days") {
		t.Errorf("the forecast is %v, expected 100 days without a warning", finding)
	}
	if finding := checkSpace(probes)[0]; finding.Status != StatusWarning ||
		!strings.Contains(fmt.Sprint(finding), "fast is the first to be full, in about 3 days") {
		t.Errorf("the forecast is %v, expected a warning of 3 days", finding)
	}
}
