package recording

import (
	"context"
	"crypto/sha256"
	"errors"
	"slices"

	"reprise/internal/event"
	"reprise/internal/quorum"
)

const (
	// chunkSize is the least size of a chunk, the unit in which a published pack is fetched,
	// unless it is the first or last one of its script.
	chunkSize = 1 << 20
	// chunkBatchCount is how many chunks are held in memory and saved together.
	chunkBatchCount = 64
)

var errNotPublished = errors.New("the stores have not published it")

func getPackRecordPrefix(id event.Hash) string { return packPrefix + id.String() + "/" }

// isPublishable reports whether a recording is large and final.
func (c *Catalog) isPublishable(summary *Summary) bool {
	return summary.StoredBytes >= c.largeRunSize && !summary.IsRunning
}

// needsPublishedPack reports whether the pack of a recording is still to be published in run, its first one.
func (c *Catalog) needsPublishedPack(summary *Summary, run *quorum.Run) bool {
	return c.isPublishable(summary) && !hasRecord(run, getPackRecordPrefix(event.Hash(summary.Recording)))
}

// requestPublishedPack asks the stores to publish the pack. If it fails, other hosts merely
// build their own.
func (r *Recording) requestPublishedPack(ctx context.Context) {
	summary, name := r.GetSummary(), repackPrefix+r.ID.String()
	if r.runs != nil && r.saveErr == nil && areVerified(r.runs) && r.catalog.needsPublishedPack(&summary, r.runs[0]) && !hasRecord(r.runs[0], name) {
		_ = r.catalog.client.PutRecord(ctx, r.Runs[0], name, nil)
	}
}

// fetchAnnouncedValue decodes the blob whose hash follows recordPrefix in the name of a record.
func (r *Recording) fetchAnnouncedValue(ctx context.Context, recordPrefix string, value any) error {
	if r.runs == nil {
		return errNotPublished
	}
	var hash Hash
	if text, _ := findRecord(r.runs[0], recordPrefix); hash.UnmarshalText([]byte(text)) != nil {
		return errNotPublished
	}
	encoded, err := r.catalog.fetchBlob(ctx, event.Hash(hash))
	if err != nil {
		return err
	}
	return decodeGob(encoded, value)
}

// fetchPublishedPack fetches only the index.
func (r *Recording) fetchPublishedPack(ctx context.Context) (*pack, error) {
	var published pack
	if err := r.fetchAnnouncedValue(ctx, getPackRecordPrefix(r.ID), &published.packIndex); err != nil {
		return nil, err
	}
	return &published, published.validate(len(r.processes))
}

// validate checks the bounds on which readers rely.
func (p *packIndex) validate(processCount int) error {
	isInvalid := func(block packedBlock) bool {
		return block.Chunk < 0 || block.Chunk >= len(p.Chunks) || block.Offset < 0 || block.Size < 0 || block.Size > maxBlobSize
	}
	if len(p.Blocks) != processCount || slices.ContainsFunc(p.Blocks, func(blocks []packedBlock) bool { return slices.ContainsFunc(blocks, isInvalid) }) {
		return errors.New("the published pack does not match the manifest")
	}
	return nil
}

// packPublisher uploads the blocks of a pack in process order, so that a chunk belongs to
// one script and a reader needs consecutive chunks.
type packPublisher struct {
	client    *quorum.Client
	run       string
	recording event.Hash
	index     packIndex
	chunk     []byte
	pending   []quorum.Blob
}

// publishPack saves the recording's pack in the stores, and last the record that announces it.
func (r *Recording) publishPack(ctx context.Context) error {
	local := r.pack.Load()
	publisher := packPublisher{client: r.catalog.client, run: r.Runs[0], recording: r.ID, index: packIndex{ClockSamples: local.ClockSamples}}
	for processIndex, blocks := range local.Blocks {
		isScript := r.processes[processIndex].Parent == event.NoParent
		if isScript {
			publisher.endChunk()
		}
		blocks = slices.Clone(blocks)
		for index := range blocks {
			encoded := make([]byte, blocks[index].Size)
			err := r.readEncodedBlock(ctx, local, &blocks[index], encoded)
			if err == nil {
				err = publisher.addBlock(ctx, &blocks[index], encoded)
			}
			if err != nil {
				return err
			}
			if isScript && index == 0 {
				publisher.endChunk() // inspection reads the execve of every script, and nothing else of most
			}
		}
		publisher.index.Blocks = append(publisher.index.Blocks, blocks)
	}
	publisher.endChunk()
	return publisher.announceValue(ctx, getPackRecordPrefix(r.ID), &publisher.index)
}

// announceValue saves the pending blobs and value, and then the record that names its hash.
func (p *packPublisher) announceValue(ctx context.Context, recordPrefix string, value any) error {
	encoded, err := encodeGob(value)
	if err != nil {
		return err
	}
	hash := p.addBlob(encoded)
	if err := p.saveBlobs(ctx); err != nil {
		return err
	}
	return p.client.PutRecord(ctx, p.run, recordPrefix+hash.String(), nil)
}

// addBlock appends a block to the current chunk and sets its location.
func (p *packPublisher) addBlock(ctx context.Context, block *packedBlock, encoded []byte) error {
	block.Chunk, block.Offset = len(p.index.Chunks), int64(len(p.chunk))
	if p.chunk = append(p.chunk, encoded...); len(p.chunk) >= chunkSize {
		p.endChunk()
	}
	if len(p.pending) < chunkBatchCount {
		return nil
	}
	return p.saveBlobs(ctx)
}

func (p *packPublisher) endChunk() {
	if len(p.chunk) > 0 {
		p.index.Chunks, p.chunk = append(p.index.Chunks, p.addBlob(p.chunk)), nil
	}
}

func (p *packPublisher) addBlob(content []byte) event.Hash {
	hash := sha256.Sum256(content)
	p.pending = append(p.pending, quorum.Blob{Hash: hash, Open: quorum.NewBytesContent(content)})
	return hash
}

func (p *packPublisher) saveBlobs(ctx context.Context) error {
	pending := p.pending
	p.pending = nil
	return p.client.SaveBlobs(ctx, p.run, p.recording.String(), pending)
}
