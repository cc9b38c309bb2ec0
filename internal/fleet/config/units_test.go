package config

import (
	"testing"
	"time"
)

func TestDurationThatMayMeanMonthsIsRejected(t *testing.T) {
	for text, expected := range map[string]time.Duration{"3M": 0, " 1.5 M ": 0, "3m": 3 * time.Minute, "1H30M": 90 * time.Minute, "200MS": 200 * time.Millisecond} {
		var duration Duration
		if err := duration.UnmarshalText([]byte(text)); duration.Duration != expected || (err == nil) != (expected != 0) {
			t.Errorf("%q gives %v and the error %v, expected %v", text, duration, err, expected)
		}
	}
}
