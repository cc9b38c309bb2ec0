package recording

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/gob"
	"errors"

	"golang.org/x/sync/errgroup"

	"reprise/internal/model/event"
	"reprise/internal/storage/quorum"
)

// Derived data is published as chunk blobs, a blob that lists them, and last a record whose
// name ends in the hash of that list.
const (
	// chunkBatchCount chunks are saved together, and uploadConcurrency such batches are in memory at once.
	chunkBatchCount   = 32
	uploadConcurrency = 4
)

var errNotPublished = errors.New("the stores have not published it")

// saveChunks saves the chunks [0, chunkCount) and returns their hashes. It calls readChunk concurrently.
func (r *Recording) saveChunks(ctx context.Context, chunkCount int, readChunk func(index int) ([]byte, error)) ([]event.Hash, error) {
	hashes := make([]event.Hash, chunkCount)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(uploadConcurrency)
	for first := 0; first < chunkCount; first += chunkBatchCount {
		group.Go(func() error {
			var blobs []quorum.Blob
			for index := first; index < min(first+chunkBatchCount, chunkCount); index++ {
				chunk, err := readChunk(index)
				if err = errors.Join(err, ctx.Err()); err != nil {
					return err
				}
				hashes[index] = sha256.Sum256(chunk)
				blobs = append(blobs, quorum.Blob{Hash: quorum.Hash(hashes[index]), Open: quorum.NewBytesContent(chunk)})
			}
			return r.catalog.client.SaveBlobs(ctx, r.Runs[0], r.ID.String()+packLabel+"/", blobs)
		})
	}
	return hashes, group.Wait()
}

// announceValue saves value as a blob, and then the record that names its hash.
func (r *Recording) announceValue(ctx context.Context, recordPrefix string, value any) error {
	hashes, err := r.saveChunks(ctx, 1, func(int) ([]byte, error) { return encodeGob(value) })
	if err != nil {
		return err
	}
	return r.catalog.client.PutRecord(ctx, r.Runs[0], recordPrefix+hashes[0].String(), nil)
}

// fetchAnnouncedValue decodes the blob whose hash follows recordPrefix in the name of a record.
func (r *Recording) fetchAnnouncedValue(ctx context.Context, recordPrefix string, value any) error {
	text, err := r.awaitRecord(ctx, recordPrefix)
	if err != nil {
		return err
	}
	var hash Hash
	if hash.UnmarshalText([]byte(text)) != nil {
		return errNotPublished
	}
	encoded, err := r.downloads.fetchContent(ctx, newStoredBlob(event.Hash(hash)))
	if err != nil {
		return err
	}
	return decodeGob(encoded, value)
}

func encodeGob(value any) ([]byte, error) {
	var buffer bytes.Buffer
	err := gob.NewEncoder(&buffer).Encode(value)
	return buffer.Bytes(), err
}

func decodeGob(encoded []byte, value any) error {
	return gob.NewDecoder(bytes.NewReader(encoded)).Decode(value)
}
