package startindex

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/semaphore"

	"reprise/internal/analysis/summarize"
	"reprise/internal/analysis/traffic"
	"reprise/internal/base/parallel"
	"reprise/internal/model/event"
	"reprise/internal/recording"
	"reprise/internal/recording/activity"
	"reprise/internal/recording/causes"
	"reprise/internal/storage/quorum"
)

const (
	// Reading a run is mostly waiting for the stores. One of more than maxTinySize takes largeSlotCount of the slots.
	examineSlotCount, largeSlotCount, maxTinySize = 32, 8, 256 << 10
	maxTinyDuration                               = 10 * time.Millisecond
	// A run with more new bytes or streams than these is left to the slow queue.
	maxQuickSize, maxQuickStreamCount = 2 << 20, 64
)

// Request is a batch of work for an Examiner.
type Request struct {
	// Runs are sorted by name.
	Runs []RunRequest
	// AllowsLargeRuns is false in the queue that must not be delayed.
	AllowsLargeRuns bool
	// Subjects, if there are any, ask for Response.Selections instead. RunStarts has all starts of their runs, by name.
	Subjects  []*activity.Summary
	RunStarts map[string][]activity.StartID
}

// RunRequest asks for the summaries of a run that Groups lacks.
type RunRequest struct {
	Name   string
	Groups []Group
	// SkipsEvents follows attempts that have crashed or hung.
	SkipsEvents bool
}

// Group describes a recording.StreamGroup that has been summarized.
type Group struct {
	// Tags are hashes of the name and the content of each stream.
	Tags []uint64
	// ScriptTags are hashes of the IDs of its scripts and steps, and of their callers.
	ScriptTags []uint64
	StartIDs   []activity.StartID
	// IsOpen says that some process has no end.
	IsOpen bool
}

// Response is the answer to a Request.
type Response struct {
	Reports []Report
	// Selections has an element for each of Request.Subjects.
	Selections []SelectionReport
}

// SelectionReport is the causal set of one subject.
type SelectionReport struct {
	causes.Selection
	// Error is empty if Selection is valid.
	Error string
}

// CauseSelector selects causal sets as why does. Package crossrun implements it.
type CauseSelector interface {
	SelectStoredCauses(context.Context, *activity.Summary, causes.Options) (*causes.Selection, error)
	Close() error
}

// Report is the state of a run.
type Report struct {
	// Error is empty if the other fields are valid.
	Error string
	// IsLarge says that the run needs Request.AllowsLargeRuns. Without that, no other field is set.
	IsLarge bool
	// Groups are all that the run has, and Summaries those of the groups that were read.
	Groups    []Group
	Summaries []*activity.Summary
	Duration  time.Duration
	MarkCount int
	// DecodingError says why some of Summaries are coarse although their streams are small.
	DecodingError string
}

// Examiner reads runs. Its calls must not overlap.
type Examiner interface {
	Examine(ctx context.Context, request *Request) (*Response, error)
}

// LocalExaminer is the Examiner that decodes in the calling process.
type LocalExaminer struct {
	Catalog  *recording.Catalog
	Services []traffic.Service
	// NewSelector serves one request with Subjects.
	NewSelector func(*recording.Catalog, summarize.References) CauseSelector

	references    summarize.References
	referenceTime time.Time
}

// Examine implements Examiner.
func (e *LocalExaminer) Examine(ctx context.Context, request *Request) (*Response, error) {
	if e.updateReferences(ctx); len(request.Subjects) > 0 {
		return e.selectCauses(ctx, request)
	}
	var names []string
	for _, run := range request.Runs {
		names = append(names, run.Name)
	}
	runs, err := listNamedRuns(ctx, e.Catalog.GetOptions().Client, names)
	if err != nil {
		return nil, err
	}
	response := &Response{Reports: make([]Report, len(runs))}
	slots := semaphore.NewWeighted(examineSlotCount)
	return response, parallel.RunWithLimit(ctx, len(runs), examineSlotCount, func(ctx context.Context, index int) error {
		weight := int64(1)
		if sumStreamSizes(runs[index]) > maxTinySize {
			weight = largeSlotCount
		}
		if err := slots.Acquire(ctx, weight); err != nil {
			return err
		}
		defer slots.Release(weight)
		report, startTime := &response.Reports[index], time.Now()
		if err := e.examineRun(ctx, runs[index], &request.Runs[index], request.AllowsLargeRuns, report); err != nil {
			*report = Report{Error: err.Error()}
		}
		// A run rests in proportion to this. The time for which a tiny one has shared the processors is not its cost.
		if report.Duration = time.Since(startTime); weight == 1 && len(runs) > 1 {
			report.Duration = min(report.Duration, maxTinyDuration)
		}
		return nil
	})
}

// listNamedRuns takes sorted names, and lists no data of records.
func listNamedRuns(ctx context.Context, client *quorum.Client, names []string) (runs []*quorum.Run, err error) {
	err = client.ScanNamedRuns(ctx, names, nil, func(listed []*quorum.Run, _ bool) { runs = append(runs, listed...) })
	return runs, err
}

func computeTag(streamName string, head [32]byte) uint64 {
	return xxhash.Sum64String(streamName + string(head[:]))
}

// splitGroups returns those of known that run still has as they were, and a copy of run with only the other streams.
// A new stream may continue any open group. If it continues another, only its scan shows that.
func splitGroups(run *quorum.Run, known []Group, rereadsOpenGroups bool) (unchanged []Group, rest *quorum.Run) {
	isListed, isCovered := map[uint64]bool{}, map[uint64]bool{}
	for _, stream := range run.Streams {
		isListed[computeTag(stream.Name, stream.Head)] = true
	}
	for _, group := range known {
		if group.IsOpen && rereadsOpenGroups || slices.ContainsFunc(group.Tags,
			func(tag uint64) bool { return !isListed[tag] }) {
			continue
		}
		unchanged = append(unchanged, group)
		for _, tag := range group.Tags {
			isCovered[tag] = true
		}
	}
	rest = new(*run)
	rest.Streams = slices.DeleteFunc(slices.Clone(run.Streams), func(stream quorum.Object) bool {
		return isCovered[computeTag(stream.Name, stream.Head)]
	})
	if len(rest.Streams) > 0 && !rereadsOpenGroups {
		return splitGroups(run, known, true)
	}
	return unchanged, rest
}

func sumStreamSizes(run *quorum.Run) (size uint64) {
	for _, stream := range run.Streams {
		size += stream.Size
	}
	return size
}

func isLarge(run *quorum.Run) bool {
	return sumStreamSizes(run) > maxQuickSize || len(run.Streams) > maxQuickStreamCount
}

func (e *LocalExaminer) examineRun(
	ctx context.Context, run *quorum.Run, request *RunRequest, allowsLargeRun bool, report *Report,
) error {
	// A run whose objects are all in groups that answer is read without the others.
	isOwn := slices.ContainsFunc(run.Streams, e.Catalog.GetOptions().Client.IsInOwnGroup)
	if !run.IsVerified && (len(run.AbsentGroups) == 0 || len(run.Streams) == 0 ||
		len(run.Streams) < countStreams(request.Groups) || !isOwn && len(request.Groups) > 0) {
		return quorum.ErrNoQuorum // the others may be in an absent group
	} else if !isOwn {
		return nil
	}
	hasSeal := recording.HasSeal(run)
	unchanged, rest := splitGroups(run, request.Groups, hasSeal)
	*report = Report{MarkCount: recording.CountMarks(run), IsLarge: isLarge(rest)}
	if report.IsLarge && !allowsLargeRun {
		return nil
	}
	err := e.Catalog.VisitStreamGroups(ctx, rest, !request.SkipsEvents, func(streams recording.StreamGroup) error {
		return e.addGroup(ctx, run, streams, report)
	})
	if err != nil {
		return err
	}
	// A repeated end or a late step belongs to a script that has ended. Alone it would replace that script's summary.
	if others := listUnrelatedGroups(unchanged, report.Groups); len(others) < len(unchanged) {
		return e.examineRun(ctx, run, &RunRequest{Groups: others, SkipsEvents: request.SkipsEvents}, allowsLargeRun, report)
	}
	report.Groups = append(unchanged, report.Groups...)
	if !run.IsVerified && len(listStartIDs(report.Groups)) < len(listStartIDs(request.Groups)) {
		return quorum.ErrNoQuorum
	} else if !hasSeal || !slices.ContainsFunc(report.Groups, func(group Group) bool { return group.IsOpen }) {
		return nil
	}
	return e.closeLostStarts(ctx, run.Name, report.Summaries)
}

func countStreams(groups []Group) (count int) {
	for _, group := range groups {
		count += len(group.Tags)
	}
	return count
}

// listUnrelatedGroups returns those of groups that share no script with added.
func listUnrelatedGroups(groups, added []Group) []Group {
	isAdded := map[uint64]bool{}
	for _, group := range added {
		for _, tag := range group.ScriptTags {
			isAdded[tag] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(groups), func(group Group) bool {
		return slices.ContainsFunc(group.ScriptTags, func(tag uint64) bool { return isAdded[tag] })
	})
}

// addGroup adds streams, which are of run, and their summaries to report.
func (e *LocalExaminer) addGroup(
	ctx context.Context, run *quorum.Run, streams recording.StreamGroup, report *Report,
) (err error) {
	var summaries []*activity.Summary
	if streams.Log != nil {
		if summaries, err = e.decodeGroup(ctx, streams); ctx.Err() != nil || errors.Is(err, quorum.ErrNoQuorum) {
			return cmp.Or(err, ctx.Err())
		} else if err != nil {
			report.DecodingError = err.Error()
		}
	}
	if streams.Log == nil || err != nil {
		summaries = summarize.ListCoarseSummaries(streams.Manifest)
	}
	isDuplicate := e.isInAnotherGroup(run, streams.Manifest)
	for _, summary := range summaries {
		summary.IsDuplicate = isDuplicate
		// It may not be read again for a while.
		if report.IsLarge && summary.Outcome == activity.OutcomeOpen && !summary.IsCoarse {
			summarize.AddCoarseTail(summary)
		}
	}
	report.Groups = append(report.Groups, newGroup(streams.Manifest, summaries))
	report.Summaries = append(report.Summaries, summaries...)
	return nil
}

// isInAnotherGroup examines the first stream of manifest. Each group of stores indexes all of a run of which it has a
// stream.
func (e *LocalExaminer) isInAnotherGroup(run *quorum.Run, manifest *recording.Manifest) bool {
	if len(manifest.Streams) == 0 {
		return false
	}
	index, isListed := slices.BinarySearchFunc(run.Streams, manifest.Streams[0].Name,
		func(stream quorum.Object, name string) int {
			return strings.Compare(stream.Name, name)
		})
	return isListed && !e.Catalog.GetOptions().Client.IsInOwnGroup(run.Streams[index])
}

func newGroup(manifest *recording.Manifest, summaries []*activity.Summary) (group Group) {
	for _, stream := range manifest.Streams {
		group.Tags = append(group.Tags, computeTag(stream.Name, stream.Head))
	}
	for _, summary := range summaries {
		group.StartIDs = append(group.StartIDs, summary.ID)
	}
	group.IsOpen = manifest.IsRunning()
	for _, script := range manifest.Scripts {
		group.IsOpen = group.IsOpen || script.StartTime.IsZero() // a registration may arrive after the events
		for _, id := range []event.ScriptID{script.ID, script.Caller} {
			if id != (event.ScriptID{}) {
				group.ScriptTags = append(group.ScriptTags, xxhash.Sum64(id[:]))
			}
		}
	}
	slices.Sort(group.ScriptTags)
	group.ScriptTags = slices.Compact(group.ScriptTags)
	return group
}

func (e *LocalExaminer) decodeGroup(
	ctx context.Context, streams recording.StreamGroup,
) (summaries []*activity.Summary, err error) {
	defer func() { // a crash would delay every other run of the batch
		if reason := recover(); reason != nil {
			err = fmt.Errorf("a decoder has panicked: %v", reason)
		}
	}()
	summarizer := summarize.New(streams.Log, e.Services)
	for _, rootIndex := range summarizer.ListScripts() {
		summary, err := summarizer.SummarizeScript(ctx, rootIndex,
			summarize.Options{Resources: streams.Manifest.Resources, References: e.references})
		if err != nil {
			return nil, err
		}
		summaries = append(summaries, summary)
	}
	return summaries, nil
}

// closeLostStarts ends the open starts of a run that has been sealed without a running script.
func (e *LocalExaminer) closeLostStarts(ctx context.Context, name string, summaries []*activity.Summary) error {
	run, err := e.Catalog.GetOptions().Client.GetRun(ctx, name)
	if err != nil {
		return err
	}
	if status := recording.DescribeRun(run); !status.IsSealed || status.IsRunning {
		return nil
	}
	for _, summary := range summaries {
		if summary.Outcome == activity.OutcomeOpen {
			summary.Outcome, summary.HasGap, summary.HasLostCalls = activity.OutcomeFailed, true, true
		}
		for index := range summary.Uses {
			use := &summary.Uses[index]
			use.End = max(use.Start, min(use.End, summary.Lifetime.End))
			use.WriteTime = min(use.WriteTime, use.End)
		}
	}
	return nil
}

// getDecodingDirectory is outside the cache, whose budget would cancel other tasks for these files.
func getDecodingDirectory(catalog *recording.Catalog) string {
	return catalog.GetOptions().CacheDirectory + "-causes"
}

// selectCauses uses a cache of its own, since no removal would reach a pack that stayed in the store's.
func (e *LocalExaminer) selectCauses(ctx context.Context, request *Request) (*Response, error) {
	options := e.Catalog.GetOptions()
	options.CacheDirectory = getDecodingDirectory(e.Catalog)
	defer os.RemoveAll(options.CacheDirectory)
	if err := os.MkdirAll(options.CacheDirectory, 0o700); err != nil {
		return nil, err
	}
	selector := e.NewSelector(recording.NewCatalog(options), e.references)
	defer selector.Close()
	response := &Response{Selections: make([]SelectionReport, len(request.Subjects))}
	for index, subject := range request.Subjects {
		holdOptions := newHoldOptions(subject.Run, request.RunStarts[subject.Run])
		selection, err := selector.SelectStoredCauses(ctx, subject, holdOptions)
		if err != nil {
			response.Selections[index].Error = err.Error()
		} else {
			response.Selections[index].Selection = *selection
		}
	}
	return response, ctx.Err()
}
