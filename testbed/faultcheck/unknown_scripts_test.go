package faultcheck

import (
	"maps"
	"slices"
	"testing"
	"time"
)

func TestLostHostStandsOnlyForItsLastScripts(t *testing.T) {
	const startTime, millisecond = int64(time.Hour), int64(time.Millisecond)
	for name, test := range map[string]struct {
		change   func(*AccessLog, *hostLoss)
		expected []Promise
	}{
		"in the tail":          {func(*AccessLog, *hostLoss) {}, nil},
		"of another host":      {func(log *AccessLog, _ *hostLoss) { log.Name = "other.script" }, []Promise{Accounting}},
		"gap of another host":  {func(_ *AccessLog, loss *hostLoss) { loss.isNamed = false }, []Promise{Accounting}},
		"confirmed":            {func(a *AccessLog, l *hostLoss) { l.isConfirmed[a.Name] = true }, []Promise{Accounting}},
		"before a saved one":   {func(_ *AccessLog, l *hostLoss) { l.lastSavedLaunchTime++ }, []Promise{Accounting}},
		"short and long ended": {func(_ *AccessLog, l *hostLoss) { l.lossTime += 200 * millisecond }, []Promise{Tail}},
	} {
		expectation := lostTail
		expectation.AdmissionTimeout = time.Second
		accessLog, verdict := &AccessLog{Name: "host.script", greeting: greeting{StartTime: startTime}}, newVerdict()
		loss := &hostLoss{true, startTime + 100*millisecond, startTime, map[string]bool{}}
		test.change(accessLog, loss)
		expectation.checkUnknownScript(verdict, accessLog, loss)
		if actual := slices.Sorted(maps.Keys(verdict.Violations)); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: violations are %v, expected those of %v", name, verdict.Violations, test.expected)
		}
	}
}
