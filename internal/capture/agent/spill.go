package agent

// This file decides when the chunks of a ring move to spill files and back, and does that I/O outside the drain loop. See ring/spill.go.

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/capture/ring"
)

const (
	// spillSuffix names a script's two ring.SpillDirectories, in the ring directory and in the spool.
	spillSuffix = ".spill"
	// Spill files count toward the quota of the spool, and stop short of highWaterPercent, so that one bulk transfer refuses no script.
	spillPercent = 65
	// These bound the spills in progress. Once a ring is half full despite the direct ones, further ones use the page cache.
	maxDirectSpillCount, maxCachedSpillCount = 3, 2
	// maxLoadedChunkCount bounds the spilled chunks that are in memory.
	maxLoadedChunkCount = 1024
	spillRetryDelay     = time.Second
)

var errLittleFreeSpace = errors.New("less than 5% of the spool's file system is free")

// spillState belongs to one script.
type spillState struct {
	chargedSize int64 // its part of spool.usedSize
	// startTime is that of its latest spill.
	startTime      time.Time
	hasDirectories bool
}

// spiller is the state that the scripts of a host share. The drain loop owns it.
type spiller struct {
	directCount, cachedCount int
	scriptCount              int // of those that have spill files
	failureTime              time.Time
}

func (s *spiller) getCounter(isDirect bool) *int {
	if isDirect {
		return &s.directCount
	}
	return &s.cachedCount
}

func getSpillDirectories(pathPrefix, spoolDirectory string) ring.SpillDirectories {
	return ring.SpillDirectories{Headers: pathPrefix + spillSuffix, Data: filepath.Join(spoolDirectory, filepath.Base(pathPrefix)+spillSuffix)}
}

// startSpills keeps the ring of s at a quarter of its limit, or lower once a backlog is on disk anyway.
func (a *Agent) startSpills(s *script) {
	for {
		isDirect, threshold := a.spiller.directCount < maxDirectSpillCount, s.chunkLimit/4
		if !isDirect {
			threshold = s.chunkLimit / 2
		} else if s.spill.chargedSize != 0 && s.transfer.omittedSources == nil { // or else the shim would copy those files again
			threshold = s.chunkLimit / 16
		}
		if s.reader.GetUsedChunkCount() <= threshold || !a.maySpill(isDirect) || a.hasSpilledQuota(s) {
			break
		}
		spill := s.reader.BeginSpill(min(threshold/2, ring.MaxSpillChunkCount))
		if spill == nil {
			break
		}
		*a.spiller.getCounter(isDirect)++
		s.spill.startTime = time.Now()
		a.chargeSpillFiles(s, s.reader.GetSpillSize())
		go a.runSpill(s, spill, isDirect)
	}
	a.chargeSpillFiles(s, s.reader.GetSpillSize())
	// The rest of the quota is for the payloads that no file has, such as the ciphertext of this one.
	if sources := s.transfer.sources; sources != nil && s.spill.chargedSize > a.getSpillQuota()/10 {
		s.reader.SetOmittedInode(sources[len(sources)-1].inode)
	}
	a.removeObsoleteSpillFiles(s)
}

// hasSpilledQuota keeps the events that exceed ScriptQuota, which is charged as they are read, to one ring.
func (a *Agent) hasSpilledQuota(s *script) bool {
	return a.options.ScriptQuota != 0 && s.recordedSize+s.spill.chargedSize > a.options.ScriptQuota
}

func (a *Agent) getSpillQuota() int64 { return a.options.SpoolQuota / 100 * spillPercent }

func (a *Agent) removeObsoleteSpillFiles(s *script) {
	if paths := s.reader.TakeObsoletePaths(); paths != nil {
		go func() {
			for _, path := range paths {
				a.uploader.spool.removePath(path)
			}
		}()
	}
}

func (a *Agent) maySpill(isDirect bool) bool {
	spool := a.uploader.spool
	return !a.isStopping && (isDirect || a.spiller.cachedCount < maxCachedSpillCount) &&
		spool.usedSize.Load()+ring.MaxSpillChunkCount*ring.ChunkSize <= a.getSpillQuota() &&
		time.Since(a.spiller.failureTime) >= spillRetryDelay
}

func (a *Agent) runSpill(s *script, spill *ring.Spill, isDirect bool) {
	var status unix.Statfs_t
	err := unix.Statfs(a.options.SpoolDirectory, &status)
	if err == nil && status.Bavail < status.Blocks/20 { // the script may be writing to the same file system
		err = errLittleFreeSpace
	} else if err == nil {
		err = spill.WriteFile(isDirect)
	}
	a.submitTask(func() {
		*a.spiller.getCounter(isDirect)--
		if s.processes == nil {
			spill.Discard()
			go a.removeSpillFiles(s.pathPrefix)
			return
		}
		if err != nil {
			a.spiller.failureTime = time.Now()
			a.logger.Warn("cannot spill a ring, which may overflow", "run", s.Script.Run, "script", s.Script.Name, "error", err)
		}
		s.reader.FinishSpill(spill)
		a.startSpills(a.findFullestScript(s))
	})
}

// findFullestScript keeps one script from taking all spills.
func (a *Agent) findFullestScript(fullest *script) *script {
	for _, s := range a.scripts {
		if s.processes != nil && s.countClosedChunks()*fullest.chunkLimit > fullest.countClosedChunks()*s.chunkLimit {
			fullest = s
		}
	}
	return fullest
}

func (s *script) countClosedChunks() int { return s.reader.GetUsedChunkCount() - len(s.processes) }

// isSpillUrgent reports whether the spills of s need the processors that encoding and sending its events would take.
// A spill that waits for the disk needs none.
func (s *script) isSpillUrgent() bool {
	const maxCopyTime = 50 * time.Millisecond
	return s.spill.chargedSize != 0 && s.reader.GetUsedChunkCount() > s.chunkLimit/2 && time.Since(s.spill.startTime) < maxCopyTime
}

func (a *Agent) chargeSpillFiles(s *script, size int64) {
	switch {
	case size == s.spill.chargedSize:
		return
	case size == 0:
		a.spiller.scriptCount--
	case s.spill.chargedSize == 0:
		a.spiller.scriptCount++
	}
	a.uploader.spool.addUsedSize(size - s.spill.chargedSize)
	s.spill.chargedSize, s.spill.hasDirectories = size, true
}

// startLoad reads the next spilled chunks of p, and then drains it again.
func (a *Agent) startLoad(p *process) {
	const minCount, maxCount = 2, 32
	if p.isLoading {
		return
	}
	p.isLoading = true
	share := maxLoadedChunkCount / max(a.spiller.scriptCount, 1) / len(p.script.processes)
	load := p.source.BeginLoad(min(max(share, minCount), maxCount))
	go func() {
		err := retryRead(a.uploader.ctx, load.ReadFiles)
		a.submitTask(func() {
			if p.script.processes != nil {
				p.source.FinishLoad(load, err)
				p.isLoading, a.needsPass = false, true
				a.loadCount.Add(1)
			}
		})
	}()
}

func (a *Agent) removeSpillFiles(pathPrefix string) {
	directories := getSpillDirectories(pathPrefix, a.options.SpoolDirectory)
	a.logIfFailed("cannot remove spill files", errors.Join(os.RemoveAll(directories.Headers), os.RemoveAll(directories.Data)))
}

// removeOrphanedSpillFiles removes those whose ring is gone, as after a reboot.
func (a *Agent) removeOrphanedSpillFiles() {
	for _, directory := range []string{a.options.RingDirectory, a.options.SpoolDirectory} {
		entries, _ := os.ReadDir(directory) // both have just been listed
		for _, entry := range entries {
			pathPrefix, isSpill := strings.CutSuffix(filepath.Join(a.options.RingDirectory, entry.Name()), spillSuffix)
			if !isSpill {
				continue
			}
			if _, err := os.Lstat(pathPrefix + ringSuffix); errors.Is(err, os.ErrNotExist) {
				a.removeSpillFiles(pathPrefix)
			}
		}
	}
}
