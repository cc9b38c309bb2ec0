package recording

import (
	"context"
	"slices"
	"time"

	"reprise/internal/storage/quorum"
)

// FailedStart is the lifetime of a start that may have failed, by two clocks.
type FailedStart struct {
	// HostStartTime and HostEndTime are as recorded. The end precedes the start if the clock was set back far enough.
	HostStartTime, HostEndTime time.Time
	// Saved lies between the last writes to its streams, of which that of its registration is the first.
	Saved Interval
}

// ListFailedStarts scans the segment headers of run since its last checkpoint. ages are as of now.
func (c *Catalog) ListFailedStarts(ctx context.Context, run *quorum.Run, ages quorum.StreamAges, now time.Time) (starts []FailedStart, _ error) {
	scanner := runScanner{client: c.client}
	if err := scanner.scanRun(ctx, run); err != nil {
		return nil, err
	}
	for _, scans := range groupByScript(scanner.listScans()) {
		manifest := buildManifest(&scanSet{scans: scans, runs: []runState{{name: run.Name, isVerified: true}}, isLive: isNeverLive})
		if manifest.summarizeFully().HasSucceeded || len(manifest.Scripts) == 0 || manifest.Scripts[0].StartTime.IsZero() {
			continue
		}
		var streamAges []time.Duration
		for _, scan := range scans {
			streamAges = append(streamAges, ages.Highest[scan.Stream.Name])
		}
		saved := Interval{now.Add(-slices.Max(streamAges)).UTC(), now.Add(-slices.Min(streamAges)).UTC()}
		last := scans[slices.Index(streamAges, slices.Min(streamAges))]
		starts = append(starts, FailedStart{manifest.Scripts[0].StartTime, time.Unix(0, last.Stream.LastTime), saved})
	}
	return starts, nil
}
