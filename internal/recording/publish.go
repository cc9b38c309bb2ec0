package recording

import (
	"context"
	"slices"

	"reprise/internal/model/event"
	"reprise/internal/recording/pack"
	"reprise/internal/storage/quorum"
)

// chunkSize is the least size of a chunk, the unit in which a published pack is fetched,
// unless it is the first or last one of its script.
const chunkSize = 1 << 20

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
	if r.runs == nil || len(r.pack.Load().Windows) > 0 || r.saveErr != nil || !areVerified(r.runs) {
		return
	}
	summary, name := r.GetSummary(), repackPrefix+r.ID.String()
	if r.catalog.needsPublishedPack(&summary, r.runs[0]) && !hasRecord(r.runs[0], name) {
		_ = r.catalog.client.PutRecord(ctx, r.Runs[0], name, nil)
	}
}

// publishPack saves the recording's pack in the stores, and last the record that announces it.
func (r *Recording) publishPack(ctx context.Context) (err error) {
	local := r.pack.Load()
	if len(local.Pages) > 0 { // another store has published it meanwhile
		return nil
	}
	index, chunks := r.divideIntoChunks(local)
	index.Chunks, err = r.saveChunks(ctx, len(chunks), func(chunkIndex int) ([]byte, error) {
		var chunk []byte
		for _, block := range chunks[chunkIndex] {
			chunk = slices.Grow(chunk, max(block.Size, chunkSize-len(chunk)))[:len(chunk)+block.Size]
			if err := r.readEncodedBlock(ctx, local, block, chunk[len(chunk)-block.Size:]); err != nil {
				return nil, err
			}
		}
		return chunk, nil
	})
	if err != nil {
		return err
	}
	return r.announcePack(ctx, &index)
}

// divideIntoChunks returns the index of the published pack, and the local blocks of each chunk.
// They are in process order, so a chunk belongs to one script and a reader needs consecutive chunks.
func (r *Recording) divideIntoChunks(local *pack.Pack) (index pack.Index, chunks [][]*pack.StoredBlock) {
	index.ClockSamples = local.ClockSamples
	size := 0
	for processIndex, localBlocks := range local.Blocks {
		blocks := slices.Clone(localBlocks)
		for blockIndex := range blocks {
			// A script's first block is a chunk: inspection reads the execve of every script, and nothing else of most.
			if len(chunks) == 0 || size >= chunkSize || r.processes[processIndex].Parent == event.NoParent && blockIndex <= 1 {
				chunks, size = append(chunks, nil), 0
			}
			last := len(chunks) - 1
			chunks[last] = append(chunks[last], &localBlocks[blockIndex])
			blocks[blockIndex].Chunk, blocks[blockIndex].Offset = last, int64(size)
			size += blocks[blockIndex].Size
		}
		index.Blocks = append(index.Blocks, blocks)
	}
	return index, chunks
}
