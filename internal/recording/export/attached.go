package export

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"

	"reprise/internal/model/event"
	"reprise/internal/recording"
	"reprise/internal/recording/archive"
)

// contentList is the recordings of one export file. The file's name stands for the first.
type contentList []*recording.Content

func (l contentList) writeArchive(ctx context.Context, output io.Writer) (totalSize int64, _ error) {
	isWritten := map[event.Hash]bool{}
	for index, content := range l {
		contents := content.ListContents()
		contents.IsContinued = index+1 < len(l)
		contents.Blobs = slices.DeleteFunc(contents.Blobs, func(hash event.Hash) bool { return isWritten[hash] })
		for _, hash := range contents.Blobs {
			isWritten[hash] = true
		}
		size, err := archive.Write(ctx, output, contents, content)
		if err != nil {
			return 0, err
		}
		totalSize += size
		if file, isFile := output.(archive.EmptyFile); isFile { // it is no longer empty
			output = file.File
		}
	}
	return totalSize, nil
}

func (l contentList) listRuns() (runs []string) {
	for _, content := range l {
		runs = append(runs, content.Manifest.Runs...)
	}
	return runs
}

// mergeWith returns the recordings of l and earlier, without those whose processes the others have as completely.
// The larger of two recordings of one run comes first, since a name selects the first that has it.
func (l contentList) mergeWith(earlier contentList) (merged contentList) {
	candidates, summaries := slices.Concat(l, earlier), map[*recording.Content]recording.Summary{}
	for _, content := range candidates {
		summaries[content] = content.GetSummary()
	}
	slices.SortStableFunc(candidates, func(a, b *recording.Content) int {
		first, second := summaries[a], summaries[b]
		return cmp.Or(cmp.Compare(second.AccessCount, first.AccessCount), cmp.Compare(first.GapCount, second.GapCount))
	})
	keptProcesses := map[event.ProcessKey]event.Process{}
	for _, content := range candidates {
		isNeeded := false
		for _, process := range content.ListProcesses() {
			kept, isKept := keptProcesses[process.Key]
			if !isKept || process.AccessCount > kept.AccessCount || len(process.Gaps) < len(kept.Gaps) {
				keptProcesses[process.Key], isNeeded = process, true
			}
		}
		if isNeeded {
			merged = append(merged, content)
		}
	}
	return merged
}

// attachments are the recordings that follow the exported one, and what has to stay open for them.
type attachments struct {
	catalog  *recording.Catalog
	contents contentList
	cleanups []func()
}

func (a *attachments) closeAll() {
	for _, cleanup := range slices.Backward(a.cleanups) {
		cleanup()
	}
}

// collectContents attaches the scripts that otherPatterns select, or else those of options.OpenRelated, or else what
// the file of exported has. exported is original, or a subset of it. It also calls options.Inspect.
func (a *attachments) collectContents(
	ctx context.Context, original, exported *recording.Content, otherPatterns []string, options *Options,
) error {
	a.contents = exported.ListAttached()
	if options.Inspect == nil && options.OpenRelated == nil && len(otherPatterns) == 0 {
		return nil
	}
	opened, openErr := openContents(ctx, append(contentList{exported}, a.contents...))
	a.cleanups = append(a.cleanups, func() { recording.CloseParts(opened) })
	var added []recording.Part
	if len(otherPatterns) > 0 {
		whole, err := openContents(ctx, contentList{original})
		defer recording.CloseParts(whole)
		if err = cmp.Or(openErr, err); err == nil {
			added, err = a.catalog.OpenQualifiedParts(ctx, whole[0].Recording, otherPatterns)
		}
		if err != nil {
			return err
		}
		a.cleanups = append(a.cleanups, func() { recording.CloseParts(added) })
	} else if openErr == nil && options.OpenRelated != nil && len(options.Patterns) == 0 && !exported.IsInFile() {
		added = options.OpenRelated(opened[0].Recording)
	}
	if len(added) > 0 {
		for _, part := range recording.MergeParts(slices.Concat(opened[:1], added))[1:] {
			if err := a.addPart(ctx, part); err != nil {
				return err
			}
		}
	}
	if options.Inspect != nil {
		a.inspectParts(slices.Concat(opened, added), openErr, options.Inspect)
	}
	return nil
}

// findUnsearched names the processes of the attached recordings NAME@RUN.
func (l contentList) findUnsearched(ctx context.Context) (Unsearched, error) {
	all, err := findUnsearched(ctx, l[0])
	for _, content := range l[1:] {
		found, foundErr := findUnsearched(ctx, content)
		qualifyNames := func(names []string) (qualified []string) {
			for _, name := range names {
				qualified = append(qualified, recording.QualifyProcessName(name, content.Manifest.Runs[0]))
			}
			return qualified
		}
		all.CheckpointedProcesses = append(all.CheckpointedProcesses, qualifyNames(found.CheckpointedProcesses)...)
		all.ProcessesWithUnreadBytes = append(all.ProcessesWithUnreadBytes, qualifyNames(found.ProcessesWithUnreadBytes)...)
		err = cmp.Or(err, foundErr)
	}
	return all, err
}

func openContents(ctx context.Context, contents contentList) (parts []recording.Part, _ error) {
	for _, content := range contents {
		opened, err := content.OpenRecording(ctx)
		if err != nil {
			return parts, err
		}
		parts = append(parts, recording.Part{Recording: opened})
	}
	return parts, nil
}

func (a *attachments) inspectParts(parts []recording.Part, openErr error, inspect func(*recording.Recording, error)) {
	switch {
	case openErr != nil:
		inspect(nil, openErr)
	case len(parts) == 1:
		inspect(parts[0].Recording, nil)
	default:
		combined, err := a.catalog.CombineParts(recording.MergeParts(parts), 1)
		if inspect(combined, err); err == nil {
			_ = combined.Close() // it was only read
		}
	}
}

// addPart attaches a whole recording as it is, and of any other only the part's scripts.
func (a *attachments) addPart(ctx context.Context, part recording.Part) error {
	if len(a.contents) == archive.MaxAttachedCount {
		return fmt.Errorf("an export file can have scripts of at most %d other runs", archive.MaxAttachedCount)
	}
	var names []string
	for _, process := range part.Recording.ListProcesses() {
		if process.Parent == event.NoParent && slices.Contains(part.Scripts, process.Key.Script) {
			names = append(names, process.Name)
		}
	}
	content := part.Recording.GetContent()
	if len(names) < len(content.Manifest.Scripts) {
		streams, err := a.catalog.CreateScratchFile()
		if err != nil {
			return err
		}
		a.cleanups = append(a.cleanups, func() { _ = streams.Close() })
		if content, err = selectScripts(ctx, content, names, streams); err != nil {
			return err
		}
		a.cleanups = append(a.cleanups, content.Close)
	}
	a.contents, a.cleanups = append(a.contents, content), append(a.cleanups, content.PrefetchBlobs(content.Manifest.Blobs))
	return nil
}
