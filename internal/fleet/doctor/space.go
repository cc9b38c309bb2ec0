package doctor

import (
	"fmt"
	"time"

	"reprise/internal/model/display"
)

const (
	// minGrowthPeriod is the time for which a store must have measured its growth.
	minGrowthPeriod = 10 * time.Second
	// A warning comes fillWarningTime ahead, but at most maxExtrapolation times as far as the store has measured.
	fillWarningTime  = 7 * 24 * time.Hour
	maxExtrapolation = 100
)

// checkSpace forecasts when the first store will refuse new data, at its recent net growth.
func checkSpace(answers []storeProbe) []Finding {
	const check = "disk space"
	var first storeProbe
	var hours float64
	for _, answer := range answers {
		space := answer.status.Space
		if space == nil || space.Period < minGrowthPeriod || space.Growth <= 0 {
			continue
		}
		if own := space.Period.Hours() * float64(space.RemainingBytes) / float64(space.Growth); first.Name == "" || own < hours {
			first, hours = answer, own
		}
	}
	if first.Name == "" {
		return nil
	}
	space, status, advice := first.status.Space, StatusOK, ""
	if hours < min(fillWarningTime, maxExtrapolation*space.Period).Hours() {
		status, advice = StatusWarning, ": add a group, shorten store.retention, or set store.minimum_retention"
		if minimum := first.status.MinimumRetention; minimum > 0 {
			advice = ": before that, passing runs give way once they are " + minimum.String() + " old"
		}
	}
	return []Finding{NewFinding(check, status,
		"%s is the first to be full, in about %s: it has %s left, and has grown by %s in the last %v%s",
		first.Name, formatHours(hours), display.FormatByteCount(int64(space.RemainingBytes)), display.FormatByteCount(space.Growth),
		space.Period.Round(time.Second), advice)}
}

func formatHours(hours float64) string {
	switch {
	case hours >= 48:
		return fmt.Sprintf("%.0f days", hours/24)
	case hours >= 2:
		return fmt.Sprintf("%.0f hours", hours)
	default:
		return fmt.Sprintf("%.0f minutes", 60*hours)
	}
}
