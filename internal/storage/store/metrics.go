package store

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"reprise/internal/storage/storerpc"
)

type metrics struct {
	responses    [storerpc.CodeCount]prometheus.Counter
	writtenBytes prometheus.Counter
	readBytes    prometheus.Counter
	pulledBytes  prometheus.Counter
	repairs      prometheus.Counter
	searches     prometheus.Counter
	failures     prometheus.Counter
	syncSeconds  prometheus.Histogram
}

func newMetrics(registerer prometheus.Registerer, getStatus func() storerpc.Status) *metrics {
	const prefix = "reprise_store_"
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	m := &metrics{
		writtenBytes: newCounter("written_bytes_total", "Bytes appended to objects."),
		readBytes:    newCounter("read_bytes_total", "Bytes of objects read by clients and peers."),
		pulledBytes:  newCounter("pulled_bytes_total", "Bytes copied from peers by catch-up and anti-entropy."),
		repairs:      newCounter("repairs_total", "Damaged ranges overwritten with a peer's copy."),
		searches:     newCounter("searches_total", "Filtered listings for which the index of the runs was consulted."),
		failures:     newCounter("disk_failures_total", "Incarnations ended by a disk error."),
		syncSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: prefix + "sync_seconds", Help: "Duration of fdatasync.", Buckets: prometheus.ExponentialBuckets(0.00025, 2, 14),
		}),
	}
	responses := factory.NewCounterVec(prometheus.CounterOpts{Name: prefix + "responses_total", Help: "Responses by outcome."}, []string{"code"})
	for code := range m.responses {
		m.responses[code] = responses.WithLabelValues(storerpc.Code(code).Error())
	}
	addGauge := func(name, help string, getValue func(storerpc.Status) float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help}, func() float64 { return getValue(getStatus()) })
	}
	flagValues := map[bool]float64{true: 1}
	addGauge("caught_up", "1 if the store has caught up from both peers.", func(s storerpc.Status) float64 { return flagValues[s.IsCaughtUp] })
	addGauge("writable", "0 if the disk is full or has failed.", func(s storerpc.Status) float64 { return flagValues[s.IsWritable && s.DiskError == ""] })
	addGauge("objects", "Stored objects.", func(s storerpc.Status) float64 { return float64(s.ObjectCount) })
	addGauge("damaged_objects", "Objects that await repair.", func(s storerpc.Status) float64 { return float64(s.DamagedCount) })
	addGauge("stored_bytes", "Size of all objects.", func(s storerpc.Status) float64 { return float64(s.StoredBytes) })
	addGauge("quarantined_bytes", "Size of the quarantined objects.", func(s storerpc.Status) float64 { return float64(s.QuarantinedBytes) })
	return m
}
