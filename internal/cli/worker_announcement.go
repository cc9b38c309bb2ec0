package cli

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"time"

	"reprise/internal/admin/doctor"
	"reprise/internal/base/retry"
	"reprise/internal/base/version"
	"reprise/internal/fleet/config"
	"reprise/internal/model/display"
	"reprise/internal/replay"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/storerpc"
)

// findAdvertisedAddress returns listened, and for a wildcard the address from which this machine reaches a store.
func findAdvertisedAddress(configuration *config.Config, listened string) (string, error) {
	host, port, err := net.SplitHostPort(listened)
	if err != nil || !net.ParseIP(host).IsUnspecified() {
		return listened, err
	}
	for _, group := range configuration.Groups {
		for _, store := range group.Stores {
			var route net.Conn
			if route, err = net.Dial("udp", store.Address); err == nil { // this sends no packet
				host, _, _ = net.SplitHostPort(route.LocalAddr().String())
				return net.JoinHostPort(host, port), route.Close()
			}
		}
	}
	return "", fmt.Errorf("no route leads to a store, so the worker needs --advertise: %w", err)
}

// announceWorker keeps worker in the stores' registry until ctx ends, and then removes it.
func announceWorker(ctx context.Context, stores *quorum.Client, logger *slog.Logger, worker storerpc.Worker,
	isTrailing func() bool) {
	const withdrawalTimeout = 500 * time.Millisecond
	announce := func(ctx context.Context, timeout time.Duration) error {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		return stores.AnnounceWorker(ctx, worker)
	}
	for hasFailed := false; ctx.Err() == nil; {
		startTime := time.Now()
		worker.IsTrailing = isTrailing()
		err := announce(ctx, storerpc.WorkerAnnouncementInterval)
		if err != nil && !hasFailed && ctx.Err() == nil {
			logger.Warn("no store lists this worker", "error", err)
		}
		hasFailed = err != nil
		_ = retry.SleepFor(ctx, storerpc.WorkerAnnouncementInterval-time.Since(startTime)) // the loop checks ctx
	}
	worker.IsStopping = true
	_ = announce(context.WithoutCancel(ctx), withdrawalTimeout) // the entry expires otherwise
}

// checkWorkers returns no finding without workers, or if the stores do not list them to this certificate.
func checkWorkers(ctx context.Context, stores *quorum.Client) []doctor.Finding {
	const check = "workers"
	workers, err := stores.ListWorkers(ctx)
	if err != nil || len(workers) == 0 {
		return nil
	}
	coreCount := 0
	for _, listed := range workers {
		if coreCount += listed.CoreCount; listed.CheckpointVersion != replay.GetCheckpointVersion() {
			return []doctor.Finding{doctor.NewFinding(check, doctor.StatusWarning,
				"%s runs the build %s, whose checkpoints this build (%s) cannot restore; install the same on both",
				display.Escape(listed.Address), display.Escape(listed.Build), version.GetVersion())}
		}
	}
	return []doctor.Finding{doctor.NewFinding(check, doctor.StatusOK, "%s with %s",
		display.FormatCount(len(workers), "worker", "workers"), display.FormatCount(coreCount, "core", "cores"))}
}
