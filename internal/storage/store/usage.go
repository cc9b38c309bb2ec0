package store

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"reprise/internal/storage/lsm"
	"reprise/internal/storage/object"
)

const (
	// A scrape measures the usage again after usagePauseFactor times the duration of the last measurement.
	usagePauseFactor = 200
	// usageTimeout is how long a scrape waits for a measurement before it reports the previous one.
	usageTimeout = time.Second
)

// Classifier returns the category of an object. For a link, ownsBlobs moves the blobs that it names to that category.
type Classifier func(key object.Key) (category string, ownsBlobs bool)

// MeasureUsage returns the size of the stored objects by category. It visits every object.
func (s *Store) MeasureUsage(classifyObject Classifier) (sizes map[string]uint64, isMeasured bool) {
	e := s.engine.Load()
	if !e.tasks.begin() {
		return nil, false
	}
	defer e.tasks.running.Done()
	sizes = e.measureUsage(classifyObject)
	return sizes, e.ctx.Err() == nil
}

func (r *repository) measureUsage(classifyObject Classifier) map[string]uint64 {
	sizes, movedSizes, isMoved := map[string]uint64{}, map[string]uint64{}, map[object.Fingerprint]bool{}
	addObject := func(listed listedFile) {
		category, ownsBlobs := classifyObject(listed.file.key)
		if sizes[category] += listed.end.Size; !ownsBlobs {
			return
		}
		data, _ := listed.file.readData(r.disk, listed.end) // the blobs of an unreadable link keep their category
		hashes, _ := object.DecodeHashes(data)
		for _, hash := range hashes {
			if fingerprint := object.GetBlobKey(hash).GetFingerprint(); !isMoved[fingerprint] {
				_, end := r.findByFingerprint(fingerprint)
				movedSizes[category] += end.Size
				if end.Size >= minDeduplicatedSize {
					isMoved[fingerprint] = true
				}
			}
		}
	}
	isOpen := map[object.Key]bool{}
	for _, listed := range r.listDurable(r.listOpenFiles()) {
		isOpen[listed.file.key] = true
		addObject(listed)
	}
	r.checkIndexError(r.archive.index.Scan(changePrefix, lsm.GetPrefixEnd(changePrefix), func(_, value string) bool {
		if archived := decodeArchived(value); !isOpen[archived.Key] {
			addObject(listedFile{r.newArchivedFile(archived), archived.Position})
		}
		return r.ctx.Err() == nil
	}))
	blobCategory, _ := classifyObject(object.Key{Kind: object.KindBlob})
	for category, size := range movedSizes {
		size = min(size, sizes[blobCategory])
		sizes[category], sizes[blobCategory] = sizes[category]+size, sizes[blobCategory]-size
	}
	return sizes
}

// minDeduplicatedSize keeps the manifests of small runs out of memory. A smaller blob counts once for each link.
const minDeduplicatedSize = 16 << 10

// usageCollector exports the result of Store.MeasureUsage. It measures only when it is scraped.
type usageCollector struct {
	store       *Store
	description *prometheus.Desc

	mutex    sync.Mutex
	sizes    map[string]uint64
	nextTime time.Time
	// isFinished is not nil during a measurement.
	isFinished chan struct{}
}

func newUsageCollector(store *Store) *usageCollector {
	return &usageCollector{store: store, description: prometheus.NewDesc(
		"reprise_store_kind_bytes", "Size of the objects by what they hold.", []string{"kind"}, nil)}
}

// Describe implements prometheus.Collector.
func (c *usageCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- c.description
}

// Collect implements prometheus.Collector.
func (c *usageCollector) Collect(metrics chan<- prometheus.Metric) {
	if isFinished := c.startMeasurement(); isFinished != nil {
		select {
		case <-isFinished:
		case <-time.After(usageTimeout):
		}
	}
	c.mutex.Lock()
	sizes := c.sizes
	c.mutex.Unlock()
	if len(sizes) == 0 { // the metric also exists in an empty store
		category, _ := c.store.options.ClassifyObject(object.Key{Kind: object.KindBlob})
		sizes = map[string]uint64{category: 0}
	}
	for category, size := range sizes {
		metrics <- prometheus.MustNewConstMetric(c.description, prometheus.GaugeValue, float64(size), category)
	}
}

// startMeasurement returns nil if none is due, or one is running.
func (c *usageCollector) startMeasurement() <-chan struct{} {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	startTime := time.Now()
	if c.isFinished != nil || startTime.Before(c.nextTime) {
		return nil
	}
	c.isFinished = make(chan struct{})
	go func() {
		sizes, isMeasured := c.store.MeasureUsage(c.store.options.ClassifyObject)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if isMeasured {
			c.sizes = sizes
		}
		close(c.isFinished)
		c.isFinished, c.nextTime = nil, startTime.Add(usagePauseFactor*time.Since(startTime))
	}()
	return c.isFinished
}
