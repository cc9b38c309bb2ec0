package scenario

import (
	"context"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

// listIgnoredPaths returns what git ignores below root, each directory with a final slash. It returns nothing unless
// root is the top directory of a checkout, since the output of `reprise source` may itself be ignored.
func listIgnoredPaths(ctx context.Context, root string) []string {
	if _, err := os.Stat(filepath.Join(root, ".git")); err != nil {
		return nil
	}
	command := exec.CommandContext(ctx, "git", "-C", root,
		"ls-files", "-z", "--others", "--ignored", "--exclude-standard", "--directory")
	output, _ := command.Output() // without git, all files are taken
	return strings.Split(string(output), "\x00")
}

// listSourceFiles returns the paths of the files at or below root that git does not ignore, relative to root.
func listSourceFiles(ctx context.Context, root string) (paths []string, err error) {
	ignored := listIgnoredPaths(ctx, root)
	err = filepath.WalkDir(root, func(filePath string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		relative, _ := filepath.Rel(root, filePath) // one is below the other
		isSkipped := slices.Contains([]string{".git", "__pycache__"}, entry.Name()) ||
			slices.Contains(ignored, relative) || slices.Contains(ignored, relative+"/")
		if isSkipped && entry.IsDir() {
			return filepath.SkipDir
		}
		if information, err := os.Stat(filePath); err == nil && information.Mode().IsRegular() && !isSkipped {
			paths = append(paths, relative)
		}
		return nil
	})
	return paths, err
}

// deployment says that the directory local of a checkout was at recorded.
type deployment struct{ recorded, local string }

// removeCommonSuffix returns the directories that remain of two paths with the same base name.
func removeCommonSuffix(recordedPath, localPath string) deployment {
	for localPath != "." && recordedPath != "/" && filepath.Base(recordedPath) == filepath.Base(localPath) {
		recordedPath, localPath = filepath.Dir(recordedPath), filepath.Dir(localPath)
	}
	return deployment{recordedPath, localPath}
}

// findDeployment returns the one that explains most of the scripts' own files.
// paths are relative to root. isFound is false if no file has the name of a recorded one.
func (s *Scenario) findDeployment(root string, paths []string) (_ deployment, isFound bool, _ error) {
	localPaths, scores := map[string][]string{}, map[deployment]int{} // the former by base name
	for _, path := range paths {
		localPaths[filepath.Base(path)] = append(localPaths[filepath.Base(path)], path)
	}
	for recordedPath := range s.originals {
		if getInstalledPattern().MatchString(recordedPath) {
			continue
		}
		for _, localPath := range localPaths[filepath.Base(recordedPath)] {
			scores[removeCommonSuffix(recordedPath, localPath)]++
		}
	}
	if len(scores) == 0 {
		return deployment{}, false, nil
	}
	maxScore := slices.Max(slices.Collect(maps.Values(scores)))
	var best deployment
	var texts []string
	for next, score := range scores {
		if score == maxScore {
			best, texts = next, append(texts, next.recorded+"="+filepath.Join(root, next.local))
		}
	}
	if slices.Sort(texts); len(texts) > 1 {
		return best, false, fmt.Errorf("it is unclear where that was deployed; give one of %s", strings.Join(texts, ", "))
	}
	return best, true, nil
}
