package main

import (
	"encoding/json"
	"errors"
	"io"
	"maps"
	"slices"

	"reprise/testbed/driver"
)

// mergedReport has the sums of the hosts' counts and rates, the greatest of their peaks and the median of their cores.
type mergedReport struct {
	HostCount       int     `json:"host_count"`
	DurationSeconds float64 `json:"duration_seconds"`
	agentReport
	CheckedHostCount int      `json:"checked_host_count"`
	ReplayedCount    int      `json:"replayed_count"`
	Errors           []string `json:"errors,omitempty"`
	// SavedCounts and P99DelaysMS have an element for each second from StartTime on.
	StartTime   int64     `json:"start_time"`
	SavedCounts []int     `json:"saved_counts"`
	P99DelaysMS []float64 `json:"p99_delays_ms"`
}

func mergeReports(input io.Reader, output io.Writer) error {
	text, err := io.ReadAll(input)
	if err != nil {
		return err
	}
	reports, err := driver.DecodeLines[report](string(text))
	if err != nil || len(reports) == 0 {
		return errors.Join(errors.New("standard input has no valid reports"), err)
	}
	merged := mergedReport{HostCount: len(reports), agentReport: agentReport{Seconds: map[int64]delayCounts{}}}
	var cores []float64
	for index := range reports {
		merged.addReport(&reports[index])
		cores = append(cores, reports[index].Cores)
	}
	merged.Cores = findMedian(cores)
	merged.computeDelays()
	if endTimes := slices.Sorted(maps.Keys(merged.Seconds)); len(endTimes) != 0 {
		merged.StartTime = endTimes[0] - 1
		for endTime := endTimes[0]; endTime <= endTimes[len(endTimes)-1]; endTime++ {
			counts := merged.Seconds[endTime]
			merged.SavedCounts, merged.P99DelaysMS = append(merged.SavedCounts, counts[infiniteDelay]), append(merged.P99DelaysMS, counts.findQuantile(0.99))
		}
	}
	merged.Seconds = nil
	return json.NewEncoder(output).Encode(merged)
}

func (m *mergedReport) addReport(host *report) {
	m.DurationSeconds = max(m.DurationSeconds, host.DurationSeconds)
	m.AccessCount += host.AccessCount
	m.AccessRate += host.AccessRate
	m.EventBytes += host.EventBytes
	m.SegmentBytes += host.SegmentBytes
	m.DroppedAccessCount += host.DroppedAccessCount
	m.RefusalCount += host.RefusalCount
	m.CPUSeconds, m.StallSeconds = roundFigure(m.CPUSeconds+host.CPUSeconds), roundFigure(m.StallSeconds+host.StallSeconds)
	m.PeakCores, m.PeakMemoryMB = max(m.PeakCores, host.PeakCores), max(m.PeakMemoryMB, host.PeakMemoryMB)
	m.PeakRingMB, m.PeakSpoolMB = max(m.PeakRingMB, host.PeakRingMB), max(m.PeakSpoolMB, host.PeakSpoolMB)
	for endTime, counts := range host.Seconds {
		m.addSecond(endTime, counts)
	}
	if host.Error != "" {
		m.Errors = append(m.Errors, host.Error)
	} else if host.Check != nil {
		m.CheckedHostCount++
		m.ReplayedCount += host.Check.ReplayedCount
	}
}
