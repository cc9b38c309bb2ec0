package recording

// A command asks the follower for a new recording with the record repack/next/PREVIOUS, where PREVIOUS is the ID of
// findLatestSeal. All commands that wait at one time therefore make the same request. The follower saves
// repack/next/PREVIOUS/NUMBER at every progressInterval, and then repack/next/PREVIOUS/sealed/ID.

import (
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise/internal/base/retry"
	"reprise/internal/model/event"
	"reprise/internal/storage/quorum"
)

const (
	sealRequestPrefix = repackPrefix + "next/"
	// sealedSuffix precedes the ID of the new recording, which is zero if the follower could not seal one.
	sealedSuffix = "/sealed/"
)

// requestSeal returns the manifest that the follower of run seals, and a snapshot that lists it.
// Both are nil after any failure, since the caller can seal the run itself.
func (c *Catalog) requestSeal(ctx context.Context, run *quorum.Run) (sealed *sealedManifest, later *quorum.Run) {
	previous := findLatestSeal(run)
	if previous.Recording != (Hash{}) && !previous.IsRunning { // the follower has probably ended
		return nil, nil
	}
	id := c.awaitSeal(ctx, run, sealRequestPrefix+previous.Recording.String())
	if id == (Hash{}) {
		return nil, nil
	}
	var tasks errgroup.Group
	tasks.Go(func() (err error) {
		sealed, err = c.fetchManifest(ctx, event.Hash(id))
		return err
	})
	tasks.Go(func() (err error) {
		later, err = c.client.GetRun(ctx, run.Name)
		return err
	})
	if tasks.Wait() != nil || !slices.Equal(sealed.Runs, []string{run.Name}) || !hasManifest(later, id) {
		return nil, nil
	}
	return sealed, later
}

// awaitSeal saves request, and returns the ID in its answer. That is zero if the follower shows no progress.
func (c *Catalog) awaitSeal(ctx context.Context, run *quorum.Run, request string) (id Hash) {
	names, progress := run.ListRecordNames(), c.newFollowerProgress(request, c.timeouts.publication)
	for err := error(nil); err == nil && !progress.hasStalled(names); {
		if answers := selectNames(names, request+sealedSuffix); len(answers) > 0 {
			if id.UnmarshalText([]byte(strings.TrimPrefix(answers[len(answers)-1], request+sealedSuffix))) != nil {
				return Hash{}
			}
			return id
		}
		names, err = c.pollRequest(ctx, run.Name, request, names, progress)
	}
	return Hash{}
}

// pollRequest saves the record request unless names has it, and returns the next names of the run's records.
func (c *Catalog) pollRequest(
	ctx context.Context, runName, request string, names []string, progress *followerProgress,
) (_ []string, err error) {
	if slices.Contains(names, request) {
		const waitDivisor = 30 // a listing of a large run has over 100 kB
		delay := min(max(time.Since(progress.startTime)/waitDivisor, requestPollInterval), maxRequestPollInterval)
		err = retry.SleepFor(ctx, delay)
	} else {
		err = c.client.PutRecord(ctx, runName, request, nil)
	}
	if err != nil {
		return nil, err
	}
	return c.client.ListRecordNames(ctx, runName)
}

// followerProgress observes the records with which a follower shows that it works on a request.
type followerProgress struct {
	request                           string
	timeout                           time.Duration
	startTime, progressTime, deadline time.Time
	recordCount                       int
}

func (c *Catalog) newFollowerProgress(request string, maxDuration time.Duration) *followerProgress {
	now := time.Now()
	return &followerProgress{
		request: request, timeout: c.timeouts.follower, startTime: now, progressTime: now, deadline: now.Add(maxDuration),
	}
}

// hasStalled takes the latest names of the run's records.
func (p *followerProgress) hasStalled(names []string) bool {
	timeout := p.timeout
	count := len(selectNames(names, p.request+"/")) - len(selectNames(names, p.request+awaitedSuffix))
	if count > p.recordCount {
		p.progressTime, p.recordCount = time.Now(), count
	} else if count > 0 {
		timeout += 2 * progressInterval
	}
	return time.Since(p.progressTime) > timeout || time.Now().After(p.deadline)
}

// noteSealRequests is the part of noteRequests for new recordings. They follow the requests of existing ones.
func (f *Follower) noteSealRequests(run *quorum.Run) {
	for _, name := range selectNames(run.ListRecordNames(), sealRequestPrefix) {
		request := followerRequest{isSeal: true}
		if request.recording.UnmarshalText([]byte(strings.TrimPrefix(name, sealRequestPrefix))) != nil {
			continue
		}
		if _, isKnown := f.requests[request]; !isKnown && !hasRecord(run, name+sealedSuffix) {
			if f.requests[request] = (&Summary{SegmentCount: math.MaxUint64}); f.interruptIdleWork != nil {
				f.interruptIdleWork()
			}
		}
	}
}

// serveSealRequest seals the run as a command would, and adds the request to publish the recording.
func (f *Follower) serveSealRequest(ctx context.Context, request followerRequest) error {
	var id Hash
	sealed, err := f.sealForCommands(ctx)
	if err == nil {
		id = Hash(sealed.id)
		f.requestPublication(sealed, false)
	}
	f.mutex.Lock()
	f.requests[request] = nil
	f.mutex.Unlock()
	answer := request.getRecordName() + sealedSuffix + id.String()
	return errors.Join(err, f.catalog.client.PutRecord(ctx, f.runName, answer, nil))
}

// requestPublication follows a seal by the follower itself. isOptional says that no command has asked for it.
func (f *Follower) requestPublication(sealed *sealedManifest, isOptional bool) {
	summary := Summary{Recording: Hash(sealed.id)}
	for _, stream := range sealed.Streams {
		summary.SegmentCount += stream.SegmentCount
	}
	f.lastSealed, f.sealTime, f.sealer.counted = sealed, time.Now(), newEndedScripts(sealed)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	request := followerRequest{recording: summary.Recording}
	if _, isKnown := f.requests[request]; !isKnown {
		if isOptional {
			f.optional[summary.Recording] = &optionalPublication{}
		}
		if f.requests[request] = &summary; f.interruptIdleWork != nil {
			f.interruptIdleWork()
		}
	}
}

func (f *Follower) sealForCommands(ctx context.Context) (*sealedManifest, error) {
	run, err := f.catalog.getVerifiedRun(ctx, f.runName)
	if err == nil {
		err = f.scanRun(ctx, run)
	}
	if err != nil {
		return nil, err
	}
	return f.sealer.sealForPublication(ctx, run, true)
}
