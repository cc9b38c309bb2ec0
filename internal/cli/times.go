package cli

import (
	"fmt"
	"regexp"
	"strings"
	"time"

	"reprise/internal/fleet/config"
)

const timeFormsHelp = `A time is an age ("90m", "1d12h"), a time of day ("02:10", the latest one that has passed), a day
with an optional time ("yesterday", "today 02:10", "2026-01-31 02:10"), or RFC 3339. It is local
unless it ends with a zone ("UTC", "+02:00", "Europe/Berlin"). For --until, a day means its end.`

func parseTimeRange(sinceText, untilText string, now time.Time) (since, until time.Time, err error) {
	if since, _, err = parseTime(sinceText, now); err != nil {
		return since, until, fmt.Errorf("--since: %w", err)
	}
	if _, until, err = parseTime(untilText, now); err != nil {
		return since, until, fmt.Errorf("--until: %w", err)
	}
	if !until.IsZero() && until.Before(since) {
		// At 02:15, "--since 02:00 --until 02:30" means today for both.
		if _, isTimeOfDay := parseClock(strings.Fields(untilText)[0], now); isTimeOfDay {
			_, until, _ = parseTime(untilText, since.AddDate(0, 0, 1))
		}
		if until.Before(since) {
			return since, until, fmt.Errorf("--until %q is before --since %q", untilText, sinceText)
		}
	}
	return since, until, nil
}

// parseTime accepts the forms in timeFormsHelp. first and last differ only for a day without a
// time. The empty string is the zero time.
func parseTime(text string, now time.Time) (first, last time.Time, err error) {
	if text = strings.TrimSpace(text); text == "" {
		return first, last, nil
	}
	var age config.Duration
	if strings.EqualFold(text, "now") || age.UnmarshalText([]byte(strings.TrimSuffix(text, " ago"))) == nil {
		return now.Add(-age.Duration), now.Add(-age.Duration), nil
	}
	parts := regexp.MustCompile(`(?i)^(today|yesterday|\d{4}-\d\d-\d\d)?[T ]? *(\d\d?:\d\d(?::\d\d(?:\.\d+)?)?)? *(\S*)$`).FindStringSubmatch(text)
	invalidTime := fmt.Errorf(`invalid time %q: expected a form such as "2h", "02:10", "yesterday", "2026-01-31 02:10 UTC" or RFC 3339`, text)
	if parts == nil || parts[1]+parts[2] == "" {
		return first, last, invalidTime
	}
	location, err := parseZone(parts[3], now)
	if err != nil {
		return first, last, fmt.Errorf("invalid time %q: %w", text, err)
	}
	now = now.In(location)
	day := time.Date(now.Year(), now.Month(), now.Day(), 0, 0, 0, 0, location)
	switch dayText := strings.ToLower(parts[1]); dayText {
	case "", "today":
	case "yesterday":
		day = day.AddDate(0, 0, -1)
	default:
		if day, err = time.ParseInLocation(time.DateOnly, dayText, location); err != nil {
			return first, last, invalidTime
		}
	}
	if parts[2] == "" {
		return day, day.AddDate(0, 0, 1).Add(-time.Nanosecond), nil
	}
	first, isValid := parseClock(parts[2], day)
	if !isValid {
		return first, last, invalidTime
	}
	if parts[1] == "" && first.After(now) {
		first = first.AddDate(0, 0, -1)
	}
	return first, first, nil
}

// parseClock returns a time of day on the date of day.
func parseClock(text string, day time.Time) (_ time.Time, isValid bool) {
	for _, layout := range []string{time.TimeOnly, "15:04"} {
		if clock, err := time.Parse(layout, text); err == nil {
			return time.Date(day.Year(), day.Month(), day.Day(), clock.Hour(), clock.Minute(), clock.Second(), clock.Nanosecond(), day.Location()), true
		}
	}
	return time.Time{}, false
}

// parseZone accepts no abbreviation of another zone than the local one, since many are ambiguous.
func parseZone(text string, now time.Time) (*time.Location, error) {
	if localName, _ := now.Zone(); text == "" || strings.EqualFold(text, localName) {
		return now.Location(), nil
	}
	if uppercase := strings.ToUpper(text); uppercase == "UTC" || uppercase == "GMT" || uppercase == "Z" {
		return time.UTC, nil
	}
	for _, layout := range []string{"-07:00", "-0700", "-07"} {
		if parsed, err := time.Parse(layout, text); err == nil {
			_, offset := parsed.Zone()
			return time.FixedZone(text, offset), nil
		}
	}
	if location, err := time.LoadLocation(text); err == nil && strings.Contains(text, "/") {
		return location, nil
	}
	return nil, fmt.Errorf(`unknown zone %q: expected "UTC", an offset such as "+02:00", or a name such as "Europe/Berlin"`, text)
}
