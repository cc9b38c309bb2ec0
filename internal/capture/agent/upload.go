package agent

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"reprise/internal/capture/segment"
	"reprise/internal/model/event"
	"reprise/internal/storage/quorum"
)

// maxEncoderCount bounds the concurrent compressions, each of which holds several megabytes.
const maxEncoderCount = 4

// uploader is what the streams of an agent share.
type uploader struct {
	ctx     context.Context
	stores  *quorum.Client
	spool   *spool
	logger  *slog.Logger
	metrics *metrics
	lease   *leaseHolder // may be nil

	goroutines   sync.WaitGroup
	encoderSlots chan struct{}
	chains       chainBudget
	templates    templateSet
	// mayUseTemplates says that every store which has answered can seal such segments.
	mayUseTemplates atomic.Bool
	// allowsEarlyExpiry is set once listings show the minimum retention (early_expiry.go).
	allowsEarlyExpiry atomic.Bool
	memorySize        atomic.Int64 // the sum over all streams
	// volatileCount is the number of uploads that are neither saved nor spooled.
	volatileCount atomic.Int64
	progressCount atomic.Int64 // see progressReader
	// See openForUpload.
	hasAnyTransfer atomic.Bool
	pacingMutex    sync.Mutex
}

// upload is one element of a stream's queue: a batch, or a spool file of several.
type upload struct {
	// The creator of a batch sets these. An upload without ranges and metadata is a
	// heartbeat, unless isRegistrationOnly is set.
	metadata           segment.Metadata
	ranges             []*segment.RangeEncoder
	isRegistrationOnly bool
	registrationPath   string          // of the file that has the script of such an upload
	scripts            []*event.Script // registered, if the stream has not done so, before the segments
	blobs              []*blob         // all that the segments name, or until file is loaded, those in the spool
	needsNewLinks      bool            // an expiry in progress may remove the stream's earlier links
	isFromEarlierAgent bool            // a refusal that may already have been saved
	memorySize         int
	blobSize           int         // the part of memorySize that remains after encoding
	accessTimes        accessTimes // empty in a recovered file
	// onDurable is called once the upload is saved or spooled, in the order of the queue.
	onDurable func()
	// onFinished are called once the upload is saved, or was lost with its spool file.
	onFinished []func(isSaved bool)

	creationTime time.Time
	// spooledScripts are the scripts of a file that this agent has written, for the heartbeats while it waits.
	spooledScripts []*event.Script
	template       *template // of its only segment, or nil
	isBlobLost     map[event.Hash]bool
	segments       [][]byte   // nil while they are only in file
	file           *spoolFile // nil unless the upload was spooled
	// appendedCount is how many of the segments of file were appended before they were spooled.
	appendedCount int
	isAppended    bool
	isDamaged     bool   // file has lost segments
	endLength     uint64 // the stream's length after the last appended segment
	batchCount    int    // how many calls of addUpload the upload stands for
}

// encodeUpload turns the ranges of a batch into its segment.
func (u *uploader) encodeUpload(run string, batch *upload) {
	if batch.isRegistrationOnly || batch.file != nil || batch.segments != nil {
		return
	}
	u.encoderSlots <- struct{}{}
	encoded, err := segment.Encode(&batch.metadata, batch.ranges)
	<-u.encoderSlots
	if err == nil { // a segment that no store accepts would block its stream
		err = quorum.Segment{Data: encoded}.Validate()
	}
	if err != nil {
		u.logger.Error("cannot encode a segment; its run will show a gap", "run", run, "error", err)
	} else {
		batch.segments = [][]byte{encoded}
	}
	for _, encoder := range batch.ranges {
		const maxPooledSize = 512 << 10
		if encoder.GetSize() <= maxPooledSize {
			encoderPool.Put(encoder)
		}
	}
	batch.ranges = nil
}

// unloadFile frees what loadUpload can read again.
func (batch *upload) unloadFile() {
	if batch.file != nil && !batch.isDamaged {
		batch.segments, batch.scripts = nil, nil
	}
}

func (batch *upload) getSegmentSize() (size int) {
	for _, encoded := range batch.segments {
		size += len(encoded)
	}
	return size
}
