package recording

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"reprise/internal/base/atomicfile"
	"reprise/internal/model/event"
	"reprise/internal/storage/quorum"
)

// ExportOptions say what ExportRecording writes.
type ExportOptions struct {
	// StoreName, if it is not empty, is the store that supplies all segments and blobs.
	StoreName string
	// Patterns, if there are any, select the scripts. The result is then another recording.
	Patterns []string
	// Inspect, if it is not nil, receives the exported recording, or the error of opening it, before anything is written.
	Inspect func(*Recording, error)
}

// ExportResult describes an export file.
type ExportResult struct {
	Summary
	// FileSize includes the code, which Summary.StoredBytes does not.
	FileSize int64
}

// ExportRecording writes the recording that name stands for to output as one self-contained file.
func (c *Catalog) ExportRecording(ctx context.Context, name string, options ExportOptions, output io.Writer) (result ExportResult, err error) {
	found, err := c.findTarget(ctx, name)
	if err == nil && options.StoreName != "" {
		err = c.prepareStoreExport(ctx, found, name)
	}
	if err != nil {
		return result, err
	}
	exported, err := c.resolveTarget(ctx, found)
	if err != nil {
		return result, err
	}
	defer exported.close()
	if options.StoreName != "" {
		if exported.source, err = c.newStoreSource(exported.manifest.Manifest, options.StoreName); err != nil {
			return result, err
		}
	}
	if len(options.Patterns) > 0 {
		if exported, err = c.selectScripts(ctx, exported, options.Patterns); err != nil {
			return result, err
		}
		defer exported.close()
		defer c.cache.RemoveRecording(exported.manifest.id)
	}
	if options.Inspect != nil {
		borrowed := *exported
		borrowed.archive = nil // so that closing it leaves the source open
		opened, err := c.openResolved(ctx, &borrowed)
		if options.Inspect(opened, err); err == nil {
			_ = opened.Close()
		}
	}
	result.Summary = exported.manifest.computeSummary()
	result.FileSize, err = writeArchive(ctx, output, exported.manifest, exported.source)
	return result, err
}

// prepareStoreExport lets the only store that is up serve the recording that it has of a
// run, which a new seal would replace by an unverified one.
func (c *Catalog) prepareStoreExport(ctx context.Context, found *target, name string) (err error) {
	if found.runs == nil {
		return fmt.Errorf("recording %q is in a file on this host, not in a store", name)
	}
	summary, exists := findFinalSummary(listSummaries(found.runs[0], summaryPrefix), hashSnapshot(found.runs))
	if found.manifest == nil && exists && !areVerified(found.runs) {
		c.notify("too few stores answered to verify that recording %s is the latest of %q", FormatID(summary.Recording), name)
		found.manifest, err = c.fetchManifest(ctx, event.Hash(summary.Recording))
	}
	return err
}

// ExportToFile is ExportRecording to path, which only its owner can read. The file appears
// once it is complete and durable.
func (c *Catalog) ExportToFile(ctx context.Context, name string, options ExportOptions, path string) (result ExportResult, err error) {
	if status, err := os.Stat(path); err == nil && !status.Mode().IsRegular() {
		// A rename would replace a device or FIFO, such as /dev/null.
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return result, err
		}
		result, err = c.ExportRecording(ctx, name, options, file)
		return result, errors.Join(err, file.Close())
	}
	err = atomicfile.WriteWith(path, privateFileMode, func(file *os.File) error {
		result, err = c.ExportRecording(ctx, name, options, emptyFile{file})
		return err
	})
	return result, err
}

// CopyReport is the result of verifying one copy of a recording.
type CopyReport struct {
	// Location is the name of a store or the path of an export file.
	Location string
	// Err is nil if the copy is complete and has the recording's hashes.
	Err error
}

// VerifyRecording reads every byte of the recording from each store separately. Copies
// that pass are identical, since the ID determines them.
func (c *Catalog) VerifyRecording(ctx context.Context, name string) (Summary, []CopyReport, error) {
	found, err := c.resolveName(ctx, name)
	if err != nil {
		return Summary{}, nil, err
	}
	defer found.close()
	summary := found.manifest.computeSummary()
	if found.archive != nil {
		return summary, []CopyReport{{found.archive.name, found.archive.verifyContent(ctx)}}, nil
	}
	storeNames := c.client.GetStoreNames()
	reports := make([]CopyReport, len(storeNames))
	var group sync.WaitGroup
	for index, storeName := range storeNames {
		group.Go(func() { reports[index] = CopyReport{storeName, c.verifyStore(ctx, found.manifest, storeName)} })
	}
	group.Wait()
	return summary, reports, ctx.Err()
}

func (c *Catalog) verifyStore(ctx context.Context, manifest *sealedManifest, storeName string) error {
	from, err := c.newStoreSource(manifest.Manifest, storeName)
	if err != nil {
		return err
	}
	if manifest.countGaps(event.GapUnverified) == 0 {
		if _, err := from.readBlob(ctx, manifest.id); err != nil {
			return fmt.Errorf("manifest: %w", err)
		}
	}
	return verifySource(ctx, manifest.Manifest, from)
}

// verifySource reads every stream and blob of manifest, which checks its hash.
func verifySource(ctx context.Context, manifest *Manifest, from source) error {
	const blobConcurrency = 4 // each blob is held in memory
	err := forEach(ctx, len(manifest.Streams), func(ctx context.Context, index int) error {
		return from.readStream(ctx, index, func(quorum.Segment, quorum.Position) error { return nil })
	})
	if err != nil {
		return err
	}
	return forEach(ctx, blobConcurrency, func(ctx context.Context, first int) (err error) {
		for index := first; index < len(manifest.Blobs) && err == nil; index += blobConcurrency {
			_, err = from.readBlob(ctx, event.Hash(manifest.Blobs[index]))
		}
		return err
	})
}
