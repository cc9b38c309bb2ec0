package attempt

import (
	"cmp"
	"encoding/binary"
	"math"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"
)

var getTimePattern = sync.OnceValue(func() *regexp.Regexp {
	const offset = `(?:\.\d+)? ?(Z|[-+]\d\d(?::?\d\d)?\b)?`
	return regexp.MustCompile(`\b(\d{10})(?:\d{3}|\d{6}|\d{9})?\b|(\d{4}-\d\d-\d\d)[T ](\d\d:\d\d:\d\d)` + offset)
})

// listTimes returns the times that content may have. Those without an offset are in each of zones.
func listTimes(content []byte, zones []*time.Location) (times []time.Time) {
	for _, match := range getTimePattern().FindAllSubmatch(content, -1) {
		seconds, _ := strconv.ParseInt(string(match[1]), 10, 64) // the other form yields a time long ago
		text := string(match[2]) + " " + string(match[3])
		offset := strings.NewReplacer(":", "", "Z", "+00").Replace(string(match[4]))
		if len(offset) == len("+00") {
			offset += "00"
		}
		if stated, err := time.Parse(time.DateTime+"-0700", text+offset); err == nil {
			times = append(times, stated)
			continue
		}
		times = append(times, time.Unix(seconds, 0))
		for _, zone := range zones {
			local, _ := time.ParseInLocation(time.DateTime, text, zone)
			times = append(times, local)
		}
	}
	return times
}

// listBinaryTimes returns the times that the eight-byte parameters of a PostgreSQL request may have.
func listBinaryTimes(content []byte, zones []*time.Location) (times []time.Time) {
	const header, valueSize, epoch = "\x00\x00\x00\x08", 8, 946_684_800 // the start of the year 2000
	for text := string(content); ; {
		_, rest, _ := strings.Cut(text, header)
		if len(rest) < valueSize {
			return times
		}
		bits := binary.BigEndian.Uint64([]byte(rest[:valueSize]))
		stamp := time.UnixMicro(int64(bits)).Add(epoch * time.Second)
		times = append(times, time.UnixMilli(int64(bits)), time.Unix(int64(math.Float64frombits(bits)), 0))
		for _, zone := range zones {
			_, offset := stamp.In(zone).Zone()
			times = append(times, stamp.Add(-time.Duration(offset)*time.Second))
		}
		text = rest
	}
}

// listZones returns those in which script may format a time.
func (e *execution) listZones(script int) []*time.Location {
	zones := []*time.Location{time.UTC, time.Local}
	for _, variable := range e.Scripts[script].Environment {
		if name, isZone := strings.CutPrefix(variable, "TZ="); isZone {
			zone, _ := time.LoadLocation(strings.TrimPrefix(name, ":"))
			zones = append(zones, cmp.Or(zone, time.UTC))
		}
	}
	return zones
}

// findStoredTimes reports whether what script has sent has the current time, and whether it has a deadline.
func (e *execution) findStoredTimes(script int, content []byte) (hasCurrent, hasFuture bool) {
	now, zones := e.tracer.Clock.GetWallTime(), e.listZones(script)
	for _, stored := range append(listTimes(content, zones), listBinaryTimes(content, zones)...) {
		lead := stored.Sub(now)
		hasCurrent, hasFuture = hasCurrent || lead > -2*time.Second && lead <= 0, hasFuture || lead > 0 && lead < pauseTime
	}
	return hasCurrent, hasFuture
}
