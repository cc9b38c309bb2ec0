package agent

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"reprise/internal/capture/segment"
	"reprise/internal/model/event"
)

type metrics struct {
	events, accesses, droppedAccesses, stallSeconds prometheus.Counter
	admissions, refusals, segmentBytes              prometheus.Counter
	eventBytes, spoolErrors, lostBlobs, checkpoints prometheus.Counter
	chainedSegments                                 prometheus.Counter
	gaps                                            *prometheus.CounterVec
	scripts, ringBytes, spoolBytes, heldFiles       prometheus.Gauge
	saveDelay                                       *delayHistogram
}

func newMetrics(registerer prometheus.Registerer, spoolQuota int64) *metrics {
	const prefix = "reprise_agent_"
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	newGauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: prefix + name, Help: help})
	}
	newGauge("spool_quota_bytes", "The configured bound on the spool.").Set(float64(spoolQuota))
	m := &metrics{
		events:          newCounter("events_total", "Events read from rings."),
		eventBytes:      newCounter("event_bytes_total", "Bytes of records read from rings."),
		accesses:        newCounter("accesses_total", "Accesses read from rings."),
		droppedAccesses: newCounter("dropped_accesses_total", "Accesses in gaps of known length."),
		stallSeconds:    newCounter("stall_seconds_total", "Time that scripts waited for ring space."),
		admissions:      newCounter("admissions_total", "Scripts that were admitted."),
		refusals:        newCounter("refusals_total", "Scripts that ran unrecorded, including those that found the agent down."),
		segmentBytes:    newCounter("segment_bytes_total", "Compressed bytes appended to streams."),
		chainedSegments: newCounter("chained_segments_total", "Segments that were compressed against the earlier ones of their stream."),
		spoolErrors:     newCounter("spool_errors_total", "Spool files that could not be written or read."),
		lostBlobs:       newCounter("lost_blobs_total", "Blobs that changed or disappeared before they were saved."),
		checkpoints:     newCounter("checkpoints_total", "Checkpoints that were taken after gaps."),
		gaps:            factory.NewCounterVec(prometheus.CounterOpts{Name: prefix + "gaps_total", Help: "Gaps recorded."}, []string{"kind"}),
		scripts:         newGauge("scripts", "Scripts that have a ring."),
		ringBytes:       newGauge("ring_bytes", "Ring memory that is open or holds events that are not durable."),
		spoolBytes:      newGauge("spool_bytes", "Disk space that the spool uses."),
		heldFiles:       newGauge("held_spool_files", "Old spool files that await an operator's decision."),
		saveDelay: &delayHistogram{description: prometheus.NewDesc(prefix+"save_delay_seconds",
			"Time from the entry of each access to its second confirmation.", nil, nil)},
	}
	if registerer != nil {
		registerer.MustRegister(m.saveDelay)
	}
	for _, kind := range event.ListGapKinds() {
		m.gaps.WithLabelValues(kind.String()) // an alert on its rate needs the initial 0
	}
	return m
}

func (m *metrics) countRange(summary *segment.Range) {
	accessCount := summary.NextAccessCount - summary.FirstAccessCount
	for _, gap := range summary.Gaps {
		if !gap.IsCaveat() {
			m.gaps.WithLabelValues(gap.Kind.String()).Inc()
		}
		if gap.AccessCount > 0 {
			m.droppedAccesses.Add(float64(gap.AccessCount))
			accessCount -= uint64(gap.AccessCount)
		}
	}
	m.events.Add(float64(summary.EventCount))
	m.accesses.Add(float64(accessCount))
}
