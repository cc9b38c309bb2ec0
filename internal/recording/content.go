package recording

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"

	"reprise/internal/capture/segment"
	"reprise/internal/model/event"
	"reprise/internal/recording/archive"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
)

// Content is a recording as it is stored: a manifest, and the streams and blobs that it names.
type Content struct {
	archive.Source
	// Manifest must not be modified.
	Manifest *Manifest

	catalog *Catalog
	found   *resolved
	// isTemporary says that no later command can name the recording.
	isTemporary bool
}

func (c *Catalog) newContent(found *resolved) *Content {
	return &Content{Source: found.source, Manifest: found.manifest.Manifest, catalog: c, found: found}
}

// OpenContent resolves a name as OpenRecording does. If storeName is not empty, that store supplies all segments and blobs.
func (c *Catalog) OpenContent(ctx context.Context, name, storeName string) (*Content, error) {
	named, err := c.findTarget(ctx, name)
	if err == nil && storeName != "" {
		err = c.prepareStoreExport(ctx, named, name)
	}
	if err != nil {
		return nil, err
	}
	found, err := c.resolveTarget(ctx, named)
	if err == nil && storeName != "" {
		found.source, err = c.newStoreSource(found.manifest.Manifest, storeName)
	}
	if err != nil {
		return nil, err
	}
	return c.newContent(found), nil
}

// prepareStoreExport lets the only store that is up serve the recording that it has of a
// run, which a new seal would replace by an unverified one.
func (c *Catalog) prepareStoreExport(ctx context.Context, found *target, name string) (err error) {
	if found.runs == nil {
		return fmt.Errorf("recording %q is in a file on this host, not in a store", name)
	}
	summary, exists := findFinalSummary(listSummaries(found.runs[0], summaryPrefix), hashSnapshot(found.runs), false)
	if found.manifest == nil && exists && !areVerified(found.runs) {
		c.notify("too few stores answered to verify that recording %s is the latest of %q", FormatID(summary.Recording), name)
		found.manifest, err = c.fetchManifest(ctx, event.Hash(summary.Recording))
	}
	return err
}

// OpenFileContent opens and verifies the export file at path.
func (c *Catalog) OpenFileContent(ctx context.Context, path string) (*Content, error) {
	found, err := c.resolveTarget(ctx, &target{archivePath: path})
	if err != nil {
		return nil, err
	}
	return c.newContent(found), nil
}

// CreateScratchFile returns an unlinked file in the cache.
func (c *Catalog) CreateScratchFile() (*os.File, error) { return c.cache.CreateScratchFile() }

// References collects the blobs, peers and resources that ranges name.
type References struct {
	scan      *streamScan
	isDerived map[event.Hash]bool
}

// NewReferences returns an empty collection.
func NewReferences() References { return References{newStreamScan(StreamKey{}), map[event.Hash]bool{}} }

// AddRange adds what summary names.
func (r References) AddRange(summary *segment.Range) { r.scan.addReferences(summary) }

// AddDerivedBlob says that the derived recording has a blob that the original lacks.
func (r References) AddDerivedBlob(hash event.Hash) { r.isDerived[hash] = true }

// HasBlob reports whether the manifest lists a blob. It omits one that is lost.
func (t *Content) HasBlob(hash event.Hash) bool { return t.Manifest.hasBlob(hash) }

// PrefetchBlobs brings those of hashes that the recording has into the cache, until stop is called.
func (t *Content) PrefetchBlobs(hashes []Hash) (stop func()) {
	downloads := t.catalog.newDownloader(t.Manifest.Runs[0])
	var contents []storedContent
	for _, hash := range hashes {
		if _, isInStores := t.Source.(quorumSource); isInStores && t.HasBlob(event.Hash(hash)) {
			contents = append(contents, newStoredBlob(event.Hash(hash)))
		}
	}
	downloads.prefetchContents(priorityLater, contents)
	return downloads.close
}

// DeriveContent completes manifest with references, and returns it as a temporary recording, whose streams and blobs come from the result of newSource.
func (t *Content) DeriveContent(manifest *Manifest, references References, newSource func(*archive.Contents) archive.Source) (*Content, error) {
	manifest.setReferences([]*streamScan{references.scan})
	manifest.Blobs = slices.DeleteFunc(manifest.Blobs, func(hash Hash) bool { // those that no store has
		return !t.HasBlob(event.Hash(hash)) && !references.isDerived[event.Hash(hash)]
	})
	sealed, err := sealManifest(manifest)
	if err != nil {
		return nil, err
	}
	derived := t.catalog.newContent(&resolved{manifest: sealed, source: newSource(sealed.listContents())})
	derived.isTemporary = true
	return derived, nil
}

// OpenRecording returns the recording, which must be closed before t.
func (t *Content) OpenRecording(ctx context.Context) (*Recording, error) {
	borrowed := *t.found
	borrowed.file = nil // so that closing it leaves the source open
	return t.catalog.openResolved(ctx, &borrowed)
}

// ListProcesses returns what the Recording's method of that name would.
func (t *Content) ListProcesses() []event.Process { return t.Manifest.listProcesses() }

// ListContents returns the parts of the recording's export file.
func (t *Content) ListContents() *archive.Contents { return t.found.manifest.listContents() }

// GetSummary returns the counts and times of the recording.
func (t *Content) GetSummary() Summary { return t.found.manifest.computeSummary() }

// Close releases the export file, or what a temporary recording has in the cache.
func (t *Content) Close() {
	if t.found.close(); t.isTemporary {
		t.catalog.cache.RemoveRecording(t.found.manifest.id)
	}
}

func (m *sealedManifest) listContents() *archive.Contents {
	contents := &archive.Contents{Manifest: m.encoded}
	for index := range m.Streams {
		contents.Streams = append(contents.Streams, archive.Stream{Name: m.Streams[index].Name, End: m.Streams[index].getEnd()})
	}
	for _, hash := range m.Blobs {
		contents.Blobs = append(contents.Blobs, event.Hash(hash))
	}
	return contents
}

// openArchive opens an export file, and verifies only its manifests.
func openArchive(path string) (*resolved, error) {
	var manifests []*sealedManifest
	file, err := archive.Open(path, func(encoded []byte) (*archive.Contents, error) {
		manifest, err := parseManifest(encoded)
		if err != nil {
			return nil, err
		}
		manifests = append(manifests, manifest)
		return manifest.listContents(), nil
	})
	if err != nil {
		return nil, err
	}
	opened := &resolved{manifest: manifests[0], source: file, file: file}
	for index, attached := range file.Attached {
		opened.attached = append(opened.attached, &resolved{manifest: manifests[1+index], source: attached})
	}
	return opened, nil
}

// CopyReport is the result of verifying one copy of a recording.
type CopyReport struct {
	// Location is the name of a store or the path of an export file.
	Location string
	// Err is nil if the copy is complete and has the recording's hashes.
	Err error
}

// VerifyRecording reads every byte of the recording from each store separately. Copies
// that pass are identical, since the ID determines them. It starts over if a repetition expires meanwhile.
func (c *Catalog) VerifyRecording(ctx context.Context, name string) (summary Summary, reports []CopyReport, err error) {
	err = RetryAfterExpiry(func() error {
		summary, reports, err = c.tryVerifyRecording(ctx, name)
		return err
	})
	return summary, reports, err
}

func (c *Catalog) tryVerifyRecording(ctx context.Context, name string) (Summary, []CopyReport, error) {
	named, err := c.findConfirmedTarget(ctx, name)
	if err != nil {
		return Summary{}, nil, err
	}
	found, err := c.resolveTarget(ctx, named)
	if err != nil {
		return Summary{}, nil, err
	}
	defer found.close()
	summary := found.manifest.computeSummary()
	if file := found.file; file != nil {
		return summary, []CopyReport{{file.Name, file.Verify(ctx)}}, nil
	}
	// Full stores refuse a new manifest, of which the caller has been warned. One that a summary names must exist.
	isUnsaved := found.saveErr != nil && !slices.ContainsFunc(found.runs, func(run *quorum.Run) bool { return hasRecord(run, summaryPrefix+summary.Recording.String()) })
	storeNames := c.client.GetStoreNames()
	reports := make([]CopyReport, len(storeNames))
	var group sync.WaitGroup
	for index, storeName := range storeNames {
		group.Go(func() {
			reports[index] = CopyReport{storeName, c.verifyStore(ctx, found.manifest, storeName, isUnsaved)}
		})
	}
	group.Wait()
	if slices.ContainsFunc(reports, func(report CopyReport) bool { return report.Err != nil }) && c.hasRemovedStream(ctx, found.manifest.Manifest) {
		return Summary{}, nil, fmt.Errorf("a part of %q has just expired or been removed: %w", name, quorum.ErrNotFound)
	}
	return summary, reports, ctx.Err()
}

// hasRemovedStream returns false after an error.
func (c *Catalog) hasRemovedStream(ctx context.Context, manifest *Manifest) bool {
	var streams []object.Info
	for _, stream := range manifest.Streams {
		streams = append(streams, object.Info{Key: object.Key{Run: stream.Run, Kind: object.KindStream, Name: stream.Name}, Position: stream.getEnd()})
	}
	removed, _ := c.client.SelectRemoved(ctx, streams)
	isGone, _ := c.isAnyGone(ctx, removed)
	return isGone
}

func (c *Catalog) verifyStore(ctx context.Context, manifest *sealedManifest, storeName string, isUnsaved bool) error {
	from, err := c.newStoreSource(manifest.Manifest, storeName)
	if err != nil {
		return err
	}
	if !isUnsaved && manifest.countGaps(event.GapUnverified) == 0 {
		if err := from.retryRead(ctx, func() error { return verifyManifest(ctx, from.client, manifest) }); err != nil {
			return fmt.Errorf("manifest: %w", err)
		}
	}
	return archive.Verify(ctx, manifest.listContents(), from)
}

// verifyManifest returns nil if client can read the manifest, or the deltas that have replaced it.
func verifyManifest(ctx context.Context, client *quorum.Client, manifest *sealedManifest) error {
	_, err := downloadBlob(ctx, client, manifest.Runs[0], manifest.id)
	if !errors.Is(err, quorum.ErrNotFound) {
		return err
	}
	run, err := client.GetRun(ctx, manifest.Runs[0])
	if err == nil {
		_, err = NewCatalog(Options{Client: client, CachesNoBlobs: true}).rebuildManifest(ctx, run, listDeltas(run), Hash(manifest.id))
	}
	return err
}
