package report

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"time"
	"unicode"
)

const (
	// A command starts to log its phases after defaultLogDelay, or after largeLogDelay if its recording is large.
	defaultLogDelay, largeLogDelay = time.Minute, 5 * time.Second
	// logInterval is the time between the lines of a phase that goes on.
	logInterval = 10 * time.Second
)

// phaseLog replaces the status line in a file or a pipe. It holds its lines back until the command has proved slow.
type phaseLog struct {
	isLarge, isMuted bool
	heldLines        []string
	// description is the latest of the current phase, or "" before the first update after Clear.
	description string
	// showTime is that of the last Show, unless an update has followed it.
	phaseTime, showTime, lineTime time.Time
}

// getPhaseName omits the parts of a description that change within a phase: numbers, and all from a parenthesis on.
func getPhaseName(description string) string {
	name, _, _ := strings.Cut(description, "(")
	return strings.TrimSpace(strings.Join(strings.FieldsFunc(name, unicode.IsDigit), ""))
}

func (l *phaseLog) getDelay() time.Duration {
	if l.isLarge {
		return largeLogDelay
	}
	return defaultLogDelay
}

func (l *phaseLog) endPhase(output io.Writer, startTime, endTime time.Time) {
	if l.description != "" {
		l.heldLines = append(l.heldLines, fmt.Sprintf("%s: %.1f s", l.description, endTime.Sub(l.phaseTime).Seconds()))
		l.writeLines(output, startTime)
	}
	l.description, l.phaseTime = "", endTime
}

func (l *phaseLog) updatePhase(output io.Writer, startTime time.Time, description string) {
	if getPhaseName(description) != getPhaseName(l.description) {
		l.endPhase(output, startTime, cmp.Or(l.showTime, time.Now()))
	}
	l.showTime = time.Time{}
	if l.description = description; time.Since(startTime) >= l.getDelay() && time.Since(l.lineTime) >= logInterval {
		l.heldLines = append(l.heldLines, fmt.Sprintf("%s: %.1f s so far", description, time.Since(l.phaseTime).Seconds()))
		l.writeLines(output, startTime)
	}
}

func (l *phaseLog) writeLines(output io.Writer, startTime time.Time) {
	if time.Since(startTime) < l.getDelay() {
		return
	}
	for index := 0; index < len(l.heldLines) && !l.isMuted; index++ {
		fmt.Fprintln(output, "reprise: progress:", l.heldLines[index])
	}
	l.heldLines, l.lineTime = nil, time.Now()
}
