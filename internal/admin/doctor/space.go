package doctor

import (
	"fmt"
	"time"

	"reprise/internal/model/display"
)

const (
	// minGrowthPeriod keeps one burst of saves from counting as a trend.
	minGrowthPeriod = time.Hour
	// maxForecastDays is the time beyond which a forecast says nothing.
	maxForecastDays = 365
)

// checkSpace forecasts when each store that has grown is full. It warns if that is sooner than expiry could end the
// growth.
func checkSpace(answers []storeProbe) (findings []Finding) {
	for _, answer := range answers {
		growth := answer.status.Growth
		if growth.Period < minGrowthPeriod || growth.AddedBytes == 0 || answer.status.DerivedSpace.NeedsExpiry {
			continue
		}
		hours := growth.Period.Hours() * float64(growth.AvailableBytes) / float64(growth.AddedBytes)
		if hours > 24*maxForecastDays {
			continue
		}
		status, remaining, advice := StatusOK, fmt.Sprintf("%.0f days", hours/24), ""
		if hours < 48 {
			remaining = fmt.Sprintf("%.1f hours", hours)
		}
		if hours < answer.status.Retention.Hours() {
			status, advice = StatusWarning, ": add a group or disk space, or runs that succeeded will expire early"
		}
		findings = append(findings, NewFinding("space", status,
			"%s has grown by %s in %.0f hours, and at that rate is full in %s%s",
			answer.Name, display.FormatByteCount(int64(growth.AddedBytes)), growth.Period.Hours(), remaining, advice))
	}
	return findings
}
