package recording

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"unicode/utf8"

	"reprise/internal/model/event"
)

// escapeRunName percent-encodes the bytes that a process name cannot have, or that would be ambiguous in NAME@RUN.
func escapeRunName(run string) string {
	var escaped strings.Builder
	for len(run) > 0 {
		character, size := utf8.DecodeRuneInString(run)
		if isInvalidInName(character) || character == utf8.RuneError || strings.ContainsRune("%"+RunSeparator, character) {
			size = 1
			fmt.Fprintf(&escaped, "%%%02X", run[0])
		} else {
			escaped.WriteString(run[:size])
		}
		run = run[size:]
	}
	return escaped.String()
}

// splitQualifiedName is the inverse of QualifyProcessName. The run is "" if name has none.
func splitQualifiedName(name string) (plainName, run string) {
	script, _, _ := strings.Cut(name, "/")
	separator := strings.LastIndex(script, RunSeparator)
	run, err := url.PathUnescape(script[separator+1:])
	if separator < 0 || err != nil {
		return name, ""
	}
	return script[:separator] + name[len(script):], run
}

// UnqualifyOwnNames returns patterns with NAME in place of each NAME@RUN whose run is that of r.
func (r *Recording) UnqualifyOwnNames(patterns []string) []string {
	patterns = slices.Clone(patterns)
	for index, pattern := range patterns {
		if name, run := splitQualifiedName(pattern); slices.Equal(r.Runs, []string{run}) &&
			findProcess(r.processes, pattern) < 0 {
			patterns[index] = name
		}
	}
	return patterns
}

// SplitPatterns returns the patterns of the form NAME@RUN that match none of processes, and the others.
func SplitPatterns(processes []event.Process, patterns []string) (ofOwnRun, ofOtherRuns []string) {
	for _, pattern := range patterns {
		_, run := splitQualifiedName(pattern)
		if run == "" {
			ofOwnRun = append(ofOwnRun, pattern)
		} else if _, err := SelectProcesses(processes, []string{pattern}); err == nil {
			ofOwnRun = append(ofOwnRun, pattern)
		} else {
			ofOtherRuns = append(ofOtherRuns, pattern)
		}
	}
	return ofOwnRun, ofOtherRuns
}

// OpenQualifiedParts opens the scripts that patterns of the form NAME@RUN select. The caller calls CloseParts.
func (c *Catalog) OpenQualifiedParts(ctx context.Context, own *Recording, patterns []string) ([]Part, error) {
	parts := make([]Part, len(patterns))
	err := forEach(ctx, len(patterns), func(ctx context.Context, index int) (err error) {
		parts[index], err = c.openQualified(ctx, own, patterns[index])
		return err
	})
	if err != nil {
		CloseParts(parts)
		return nil, err
	}
	return parts, nil
}

// IncludeOtherRuns returns own together with the scripts of other runs that patterns select, or own if there are none.
// The result takes ownership of own, unless there is an error. If own is large and patterns select at most one of its
// scripts, the others have no events, so that the index of the result is quick to build.
func (c *Catalog) IncludeOtherRuns(ctx context.Context, own *Recording, patterns []string) (*Recording, error) {
	ofOwnRun, ofOtherRuns := SplitPatterns(own.processes, patterns)
	if len(ofOtherRuns) == 0 {
		return own, nil
	}
	others, err := c.OpenQualifiedParts(ctx, own, ofOtherRuns)
	if err != nil {
		return nil, err
	}
	first, scripts := Part{Recording: own}, []event.ScriptID{}
	if len(ofOwnRun) > 0 {
		scripts, _ = selectScriptIDs(own.processes, ofOwnRun) // the caller reports an unknown name
	}
	isOneScript := len(scripts) <= 1 || len(own.NewScriptPart(scripts[0]).Scripts) >= len(scripts)
	if isOneScript && first.CountEvents() > MaxWholePartEventCount {
		first.Scripts, first.KeepsIndexes = scripts, true
	}
	combined, err := c.CombineParts(MergeParts(append([]Part{first}, others...)), 1)
	if err != nil {
		CloseParts(others)
		return nil, err
	}
	combined.AddCleanup(func() { CloseParts(append(others, first)) })
	return combined, nil
}

// selectScriptIDs returns the scripts of which patterns select a process. The result is never nil.
func selectScriptIDs(processes []event.Process, patterns []string) ([]event.ScriptID, error) {
	scripts := []event.ScriptID{}
	selected, err := SelectProcesses(processes, patterns)
	for _, index := range selected {
		if script := processes[index].Key.Script; !slices.Contains(scripts, script) {
			scripts = append(scripts, script)
		}
	}
	return scripts, err
}

func (c *Catalog) openQualified(ctx context.Context, own *Recording, pattern string) (part Part, err error) {
	name, run := splitQualifiedName(pattern)
	part.Recording, err = c.OpenOtherRun(ctx, own, run, func(processes []event.Process) bool {
		scripts, err := selectScriptIDs(processes, []string{name})
		part.Scripts = scripts
		return err == nil
	})
	if errors.Is(err, ErrNotFound) {
		err = fmt.Errorf("%w, and %w named %q has %q", newUnknownProcessError(own.processes, pattern), ErrNotFound, run, name)
	}
	return part, err
}

// CloseParts closes the recording of each part that has one.
func CloseParts(parts []Part) {
	for _, part := range parts {
		if part.Recording != nil {
			_ = part.Recording.Close() // it was only read
		}
	}
}

// MergeParts returns parts with each recording and each script once. It omits those without a recording.
func MergeParts(parts []Part) (merged []Part) {
	isAdded := map[event.ScriptID]bool{}
	for _, part := range parts {
		if part.Recording == nil {
			continue
		}
		var scripts []event.ScriptID
		for _, script := range part.Recording.manifest.Scripts {
			if !isAdded[script.ID] && (part.Scripts == nil || slices.Contains(part.Scripts, script.ID)) {
				scripts, isAdded[script.ID] = append(scripts, script.ID), true
			}
		}
		switch index := slices.IndexFunc(merged, func(other Part) bool { return other.Recording.ID == part.Recording.ID }); {
		case len(merged) == 0 && (part.Scripts == nil || part.KeepsIndexes):
			merged = append(merged, part)
		case len(scripts) == 0:
		case index >= 0:
			merged[index].Scripts = append(merged[index].Scripts, scripts...)
		default:
			merged = append(merged, Part{Recording: part.Recording, Scripts: scripts})
		}
	}
	return merged
}

// OpenOtherRun opens the first recording of run that isMatch accepts. It tries those in the export file that own comes
// from, then that in the stores, and then the imports. own may be nil.
func (c *Catalog) OpenOtherRun(
	ctx context.Context, own *Recording, run string, isMatch func([]event.Process) bool,
) (*Recording, error) {
	err := fmt.Errorf("%w is named %q; 'reprise ls' lists the runs", ErrNotFound, run)
	var openers []func(context.Context) (*Recording, error)
	addOpeners := func(recordings []LocalRecording) {
		for _, local := range recordings {
			if slices.Contains(local.Runs, run) {
				openers = append(openers, local.Open)
			}
		}
	}
	addOpeners(own.ListAttached())
	if c.client != nil {
		openers = append(openers, func(ctx context.Context) (*Recording, error) {
			return c.OpenListedRun(ctx, &RunStatus{Name: run})
		})
	}
	addOpeners(c.ListImported())
	for _, open := range openers {
		opened, openErr := open(ctx)
		if openErr == nil && isMatch(opened.processes) {
			return opened, nil
		} else if openErr == nil {
			_ = opened.Close() // it was only read
		} else if !errors.Is(openErr, ErrNotFound) {
			err = openErr
		}
	}
	return nil, err
}

// LocalRecording is a recording in a file of this host.
type LocalRecording struct {
	Summary
	Open func(context.Context) (*Recording, error)
}

// ListImported returns the imports, those with the fewest runs first, and of those the latest.
func (c *Catalog) ListImported() (recordings []LocalRecording) {
	summaries, err := c.imports.listSummaries()
	if err != nil {
		c.notify("%v", err)
	}
	slices.SortStableFunc(summaries, compareImports)
	for _, summary := range summaries {
		named := &target{archivePath: c.imports.getPath(summary.Recording, archiveExtension), isImported: true}
		recordings = append(recordings, LocalRecording{summary, func(ctx context.Context) (*Recording, error) {
			found, err := c.resolveTarget(ctx, named)
			if err != nil {
				return nil, err
			}
			return c.openResolved(ctx, found)
		}})
	}
	return recordings
}

// ListAttached returns the recordings that follow r, which may be nil, in its export file. They can be read until r is
// closed.
func (r *Recording) ListAttached() (recordings []LocalRecording) {
	if r == nil {
		return nil
	} else if r.parts != nil && len(r.parts.origins) > 0 {
		return r.parts.origins[0].recording.ListAttached()
	}
	for _, content := range r.catalog.newContent(r.resolved).ListAttached() {
		recordings = append(recordings, LocalRecording{content.GetSummary(), content.OpenRecording})
	}
	return recordings
}

// ListAttached returns the recordings that follow t in its export file. They can be read until t is closed.
func (t *Content) ListAttached() (contents []*Content) {
	for _, found := range t.found.attached {
		contents = append(contents, t.catalog.newContent(found))
	}
	return contents
}

// GetContent returns the stored form of a recording that is no result of CombineParts. It can be read until r is
// closed.
func (r *Recording) GetContent() *Content {
	borrowed := *r.resolved
	borrowed.file = nil
	return r.catalog.newContent(&borrowed)
}

// GetCatalog returns the catalog that has opened the recording.
func (r *Recording) GetCatalog() *Catalog { return r.catalog }

// IsInFile reports whether the recording is read from an export file or an import.
func (t *Content) IsInFile() bool { return t.found.IsInFile() }

// IsInFile reports whether the recording is read from an export file or an import.
func (r *resolved) IsInFile() bool { return r.runs == nil }

// FlushAgent waits until this host's agent has saved all that its scripts have done.
func (c *Catalog) FlushAgent(ctx context.Context) {
	if c.client != nil {
		c.flushAgent(ctx, "*")
	}
}
