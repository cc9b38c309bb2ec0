package cli

import (
	"slices"
	"strings"
	"testing"
	"time"
)

var filterTestTime = time.Date(2026, time.March, 5, 2, 15, 0, 0, time.FixedZone("CET", 3600))

func TestParseTimeRange(t *testing.T) {
	for _, testCase := range []struct{ since, until, expected string }{
		{"2h", "90m ago", "03-05 00:15 03-05 00:45"},
		{"7d", "02:10", "02-26 02:15 03-05 02:10"},
		{"23:50", "00:10", "03-04 23:50 03-05 00:10"},
		{"02:00", "02:30", "03-05 02:00 03-05 02:30"},
		{"2026-01-31", "2026-01-31 02:10", "01-31 00:00 01-31 02:10"},
		{"2026-01-31t02:10:00.5z", "2026-01-31T05:00+02:00", "01-31 03:10 01-31 04:00"},
		{"1d12h", "now", "03-03 14:15 03-05 02:15"},
		{"Yesterday", "yesterday", "03-04 00:00 03-04 23:59"},
		{"2026-01-31", "2026-01-31", "01-31 00:00 01-31 23:59"},
		{"yesterday 23:00 UTC", "today 1:30", "03-05 00:00 03-05 01:30"},
		{"01:00 utc", "01:30 UTC", "03-05 02:00 03-05 02:30"},
		{"2026-01-31 02:10 -0500", "2026-01-31 09:00 CET", "01-31 08:10 01-31 09:00"},
		{"2026-01-31 02:10 IST", "", `unknown zone "IST"`},
		{"2026-02-30", "", "invalid time"},
		{"02:00", "yesterday 03:00", "is before"},
		{"1h", "2h", `--until "2h" is before --since "1h"`},
		{"2026-02-01", "2026-01-31 02:10", "is before"},
		{"noon", "", `--since: invalid time "noon"`},
	} {
		since, until, err := parseTimeRange(testCase.since, testCase.until, filterTestTime)
		actual := since.In(filterTestTime.Location()).Format("01-02 15:04 ") + until.In(filterTestTime.Location()).Format("01-02 15:04")
		if err != nil {
			actual = err.Error()
		}
		if !strings.Contains(actual, testCase.expected) {
			t.Errorf("--since %q --until %q gave %q, expected %q", testCase.since, testCase.until, actual, testCase.expected)
		}
	}
}

func FuzzParseTimeRange(f *testing.F) {
	f.Add("02:00", "2026-03-05 02:30")
	f.Add("3d", "1h ago")
	f.Fuzz(func(t *testing.T, sinceText, untilText string) {
		if since, until, err := parseTimeRange(sinceText, untilText, filterTestTime); err == nil && !until.IsZero() && until.Before(since) {
			t.Fatalf("the range from %v to %v was accepted", since, until)
		}
	})
}

func TestResolvePeerNormalizesLiterals(t *testing.T) {
	for peer, expected := range map[string]string{
		"10.0.0.9": "10.0.0.9", "::ffff:10.0.0.9": "10.0.0.9", "[2001:DB8::1]:22": "[2001:db8::1]:22", "[2001:db8::1]": "2001:db8::1",
		":6379": ":6379", "10.0.0.0/24": "10.0.0.0/24", "/run/a.sock": "/run/a.sock", "@agent": "@agent",
	} {
		if actual, err := resolvePeer(t.Context(), peer); err != nil || !slices.Equal(actual, []string{expected}) {
			t.Errorf("resolvePeer(%q) = %q, %v; expected %q", peer, actual, err, expected)
		}
	}
}

func TestRepeatedRunFilterIsAnError(t *testing.T) {
	for _, flag := range []string{"--runs", "--host", "--peer"} {
		if err := newSealCommand().ParseFlags([]string{flag, "a", flag, "b"}); err == nil || !strings.Contains(err.Error(), "takes one value") {
			t.Errorf("the error for a repeated %s is %v", flag, err)
		}
	}
}
