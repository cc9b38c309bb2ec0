package recording

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"reprise/internal/base/atomicfile"
	"reprise/internal/model/event"
	"reprise/internal/storage/quorum"
)

// Recordings hold secrets, so only their owner may read their files.
const (
	privateDirectoryMode = 0o700
	privateFileMode      = 0o600
)

// The files of an imported recording are named by its ID and these extensions.
const (
	archiveExtension = ".reprise"
	summaryExtension = ".json"   // written last: it makes the recording visible
	markExtension    = ".failed" // exists if someone marked the recording as failed
	pinExtension     = ".pinned" // exists if someone pinned it
)

// CheckAttemptLabel is the label of the scripts that `reprise check` has run in its sandbox.
const CheckAttemptLabel = "reprise-check=attempt"

// IsCheckAttempt reports whether the scripts only seemed to use the peers that the recording names.
func (s Summary) IsCheckAttempt() bool { return slices.Contains(s.Labels, CheckAttemptLabel) }

// importDirectory holds imported recordings. They stay on this host, so an untrusted file
// can add nothing to a run in the stores, and they never expire.
type importDirectory string

func (d importDirectory) getPath(id Hash, extension string) string {
	return filepath.Join(string(d), id.String()+extension)
}

// getSibling returns the path of another file of the recording at archivePath.
func getSibling(archivePath, extension string) string {
	return strings.TrimSuffix(archivePath, archiveExtension) + extension
}

func (d importDirectory) listSummaries() ([]Summary, error) {
	files, err := os.ReadDir(string(d))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var summaries []Summary
	for _, file := range files {
		if filepath.Ext(file.Name()) != summaryExtension {
			continue
		}
		var summary Summary
		path := filepath.Join(string(d), file.Name())
		encoded, err := os.ReadFile(path)
		if err == nil {
			err = json.Unmarshal(encoded, &summary)
		}
		if err == nil && len(summary.Runs) > 0 {
			summaries = append(summaries, summary)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, fmt.Errorf("%s is damaged; remove it and import the recording again", path)
		}
	}
	return summaries, nil
}

func compareImports(a, b Summary) int {
	return cmp.Or(cmp.Compare(len(a.Runs), len(b.Runs)), b.EndTime.Compare(a.EndTime),
		cmp.Compare(b.SegmentCount, a.SegmentCount))
}

// findArchive returns the imported recording that has the ID prefix or, of those that
// include the named run, the latest of those with the fewest runs. It may return "".
func (d importDirectory) findArchive(name string, notify func(string, ...any)) (string, error) {
	summaries, err := d.listSummaries()
	if err != nil {
		return "", err
	}
	slices.SortStableFunc(summaries, compareImports)
	var ids []Hash
	hasRun := func(summary Summary) bool { return slices.Contains(summary.Runs, name) }
	for index, summary := range summaries {
		if hasRun(summary) {
			if slices.ContainsFunc(summaries[index+1:], hasRun) {
				notify("several imports have the run %q; using recording %s, and 'reprise ls' shows the IDs of the others", name, FormatID(summary.Recording))
			}
			return d.getPath(summary.Recording, archiveExtension), nil
		}
		if isIDPrefix(name) && strings.HasPrefix(summary.Recording.String(), strings.ToLower(name)) {
			ids = append(ids, summary.Recording)
		}
	}
	switch len(ids) {
	case 0:
		return "", nil
	case 1:
		return d.getPath(ids[0], archiveExtension), nil
	default:
		return "", newAmbiguityError(name, ids)
	}
}

// OpenImportedContent returns nil if the recording with id is not imported, or if its file cannot be opened.
func (c *Catalog) OpenImportedContent(id Hash) *Content {
	found, err := openArchive(c.imports.getPath(id, archiveExtension))
	if err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			c.notify("replacing the earlier import of recording %s: %v", FormatID(id), err)
		}
		return nil
	}
	return c.newContent(found)
}

// LockImports excludes other imports until unlock is called, since each may extend the file of an earlier one.
func (c *Catalog) LockImports() (unlock func(), _ error) {
	if err := os.MkdirAll(string(c.imports), privateDirectoryMode); err != nil {
		return nil, err
	}
	directory, err := os.Open(string(c.imports))
	if err != nil {
		return nil, err
	}
	_ = unix.Flock(int(directory.Fd()), unix.LOCK_EX) // a network file system may have no locks on directories
	return func() { _ = directory.Close() }, nil
}

// AddImport keeps the export file that write writes, whose recording has the summary.
func (c *Catalog) AddImport(summary *Summary, write func(*os.File) error) error {
	encoded, err := json.Marshal(summary)
	if err != nil {
		return fmt.Errorf("encode the summary of recording %s: %w", FormatID(summary.Recording), err)
	}
	if err := os.MkdirAll(string(c.imports), privateDirectoryMode); err != nil {
		return err
	}
	if err := atomicfile.WriteWith(c.imports.getPath(summary.Recording, archiveExtension), privateFileMode, write); err != nil {
		return err
	}
	return atomicfile.WriteFile(c.imports.getPath(summary.Recording, summaryExtension), encoded, privateFileMode)
}

func (d importDirectory) isPinned(id Hash) bool {
	_, err := os.Stat(d.getPath(id, pinExtension))
	return !errors.Is(err, fs.ErrNotExist)
}

// checkRemovable returns an error unless RemoveRun may remove the import found, which the user has called name.
func (d importDirectory) checkRemovable(found *target, name string, force bool) error {
	summaries, err := d.listSummaries()
	if err != nil {
		return err
	}
	id := found.getID()
	index := slices.IndexFunc(summaries, func(summary Summary) bool { return summary.Recording == id })
	switch isCombination := index >= 0 && len(summaries[index].Runs) > 1; {
	case isCombination && !found.hasIDPrefix(name): // such as the name of a run that has expired from the stores
		return fmt.Errorf("run %q is only in the imported recording %s, which has other runs too; name that by its ID to remove all of them", name, FormatID(id))
	case d.isPinned(id) && !force:
		return fmt.Errorf("imported recording %s is pinned; unpin it, or pass --force", FormatID(id))
	case isCombination && !force:
		return fmt.Errorf("recording %q combines %d runs; --force removes all of them", name, len(summaries[index].Runs))
	}
	return nil
}

// findTarget returns nil unless the recording with id is imported.
func (d importDirectory) findTarget(id Hash) *target {
	if _, err := os.Stat(d.getPath(id, summaryExtension)); err != nil {
		return nil
	}
	return &target{archivePath: d.getPath(id, archiveExtension), isImported: true}
}

func (c *Catalog) removeImportedRecording(found *target, name string, force bool) error {
	if err := c.imports.checkRemovable(found, name, force); err != nil {
		return err
	}
	c.cache.RemoveRecording(event.Hash(found.getID()))
	return removeImport(found.archivePath)
}

// noteRemainingImports follows the removal of runs from the stores, whose names then select those imports.
func (c *Catalog) noteRemainingImports(runs []*quorum.Run) {
	summaries, _ := c.imports.listSummaries() // a listing reports the damage
	for _, summary := range summaries {
		if slices.ContainsFunc(runs, func(run *quorum.Run) bool { return slices.Contains(summary.Runs, run.Name) }) {
			c.notify("the imported recording %s stays on this host; rm with that ID removes it", FormatID(summary.Recording))
		}
	}
}

func removeImport(archivePath string) error {
	for _, extension := range []string{summaryExtension, markExtension, pinExtension, archiveExtension} {
		if err := os.Remove(getSibling(archivePath, extension)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
