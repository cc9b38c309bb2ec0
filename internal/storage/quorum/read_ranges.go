package quorum

// This file reads blobs and derived objects. Their entries are chunks of one size, so any part can be asked for at once.

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"reprise/internal/base/parallel"
	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

const (
	// chunkStride is the encoded size of a whole chunk.
	chunkStride = object.ChunkSize + object.EntryOverhead
	// batchChunkCount is the number of chunks in one request.
	batchChunkCount = readBatchSize / object.ChunkSize
	// batchConcurrency requests for one object are in flight, which fills 200 MB/s at a round trip of 80 ms.
	batchConcurrency = 8
)

// Range is a part of the content of a derived object.
type Range = storerpc.Range

// ReadRanges reads ranges of the derived objects of run in one round trip, within the limits of storerpc.DecodeRanges.
// The caller verifies each result, and calls ReadDerived for one that is wrong or empty.
func (c *Client) ReadRanges(ctx context.Context, run string, ranges []Range) ([][]byte, error) {
	type location struct {
		group     *group
		spareRank int
	}
	indexesByLocation := map[location][]int{}
	for index, selected := range ranges {
		key := object.Key{Run: run, Kind: object.KindDerived, Name: selected.Name}
		found := location{group: c.selectGroup(key)}
		if storerpc.HasTwoCopies(key) {
			found.spareRank = storerpc.GetSpareRank(selected.Name)
		}
		indexesByLocation[found] = append(indexesByLocation[found], index)
	}
	contents := make([][]byte, len(ranges))
	var requests errgroup.Group
	for _, indexes := range indexesByLocation {
		requests.Go(func() error {
			subset := make([]Range, len(indexes))
			for subsetIndex, index := range indexes {
				subset[subsetIndex] = ranges[index]
			}
			results, err := c.requestRanges(ctx, run, subset)
			for subsetIndex, index := range indexes {
				contents[index] = results[subsetIndex]
			}
			return err
		})
	}
	return contents, requests.Wait()
}

// requestRanges is ReadRanges for objects that the same stores have.
func (c *Client) requestRanges(ctx context.Context, run string, ranges []Range) ([][]byte, error) {
	batch, err := c.fetchBatch(ctx, &storerpc.Request{
		Method: storerpc.MethodRead, Key: object.Key{Run: run, Kind: object.KindDerived, Name: ranges[0].Name},
		Payload: [][]byte{storerpc.EncodeRanges(ranges)},
	})
	contents := make([][]byte, len(ranges))
	for index, entry := range batch[:min(len(batch), len(ranges))] {
		if string(entry.Metadata) == storerpc.RangeMarker {
			contents[index] = entry.Data
		}
	}
	return contents, err
}

// ReadDerived fills buffer from offset in a derived object, as io.ReaderAt does.
// The bytes are checked against their chunks' checksums.
func (c *Client) ReadDerived(ctx context.Context, run, name string, buffer []byte, offset int64) (int, error) {
	request := storerpc.Request{Key: object.Key{Run: run, Kind: object.KindDerived, Name: name}}
	if offset < 0 {
		return 0, fmt.Errorf("read %s: offset %d is negative", request.Key, offset)
	}
	return c.readContent(ctx, request, buffer, uint64(offset))
}

// readContent is ReadDerived for the Key and Run of request.
func (c *Client) readContent(ctx context.Context, request storerpc.Request, buffer []byte, offset uint64) (int, error) {
	var totalCount atomic.Int64
	skipCount := int(offset % object.ChunkSize)
	batchCount := (skipCount + len(buffer) + readBatchSize - 1) / readBatchSize
	err := parallel.RunWithLimit(ctx, batchCount, batchConcurrency, func(ctx context.Context, index int) error {
		first, next := max(index*readBatchSize-skipCount, 0), min((index+1)*readBatchSize-skipCount, len(buffer))
		count, err := c.readChunks(ctx, request, buffer[first:next], offset+uint64(first))
		totalCount.Add(int64(count))
		return err
	})
	if err != nil {
		return 0, err
	} else if count := int(totalCount.Load()); count < len(buffer) {
		return count, io.EOF
	}
	return len(buffer), nil
}

// readChunks returns less than the size of buffer at the end of the object.
func (c *Client) readChunks(ctx context.Context, request storerpc.Request, buffer []byte, offset uint64) (count int, _ error) {
	for count < len(buffer) {
		start := offset + uint64(count)
		skipCount, next := int(start%object.ChunkSize), request
		chunkCount := (skipCount + len(buffer) - count + object.ChunkSize - 1) / object.ChunkSize
		next.Method, next.Limit = storerpc.MethodRead, uint64(chunkCount*chunkStride)
		next.Position = Position{Size: start / object.ChunkSize * chunkStride}
		batch, err := c.fetchBatch(ctx, &next)
		if err != nil {
			return count, err
		}
		for _, chunk := range batch {
			count += copy(buffer[count:], chunk.Data[min(skipCount, len(chunk.Data)):])
			skipCount = 0
		}
		if len(batch) == 0 || batch[len(batch)-1].IsFinal {
			break
		}
	}
	return count, nil
}

// ReadBlob writes a blob to writer. Only a nil result proves that the content has the hash.
func (c *Client) ReadBlob(ctx context.Context, hash Hash, writer io.Writer) error {
	return c.ReadRunBlob(ctx, "", hash, writer)
}

// ReadRunBlob is ReadBlob that first asks the group of run, which probably links the blob.
func (c *Client) ReadRunBlob(ctx context.Context, run string, hash Hash, writer io.Writer) error {
	digest := sha256.New()
	err := c.copyBlob(ctx, storerpc.Request{Key: object.GetBlobKey(hash), Run: run}, io.MultiWriter(writer, digest))
	if err == nil && Hash(digest.Sum(nil)) != hash {
		return fmt.Errorf("%w: content of blob %s has the hash %x", object.ErrCorrupt, hash, digest.Sum(nil))
	}
	return err
}

// copyBlob learns the size of the blob from the first response, and then sends batchConcurrency requests at a time.
func (c *Client) copyBlob(ctx context.Context, request storerpc.Request, writer io.Writer) error {
	request.Method, request.Limit = storerpc.MethodRead, batchChunkCount*chunkStride
	batch, err := c.fetchBatch(ctx, &request)
	if err != nil {
		return err
	} else if len(batch) == 0 {
		return fmt.Errorf("read %s: it has no entry", request.Key)
	}
	offset, last := uint64(0), &batch[len(batch)-1]
	for _, chunk := range batch {
		if _, err := writer.Write(chunk.Data); err != nil {
			return err
		}
		offset += uint64(len(chunk.Data))
	}
	// objectSize is only a hint: the store may be receiving the blob.
	expectedSize := (last.objectSize/chunkStride + 1) * object.ChunkSize
	var buffer []byte
	for isComplete := last.IsFinal; !isComplete; offset += uint64(len(buffer)) {
		size := int(min(max(expectedSize, offset+readBatchSize)-offset, batchConcurrency*readBatchSize))
		buffer = slices.Grow(buffer[:0], size)[:size]
		count, err := c.readContent(ctx, request, buffer, offset)
		if isComplete = err == io.EOF; err != nil && !isComplete { //nolint:errorlint // a lost connection wraps io.EOF
			return err
		}
		if _, err := writer.Write(buffer[:count]); err != nil {
			return err
		}
	}
	return nil
}
