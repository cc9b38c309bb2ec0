package recording

// The outline of a run is its manifest without children and references. It shows which scripts have started, ended
// and failed, and its size does not grow with the run's processes. A checkpoint starts with the scans that it needs.

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"time"

	"reprise/internal/base/retry"
	"reprise/internal/model/event"
	"reprise/internal/recording/cache"
	"reprise/internal/storage/quorum"
)

const (
	// outlineMagic precedes the size, the SHA-256 and the bytes of a zstd frame with the gob of the outline's scans.
	outlineMagic      = "\x00outline1\n"
	outlineHeaderSize = len(outlineMagic) + 4 + sha256.Size
	// outlineReadSize is that of the first read, which has the outline of a few thousand scripts.
	outlineReadSize = 256 << 10
)

var errNoOutline = errors.New("the checkpoint does not start with an outline")

// reduceToOutline returns a scan that shares memory with s, and to which further segments can be added.
func (s *streamScan) reduceToOutline() *streamScan {
	reduced := newStreamScan(s.Stream.StreamKey)
	reduced.Stream, reduced.Chain, reduced.hasBacklog = s.Stream, s.Chain, s.hasBacklog
	reduced.Scripts, reduced.Refusals, reduced.LostChildren = s.Scripts, s.Refusals, s.LostChildren
	for key, process := range s.Processes {
		if key.Number <= event.RootProcess {
			root := *process
			root.Forks, root.Waits, root.ImpliedGaps = nil, nil, nil
			reduced.Processes[key] = &root
		}
	}
	return reduced
}

func reduceToOutline(scans map[string]*streamScan) map[string]*streamScan {
	reduced := make(map[string]*streamScan, len(scans))
	for name, scan := range scans {
		reduced[name] = scan.reduceToOutline()
	}
	return reduced
}

func encodeOutline(scans map[string]*streamScan) ([]byte, error) {
	encoded, err := encodeGob(reduceToOutline(scans))
	frame := getChunkCompressor().EncodeAll(encoded, nil)
	hash := sha256.Sum256(frame)
	return slices.Concat(binary.BigEndian.AppendUint32([]byte(outlineMagic), uint32(len(frame))), hash[:], frame), err
}

// getOutlineSize returns the size of the outline with which a checkpoint starts, or 0.
func getOutlineSize(prefix []byte) int {
	if len(prefix) < outlineHeaderSize || !bytes.HasPrefix(prefix, []byte(outlineMagic)) {
		return 0
	}
	return outlineHeaderSize + int(binary.BigEndian.Uint32(prefix[len(outlineMagic):]))
}

func decodeOutline(prefix []byte) (scans map[string]*streamScan, _ error) {
	size := getOutlineSize(prefix)
	if size == 0 || size > len(prefix) {
		return nil, errNoOutline
	}
	frame := prefix[outlineHeaderSize:size]
	if sha256.Sum256(frame) != [sha256.Size]byte(prefix[outlineHeaderSize-sha256.Size:]) {
		return nil, cache.ErrHashMismatch
	}
	return decodeShard(frame)
}

// readOutline returns the scans of the outline in checkpoint.
func (s *runScanner) readOutline(ctx context.Context, checkpoint quorum.Object) (map[string]*streamScan, error) {
	prefix := make([]byte, min(checkpoint.GetContentSize(), outlineReadSize))
	_, err := s.client.ReadDerived(ctx, checkpoint.Run, checkpoint.Name, prefix, 0)
	if size := getOutlineSize(prefix); err == nil && size > len(prefix) && size <= int(checkpoint.GetContentSize()) {
		prefix = make([]byte, size)
		_, err = s.client.ReadDerived(ctx, checkpoint.Run, checkpoint.Name, prefix, 0)
	}
	if err != nil {
		return nil, err
	}
	return decodeOutline(prefix)
}

// scanOutline returns the outline of run, in which every stream is live. It is nil if an agent holds back events.
// A running script that patterns select may have ended unheard, so as in waitForEnds its streams must first grow.
// The outline is nil if one stays silent.
func (c *Catalog) scanOutline(ctx context.Context, run *quorum.Run, patterns []string) (*Manifest, error) {
	sealer, startTime := c.newSealer(1), time.Now()
	sealer.scanners[0].isOutline = true
	firstLengths := map[string]uint64{}
	for _, stream := range run.Streams {
		firstLengths[stream.Name] = stream.Length
	}
	runs, err := sealer.loadCheckpoints(ctx, []*quorum.Run{run})
	for elapsed := time.Duration(0); err == nil; {
		if err = sealer.scanRuns(ctx, runs); err != nil || sealer.hasBacklog(isAlwaysLive) {
			break
		}
		outline := sealer.buildOutline(isAlwaysLive)
		ifGrownAreLive := sealer.buildOutline(func(stream *Stream) bool {
			return elapsed >= c.timeouts.settle && stream.SegmentCount > firstLengths[stream.Name]
		})
		if outline.countRunningScripts(patterns) == ifGrownAreLive.countRunningScripts(patterns) {
			return outline, nil
		} else if elapsed >= c.timeouts.silence {
			break
		}
		err = retry.SleepFor(ctx, max(pollInterval, c.timeouts.settle-time.Since(startTime)))
		if elapsed = time.Since(startTime); err == nil {
			runs, err = c.getRuns(ctx, getRunNames(runs))
		}
	}
	return nil, err
}

// countRunningScripts counts those of an outline in which patterns select a process.
func (m *Manifest) countRunningScripts(patterns []string) (count int) {
	roots := m.listProcesses()
	for _, pattern := range patterns {
		scriptPattern, _, _ := strings.Cut(pattern, "/")
		indexes, _ := SelectProcesses(roots, []string{scriptPattern}) // meetsRequirements rejects a pattern without a match
		for _, index := range indexes {
			if m.Processes[index].isRunning() {
				count++
			}
		}
	}
	return count
}
