package agent

import (
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// accessTimeShift rounds the times of accesses down to about a millisecond.
const accessTimeShift = 20

// accessTimes counts accesses by the time of their entry.
type accessTimes []accessGroup

type accessGroup struct {
	time  int64 // rounded down
	count uint64
}

func (t *accessTimes) addAccess(entryTime int64) {
	rounded := entryTime >> accessTimeShift << accessTimeShift
	if last := len(*t) - 1; last >= 0 && (*t)[last].time == rounded {
		(*t)[last].count++
	} else {
		*t = append(*t, accessGroup{rounded, 1})
	}
}

// mergeIntoOldest returns one group that counts all accesses of t at the time of the oldest.
func (t accessTimes) mergeIntoOldest() accessTimes {
	if len(t) == 0 {
		return nil
	}
	merged := accessGroup{time: t[0].time}
	for _, group := range t {
		merged = accessGroup{min(merged.time, group.time), merged.count + group.count}
	}
	return accessTimes{merged}
}

// delayBounds are the upper bounds of the buckets of delayHistogram, in milliseconds.
var delayBounds = [...]int64{10, 20, 30, 35, 40, 45, 50, 55, 60, 65, 70, 75, 80, 90, 100, 110, 125, 150, 175, 200, 225, 250,
	300, 400, 500, 750, 1000, 1500, 2500, 5000, 10_000, 30_000, 60_000}

// delayHistogram is a histogram with one observation per access. prometheus.Histogram has no weighted observations.
type delayHistogram struct {
	description *prometheus.Desc
	mutex       sync.Mutex
	counts      [len(delayBounds) + 1]uint64
	sumSeconds  float64
}

// observeAccesses counts the accesses that were saved at savedTime, on CLOCK_MONOTONIC.
func (h *delayHistogram) observeAccesses(saved accessTimes, savedTime int64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, group := range saved {
		delay := time.Duration(max(savedTime-group.time, 0))
		index, _ := slices.BinarySearch(delayBounds[:], delay.Milliseconds()+1)
		h.counts[index] += group.count
		h.sumSeconds += delay.Seconds() * float64(group.count)
	}
}

// Describe implements prometheus.Collector.
func (h *delayHistogram) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- h.description
}

// Collect implements prometheus.Collector.
func (h *delayHistogram) Collect(metrics chan<- prometheus.Metric) {
	h.mutex.Lock()
	counts, sumSeconds := h.counts, h.sumSeconds
	h.mutex.Unlock()
	buckets, total := make(map[float64]uint64, len(delayBounds)), uint64(0)
	for index, bound := range delayBounds {
		total += counts[index]
		buckets[float64(bound)/1000] = total
	}
	metrics <- prometheus.MustNewConstHistogram(h.description, total+counts[len(delayBounds)], sumSeconds, buckets)
}
