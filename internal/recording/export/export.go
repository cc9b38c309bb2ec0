// Package export writes recordings to self-contained files, whole or as a subset of their scripts
// (subset.go), and imports such files. Package archive has the file format.
package export

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"

	"reprise/internal/base/atomicfile"
	"reprise/internal/recording"
	"reprise/internal/recording/archive"
	"reprise/internal/storage/quorum"
)

// privateFileMode is for files that hold secrets.
const privateFileMode = 0o600

// Options say what Write writes.
type Options struct {
	// StoreName, if it is not empty, is the store that supplies all segments and blobs.
	StoreName string
	// Patterns, if there are any, select the scripts. The result is then another recording. NAME@RUN attaches a script of
	// another run.
	Patterns []string
	// Inspect, if it is not nil, receives the exported recording, or the error of opening it, before anything is written.
	// InspectWhole first receives the recording from which Patterns select.
	Inspect, InspectWhole func(*recording.Recording, error)
	// ReportUnsearched, if it is not nil, is called after Inspect.
	ReportUnsearched func(Unsearched, error)
	// OpenRelated, if it is not nil, returns the scripts of other runs that are attached to a whole recording from the
	// stores. Inspect receives them too. They must stay open until Write returns.
	OpenRelated func(*recording.Recording) []recording.Part
}

func inspectContent(ctx context.Context, content *recording.Content, inspect func(*recording.Recording, error)) {
	if inspect != nil {
		opened, err := content.OpenRecording(ctx)
		if inspect(opened, err); err == nil {
			_ = opened.Close()
		}
	}
}

// Result describes an export file.
type Result struct {
	recording.Summary
	// FileSize includes the code, which Summary.StoredBytes does not.
	FileSize int64
	// AttachedRuns are the other runs of which the file has scripts.
	AttachedRuns []string
}

// Write writes the recording that name stands for to output as one self-contained file.
// If a repetition of the run can expire meanwhile, the file is first completed in the cache, so that the export can start over.
func Write(ctx context.Context, catalog *recording.Catalog, name string, options Options, output io.Writer) (result Result, err error) {
	var outputErr error // after the first byte of output, no error causes a second attempt
	err = recording.RetryAfterExpiry(func() error {
		result, err = writeOnce(ctx, catalog, name, options, func(exported contentList) (size int64, err error) {
			if summary := exported[0].GetSummary(); len(options.Patterns) == 0 &&
				(summary.HasRepeatedScript || summary.SimilarScriptSpan > 0) {
				file, err := writeScratchFile(ctx, catalog, exported)
				if errors.Is(err, quorum.ErrNotFound) {
					return 0, err
				} else if err == nil {
					defer file.Close()
					size, outputErr = io.Copy(output, io.NewSectionReader(file, 0, math.MaxInt64))
					return size, nil
				} // the cache may be full
			}
			size, outputErr = exported.writeArchive(ctx, output)
			return size, nil
		})
		return err
	})
	return result, cmp.Or(err, outputErr)
}

func writeScratchFile(ctx context.Context, catalog *recording.Catalog, exported contentList) (*os.File, error) {
	file, err := catalog.CreateScratchFile()
	if err != nil {
		return nil, err
	}
	if _, err := exported.writeArchive(ctx, archive.EmptyFile{File: file}); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// writeOnce passes the selected and inspected content to writeContent, which returns the size of the file.
func writeOnce(
	ctx context.Context, catalog *recording.Catalog, name string, options Options,
	writeContent func(contentList) (int64, error),
) (result Result, err error) {
	exported, err := catalog.OpenContent(ctx, name, options.StoreName)
	if err != nil {
		return result, err
	}
	defer exported.Close()
	original := exported
	ownPatterns, otherPatterns := recording.SplitPatterns(exported.ListProcesses(), options.Patterns)
	if len(ownPatterns) == 0 && len(otherPatterns) > 0 {
		return result, fmt.Errorf("the patterns %q select no script of %q itself", otherPatterns, name)
	} else if len(ownPatterns) > 0 {
		inspectContent(ctx, exported, options.InspectWhole)
		streams, err := catalog.CreateScratchFile()
		if err != nil {
			return result, err
		}
		defer streams.Close()
		if exported, err = selectScripts(ctx, exported, ownPatterns, streams); err != nil {
			return result, err
		}
		defer exported.Close()
	}
	defer original.PrefetchBlobs(exported.Manifest.Blobs)()
	attached := attachments{catalog: catalog}
	defer attached.closeAll()
	if err := attached.collectContents(ctx, original, exported, otherPatterns, &options); err != nil {
		return result, err
	}
	contents := append(contentList{exported}, attached.contents...)
	if options.ReportUnsearched != nil {
		options.ReportUnsearched(contents.findUnsearched(ctx))
	}
	result.Summary, result.AttachedRuns = exported.GetSummary(), attached.contents.listRuns()
	result.FileSize, err = writeContent(contents)
	return result, err
}

// WriteFile is Write to path, which only its owner can read. The file appears
// once it is complete and durable.
func WriteFile(ctx context.Context, catalog *recording.Catalog, name string, options Options, path string) (result Result, err error) {
	if status, err := os.Stat(path); err == nil && !status.Mode().IsRegular() {
		// A rename would replace a device or FIFO, such as /dev/null.
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		if err != nil {
			return result, err
		}
		result, err = Write(ctx, catalog, name, options, file)
		return result, errors.Join(err, file.Close())
	} else if link, linkErr := os.Lstat(path); linkErr == nil && link.Mode()&os.ModeSymlink != 0 {
		// It would also replace a link. An error of Stat includes the kernel's refusal to follow another user's link in /tmp.
		if err == nil {
			path, err = filepath.EvalSymlinks(path)
		}
		if err != nil {
			return result, fmt.Errorf("cannot follow the symbolic link: %w", err)
		}
	}
	err = recording.RetryAfterExpiry(func() error {
		return atomicfile.WriteWith(path, privateFileMode, func(file *os.File) error {
			result, err = writeOnce(ctx, catalog, name, options, func(exported contentList) (int64, error) {
				return exported.writeArchive(ctx, archive.EmptyFile{File: file})
			})
			return err
		})
	})
	return result, err
}

// Import checks an untrusted export file completely and keeps a copy of it, which
// commands then find by run name or ID. A file that fails a check changes nothing.
// The ID does not cover the scripts of other runs, so the copy also gets those of an earlier import.
func Import(ctx context.Context, catalog *recording.Catalog, path string) (recording.Summary, error) {
	content, err := catalog.OpenFileContent(ctx, path)
	if err != nil {
		return recording.Summary{}, err
	}
	defer content.Close()
	// Building the pack decodes every event, and proves that the manifest's spans exist.
	opened, err := content.OpenRecording(ctx)
	if err != nil {
		return recording.Summary{}, fmt.Errorf("export file %s: %w", path, err)
	}
	defer opened.Close()
	summary := opened.GetSummary()
	unlock, err := catalog.LockImports()
	if err != nil {
		return summary, err
	}
	defer unlock()
	attached := contentList(content.ListAttached())
	if earlier := catalog.OpenImportedContent(summary.Recording); earlier != nil {
		defer earlier.Close()
		if attached = attached.mergeWith(earlier.ListAttached()); len(attached) > archive.MaxAttachedCount {
			return summary, fmt.Errorf("with its earlier import, recording %s would have scripts of %d other runs, "+
				"and the limit is %d; 'reprise rm' removes that import",
				recording.FormatID(summary.Recording), len(attached), archive.MaxAttachedCount)
		}
	}
	return summary, catalog.AddImport(&summary, func(file *os.File) error {
		// Copying verifies again, so a file that changes meanwhile is not imported.
		_, err := append(contentList{content}, attached...).writeArchive(ctx, archive.EmptyFile{File: file})
		return err
	})
}
