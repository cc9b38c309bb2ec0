package recording

// A checkpoint of a run's scans is their outline, shardedMagic and the gob of a list of zstd frames, each of which has
// the gob of some scans by stream name. They are coded on all cores. Release 0.4.0 saved the gob of all scans.

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/klauspost/compress/zstd"

	"reprise/internal/base/parallel"
	"reprise/internal/recording/archive"
	"reprise/internal/recording/cache"
	"reprise/internal/storage/quorum"
)

const (
	// checkpointPrefix starts the name of a derived object: prefix, scanned bytes, "-", SHA-256.
	checkpointPrefix = "scan1/"
	// checkpointInterval is how many bytes of segments a scan covers before it is worth saving.
	checkpointInterval = 4 << 20
	// A command saves one only if it has also scanned commandCheckpointFactor times the size of the last, since its user waits for that.
	commandCheckpointFactor = 64
	shardedMagic            = "\x00scans2\n"
	// shardProcessCount is the least number of processes in any shard but the last.
	shardProcessCount = 2048
)

var getShardDecompressor = sync.OnceValue(func() *zstd.Decoder {
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(archive.MaxBlobSize))
	if err != nil {
		panic(err) // the options are constant
	}
	return decoder
})

func (s *runScanner) encodeCheckpoint(ctx context.Context) ([]byte, error) {
	var shards []map[string]*streamScan
	processCount := shardProcessCount
	for _, scan := range s.listScans() {
		if processCount >= shardProcessCount {
			shards, processCount = append(shards, map[string]*streamScan{}), 0
		}
		shards[len(shards)-1][scan.Stream.Name], processCount = scan, processCount+len(scan.Processes)
	}
	frames, err := parallel.MapSlice(ctx, shards, func(_ context.Context, shard map[string]*streamScan) ([]byte, error) {
		encoded, err := encodeGob(shard)
		return getChunkCompressor().EncodeAll(encoded, nil), err
	})
	if err != nil {
		return nil, err
	}
	outline, outlineErr := encodeOutline(s.scans)
	encoded, err := encodeGob(frames)
	return slices.Concat(outline, []byte(shardedMagic), encoded), errors.Join(outlineErr, err)
}

func decodeShard(frame []byte) (shard map[string]*streamScan, _ error) {
	content, err := getShardDecompressor().DecodeAll(frame, nil)
	if err == nil {
		err = decodeGob(content, &shard)
	}
	return shard, err
}

func decodeCheckpoint(ctx context.Context, encoded []byte) (scans map[string]*streamScan, _ error) {
	encoded, isSharded := bytes.CutPrefix(encoded[min(getOutlineSize(encoded), len(encoded)):], []byte(shardedMagic))
	if !isSharded {
		err := decodeGob(encoded, &scans)
		return scans, err
	}
	var frames [][]byte
	if err := decodeGob(encoded, &frames); err != nil {
		return nil, err
	}
	shards, err := parallel.MapSlice(ctx, frames, func(_ context.Context, frame []byte) (map[string]*streamScan, error) {
		return decodeShard(frame)
	})
	scans = map[string]*streamScan{}
	for _, shard := range shards {
		maps.Copy(scans, shard)
	}
	return scans, err
}

func listCheckpoints(run *quorum.Run) []quorum.Object {
	return slices.DeleteFunc(slices.Clone(run.Derived), func(derived quorum.Object) bool { return !strings.HasPrefix(derived.Name, checkpointPrefix) })
}

// needsCheckpoint reports whether the run has grown by interval bytes since its latest checkpoint, and by the size of that.
func needsCheckpoint(run *quorum.Run, interval uint64) bool {
	var size, checkpointSize uint64
	for _, stream := range run.Streams {
		size += stream.Size
	}
	if checkpoints := listCheckpoints(run); len(checkpoints) > 0 {
		latest := checkpoints[len(checkpoints)-1]
		_, _ = fmt.Sscanf(latest.Name, checkpointPrefix+"%d-", &checkpointSize)
		interval = max(interval, latest.Size)
	}
	return size >= checkpointSize+interval
}

// loadCheckpoint sets the scans to those of the latest checkpoint that are prefixes of the run's streams.
// A checkpoint is an optimization, so after an error they are empty and usable.
func (s *runScanner) loadCheckpoint(ctx context.Context, run *quorum.Run) error {
	s.scans = map[string]*streamScan{}
	checkpoints := listCheckpoints(run)
	if len(checkpoints) == 0 {
		return nil
	}
	latest := checkpoints[len(checkpoints)-1]
	saved, err := s.readCheckpoint(ctx, latest)
	if err != nil {
		return err
	}
	for _, stream := range run.Streams {
		scan := saved[stream.Name]
		if scan != nil && scan.restoreSizes() &&
			(scan.Stream.SegmentCount < stream.Length || bytes.Equal(scan.Stream.Head[:], stream.Head[:])) {
			s.scans[stream.Name] = scan
		}
	}
	s.checkpointSize, s.encodedCheckpointSize = s.getScannedSize(), latest.Size
	return nil
}

func (s *runScanner) readCheckpoint(ctx context.Context, checkpoint quorum.Object) (map[string]*streamScan, error) {
	if s.isOutline {
		if scans, err := s.readOutline(ctx, checkpoint); !errors.Is(err, errNoOutline) {
			return scans, err
		}
	}
	if err := processBudget.Load().checkSize(textMemoryFactor * uint64(checkpoint.GetContentSize())); err != nil {
		return nil, err
	}
	encoded := make([]byte, checkpoint.GetContentSize())
	if _, err := s.client.ReadDerived(ctx, checkpoint.Run, checkpoint.Name, encoded, 0); err != nil {
		return nil, err
	} else if !strings.HasSuffix(checkpoint.Name, Hash(sha256.Sum256(encoded)).String()) {
		return nil, cache.ErrHashMismatch
	}
	return decodeCheckpoint(ctx, encoded)
}

// loadCheckpoints returns runs, with a new snapshot of each whose checkpoint has been replaced since it was listed.
// A store does that every few seconds, and without one a command would read the headers of the whole run.
func (s *sealer) loadCheckpoints(ctx context.Context, runs []*quorum.Run) ([]*quorum.Run, error) {
	const maxAttemptCount = 3
	runs = slices.Clone(runs)
	return runs, forEach(ctx, len(runs), func(ctx context.Context, index int) (err error) {
		for attemptCount := 1; err == nil && (attemptCount > 1 || s.scanners[index].scans == nil); attemptCount++ {
			included, _ := s.excludeStreams(runs[index])
			if !errors.Is(s.scanners[index].loadCheckpoint(ctx, included), quorum.ErrNotFound) || attemptCount == maxAttemptCount {
				break
			}
			runs[index], err = s.catalog.client.GetRun(ctx, runs[index].Name)
		}
		return err
	})
}

// saveCheckpoint replaces the run's checkpoints if the scans have advanced far beyond them.
func (s *runScanner) saveCheckpoint(ctx context.Context, interval uint64) error {
	scannedSize := s.getScannedSize()
	// The stores refuse the checkpoint of a limited reader, and would log a denial.
	if scannedSize < s.checkpointSize+interval || !s.run.IsVerified || s.client.GetScope() != "" {
		return nil
	}
	encoded, err := s.encodeCheckpoint(ctx)
	if err != nil {
		return err
	}
	name := fmt.Sprintf("%s%020d-%x", checkpointPrefix, scannedSize, sha256.Sum256(encoded))
	if err := s.client.PutDerived(ctx, s.run.Name, name, quorum.NewBytesContent(encoded)); err != nil {
		return err
	}
	s.checkpointSize = scannedSize
	// A reader may not remove anything; the stores' next checkpoint replaces its own.
	if err := s.client.RemoveObjects(ctx, listCheckpoints(s.run)); !errors.Is(err, quorum.ErrDenied) {
		return err
	}
	return nil
}

// getCommandInterval returns the interval of saveCheckpoint for a command, given that for the stores.
func (s *runScanner) getCommandInterval(interval uint64) uint64 {
	return interval * max(1, commandCheckpointFactor*s.encodedCheckpointSize/checkpointInterval)
}
