package main

import (
	"maps"
	"math"
	"slices"
)

// agentReport is what the agent's metrics say about a load.
type agentReport struct {
	AccessCount int `json:"access_count"`
	// AccessRate and Cores are medians over one-second intervals.
	AccessRate         int     `json:"access_rate"`
	Cores              float64 `json:"cores"`
	PeakCores          float64 `json:"peak_cores"`
	CPUSeconds         float64 `json:"cpu_seconds"`
	PeakMemoryMB       int     `json:"peak_memory_mb"` // besides the rings
	PeakRingMB         int     `json:"peak_ring_mb"`
	PeakSpoolMB        int     `json:"peak_spool_mb"`
	EventBytes         int     `json:"event_bytes"`
	SegmentBytes       int     `json:"segment_bytes"`
	DroppedAccessCount int     `json:"dropped_access_count"`
	RefusalCount       int     `json:"refusal_count"`
	StallSeconds       float64 `json:"stall_seconds"`
	// The delays are over all accesses of the load.
	MedianDelayMS float64 `json:"delay_p50_ms"`
	P99DelayMS    float64 `json:"delay_p99_ms"`
	P999DelayMS   float64 `json:"delay_p999_ms"`
	MaxDelayMS    float64 `json:"delay_max_ms"` // the upper bound of a bucket
	// Seconds has the delays of the accesses that were saved in each second, by the Unix time of its end.
	Seconds map[int64]delayCounts `json:"seconds,omitempty"`
}

// infiniteDelay is the bound of the last bucket of delayCounts.
const infiniteDelay = math.MaxInt32

// delayCounts is a cumulative histogram of accesses, by the upper bound of their delay in milliseconds.
type delayCounts map[int]int

func (c delayCounts) addCounts(added delayCounts) {
	for bound, count := range added {
		c[bound] += count
	}
}

// findQuantile interpolates linearly within a bucket.
func (c delayCounts) findQuantile(quantile float64) float64 {
	rank, lowerBound := quantile*float64(c[infiniteDelay]), 0
	for _, bound := range slices.Sorted(maps.Keys(c)) {
		if count, lowerCount := float64(c[bound]), float64(c[lowerBound]); count >= rank && count > lowerCount {
			return math.Round(float64(lowerBound) + float64(bound-lowerBound)*(rank-lowerCount)/(count-lowerCount))
		}
		lowerBound = bound
	}
	return 0
}

func newAgentReport(samples []sample) agentReport {
	first, last := samples[0], samples[len(samples)-1]
	getCount := func(name string) int { return int(last.getIncrease(first, name)) }
	result := agentReport{
		AccessCount: getCount("accesses_total"), EventBytes: getCount("event_bytes_total"), SegmentBytes: getCount("segment_bytes_total"),
		DroppedAccessCount: getCount("dropped_accesses_total"), RefusalCount: getCount("refusals_total"),
		CPUSeconds:   roundFigure(last.getIncrease(first, "process_cpu_seconds_total")),
		StallSeconds: roundFigure(last.getIncrease(first, "stall_seconds_total")), Seconds: map[int64]delayCounts{},
	}
	var rates, cores []float64
	for index, next := range samples[1:] {
		previous := samples[index]
		if next.time.Sub(previous.time) > sampleInterval/2 || len(samples) <= 3 {
			rates, cores = append(rates, next.getRate(previous, "accesses_total")), append(cores, next.getRate(previous, "process_cpu_seconds_total"))
		}
		result.PeakMemoryMB, result.PeakRingMB = max(result.PeakMemoryMB, next.getMemoryMB()), max(result.PeakRingMB, int(next.values["ring_bytes"]/1e6))
		result.PeakSpoolMB = max(result.PeakSpoolMB, int(next.values["spool_bytes"]/1e6))
		endTime := next.time.Unix()
		if index == len(samples)-2 { // the last sample is taken within a second
			endTime++
		}
		result.addSecond(endTime, next.getDelayCounts(previous))
	}
	result.AccessRate, result.Cores, result.PeakCores = int(findMedian(rates)), roundFigure(findMedian(cores)), roundFigure(slices.Max(cores))
	result.computeDelays()
	return result
}

func (r *agentReport) addSecond(endTime int64, counts delayCounts) {
	if r.Seconds[endTime] == nil {
		r.Seconds[endTime] = delayCounts{}
	}
	r.Seconds[endTime].addCounts(counts)
}

func (r *agentReport) computeDelays() {
	total := delayCounts{}
	for _, counts := range r.Seconds {
		total.addCounts(counts)
	}
	r.MedianDelayMS, r.P99DelayMS = total.findQuantile(0.5), total.findQuantile(0.99)
	r.P999DelayMS, r.MaxDelayMS = total.findQuantile(0.999), total.findQuantile(1)
}

func findMedian(values []float64) float64 { return slices.Sorted(slices.Values(values))[len(values)/2] }

func roundFigure(value float64) float64 { return math.Round(value*1000) / 1000 }
