package recording

// This file saves the stable chunks of a followedFile in windows. With their pauses that takes seconds for each period
// of a large run, so it runs beside the builder.

import (
	"context"
	"os"
	"slices"

	"reprise/internal/base/parallel"
	"reprise/internal/model/event"
	"reprise/internal/storage/quorum"
)

// chunkUpload saves the chunks that follow followedFile.saved. added has those that it has saved once isDone is closed.
type chunkUpload struct {
	cancel context.CancelFunc
	isDone chan struct{}
	added  chunkList
}

func (f *followedFile) getUnsavedSize() int64 {
	return f.stableSize - int64(len(f.saved.Chunks))*followedChunkSize
}

// limitLocalFile follows each growth of the stable bytes. It keeps a builder that is far behind from filling the disk.
func (f *followedFile) limitLocalFile(ctx context.Context) error {
	_ = f.checkResult(nil)
	f.finishUpload()
	if f.getUnsavedSize() >= f.follower.maxLocalSize {
		return f.saveStableChunks(ctx)
	} else if f.getUnsavedSize() >= maxWindowSize {
		f.startUpload(ctx)
	}
	return nil
}

func (f *followedFile) isUploading() bool {
	if f.upload == nil {
		return false
	}
	select {
	case <-f.upload.isDone:
		return false
	default:
		return true
	}
}

func (f *followedFile) startUpload(ctx context.Context) {
	f.finishUpload()
	ctx, cancel := context.WithCancel(ctx)
	upload := &chunkUpload{cancel: cancel, isDone: make(chan struct{})}
	file, first, end := f.file, len(f.saved.Chunks), int(f.stableSize/followedChunkSize)
	f.upload = upload
	f.follower.pipelines.Go(func() {
		defer close(upload.isDone)
		defer cancel()
		upload.added, _ = f.follower.saveChunks(ctx, file, first, end) // saveStableChunks repeats what is missing
	})
}

// finishUpload waits for the upload, if there is one.
func (f *followedFile) finishUpload() {
	if upload := f.upload; upload != nil {
		<-upload.isDone
		f.upload = nil
		f.addSavedChunks(upload.added)
	}
}

// cancelUpload precedes the discarding of the stable bytes.
func (f *followedFile) cancelUpload() {
	if f.upload != nil {
		f.upload.cancel()
		<-f.upload.isDone
		f.upload = nil
	}
}

func (f *followedFile) addSavedChunks(added chunkList) {
	if len(added.Chunks) > 0 {
		f.saved.Chunks, f.saved.Ranges = append(f.saved.Chunks, added.Chunks...), append(f.saved.Ranges, added.Ranges...)
		releasePrefix(f.file, int64(len(f.saved.Chunks))*followedChunkSize)
	}
}

func (f *followedFile) saveStableChunks(ctx context.Context) error {
	f.finishUpload()
	added, err := f.follower.saveChunks(ctx, f.file, len(f.saved.Chunks), int(f.stableSize/followedChunkSize))
	f.addSavedChunks(added)
	return err
}

// saveChunks saves the chunks [first, end) of file. After an error it returns the leading ones that are saved.
func (f *Follower) saveChunks(ctx context.Context, file *os.File, first, end int) (added chunkList, _ error) {
	const maxChunkCount = maxWindowSize / followedChunkSize
	for ; first < end; first += maxChunkCount {
		count := min(end-first, maxChunkCount)
		frames, hashes := make([][]byte, count), make([]event.Hash, count)
		err := parallel.RunWithLimit(ctx, count, uploadConcurrency, func(_ context.Context, index int) (err error) {
			frames[index], hashes[index], err = compressChunk(file, int64(first+index)*followedChunkSize, followedChunkSize)
			return err
		})
		if err != nil {
			return added, err
		}
		name, err := f.saveWindow(ctx, fileWindowTag, quorum.NewBytesContent(slices.Concat(frames...)))
		if err != nil {
			return added, err
		}
		offset := int64(0)
		for _, frame := range frames {
			added.Ranges, offset = append(added.Ranges, windowRange{name, offset, len(frame)}), offset+int64(len(frame))
		}
		added.Chunks = append(added.Chunks, hashes...)
	}
	return added, nil
}
