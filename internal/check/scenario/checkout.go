package scenario

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"

	"reprise/internal/check/isolation"
	"reprise/internal/model/event"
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

// locateFile returns the recorded path of a file of the checkout, or "" if that is not part of the deployment.
func (d deployment) locateFile(localPath string) string {
	relative, err := filepath.Rel(d.local, localPath)
	if err != nil || !filepath.IsLocal(relative) {
		return ""
	}
	return filepath.Join(d.recorded, relative)
}

func (d deployment) formatSource(root string) string {
	return d.recorded + "=" + filepath.Join(root, d.local)
}

// checkout is the files of one value of --source.
type checkout struct {
	// root is the directory as the user named it.
	root string
	// paths are relative to root, and namesakes has them by base name.
	paths     []string
	namesakes map[string][]string
	// deployments are those that have been added, and localPaths has their files by recorded path.
	deployments []deployment
	localPaths  map[string]string
}

func newCheckout(root string, paths []string) *checkout {
	created := &checkout{root: root, paths: paths, namesakes: map[string][]string{}, localPaths: map[string]string{}}
	for _, path := range paths {
		created.namesakes[filepath.Base(path)] = append(created.namesakes[filepath.Base(path)], path)
	}
	return created
}

// addDeployment takes the files whose recorded paths are still free, and are accepted by isIncluded.
func (c *checkout) addDeployment(added deployment, isIncluded func(recordedPath string) bool) {
	if slices.Contains(c.deployments, added) {
		return
	}
	c.deployments = append(c.deployments, added)
	for _, path := range c.paths {
		if target := added.locateFile(path); target != "" && c.localPaths[target] == "" && isIncluded(target) {
			c.localPaths[target] = path
		}
	}
}

func includeAll(string) bool { return true }

func (c *checkout) newAmbiguityError(deployments []deployment) error {
	var texts []string
	for _, next := range deployments {
		texts = append(texts, next.formatSource(c.root))
	}
	slices.Sort(texts)
	return fmt.Errorf("it is unclear where that was deployed; give those that apply of %s",
		strings.Join(slices.Compact(texts), ", "))
}

// listBestDeployments returns those that explain most of the scripts' own files by their names.
func (s *Scenario) listBestDeployments(source *checkout) (best []deployment) {
	scores, maxScore := map[deployment]int{}, 0
	for recordedPath := range s.originals {
		if getInstalledPattern().MatchString(recordedPath) {
			continue
		}
		for _, localPath := range source.namesakes[filepath.Base(recordedPath)] {
			next := removeCommonSuffix(recordedPath, localPath)
			scores[next]++
			maxScore = max(maxScore, scores[next])
		}
	}
	maps.DeleteFunc(scores, func(_ deployment, score int) bool { return score < maxScore })
	return slices.Collect(maps.Keys(scores))
}

// isVersionOf reports whether content has more than half of the lines of original that are not blank.
func isVersionOf(content, original []byte) bool {
	hasLine, balance := map[string]bool{}, 0
	for line := range strings.Lines(string(content)) {
		hasLine[strings.TrimSpace(line)] = true
	}
	for line := range strings.Lines(string(original)) {
		if line = strings.TrimSpace(line); line != "" {
			balance += map[bool]int{true: 1, false: -1}[hasLine[line]]
		}
	}
	return balance > 0
}

// isVersionOfFile is false if this machine cannot read originalPath.
func isVersionOfFile(content []byte, originalPath string) bool {
	original, err := os.ReadFile(originalPath)
	return err == nil && (bytes.Equal(content, original) || isVersionOf(content, original))
}

// getModuleRootPattern matches a path up to its last directory in which an interpreter searches for packages.
var getModuleRootPattern = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`^.*(?:-packages|/node_modules|/perl5(?:/[\d.]+)?|/(?:site|vendor)_(?:perl|ruby))/`)
})

// mayBeDeployedAt judges two files of the same name by their paths alone. A module of an installed package must have
// the same import path. The standard library is never deployed.
func (c *checkout) mayBeDeployedAt(localPath, recordedPath string) bool {
	moduleRoot := getModuleRootPattern().FindString(recordedPath)
	if moduleRoot == "" {
		return !getInstalledPattern().MatchString(recordedPath) || !getLibraryPatterns().standard.MatchString(recordedPath)
	}
	absolutePath, err := filepath.Abs(filepath.Join(c.root, localPath))
	return err != nil || !getInstalledPattern().MatchString(recordedPath) ||
		strings.HasSuffix(absolutePath, recordedPath[len(moduleRoot)-1:])
}

// getDefinitionPattern has a group with the name of a public function or class of a module.
var getDefinitionPattern = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`(?m)^(?:(?:async|export) +)*(?:def|class|sub|function|proc) +([A-Za-z]\w*)`)
})

// hasSameDefinitions reports whether content may be a rewrite of an installed module, which keeps its names.
func (s *Scenario) hasSameDefinitions(content []byte, recordedPath string) bool {
	if getModuleRootPattern().FindString(recordedPath) == "" {
		return false
	}
	onMachine, _ := os.ReadFile(recordedPath) // the machine may lack it
	texts := append([][]byte{onMachine}, s.originals[recordedPath]...)
	for cachePath, versions := range s.originals { // a cache has the names as text
		if slices.Contains(event.ListModulePaths(cachePath), recordedPath) {
			texts = append(texts, versions...)
		}
	}
	original, balance := slices.Concat(texts...), 0
	for _, match := range getDefinitionPattern().FindAllSubmatch(content, -1) {
		if name := match[1]; string(name) != "main" {
			balance += map[bool]int{true: 3, false: -1}[bytes.Contains(original, name)]
		}
	}
	return balance > 0
}

// classifyNamesakes returns the files of source that are versions of a recorded file, and those that may be rewrites
// of it.
func (s *Scenario) classifyNamesakes(source *checkout, recordedPath string) (versions, rewrites []string) {
	originals := s.originals[recordedPath]
	// The recording lacks the text of a module that was loaded from its cache.
	isCached := filepath.Ext(recordedPath) == ".py" && len(originals) > 0 && originals[0] == nil
	isCode := getLibraryPatterns().source.MatchString(recordedPath) && (isCached || len(slices.Concat(originals...)) > 0)
	for _, localPath := range source.namesakes[filepath.Base(recordedPath)] {
		if getInstalledPattern().MatchString("/" + localPath) { // a virtual environment
			continue
		}
		content, _ := os.ReadFile(filepath.Join(source.root, localPath)) // an unreadable file matches nothing
		hasSameParent := filepath.Base(filepath.Dir(localPath)) == filepath.Base(filepath.Dir(recordedPath))
		isGeneric := strings.HasPrefix(filepath.Base(recordedPath), "__") // as __init__.py
		isCandidate := isCode && source.mayBeDeployedAt(localPath, recordedPath)
		switch {
		case isGeneric && !hasSameParent:
		case slices.ContainsFunc(originals, func(original []byte) bool { return isVersionOf(content, original) }):
			versions = append(versions, localPath)
		case isCached && (isCandidate || !isGeneric) && isVersionOfFile(content, recordedPath): // as the sandbox loads it
			versions = append(versions, localPath)
		case isCandidate, isCode && !isGeneric && s.hasSameDefinitions(content, recordedPath):
			rewrites = append(rewrites, localPath)
		}
	}
	return versions, rewrites
}

// inferDeployments adds the directory that has most of the scripts' files, and each that has a version of another
// recorded file, such as a library. An edit that is left out could make a false fix pass, so a doubt is an error.
func (s *Scenario) inferDeployments(source *checkout) error {
	best := s.listBestDeployments(source)
	if len(best) == 1 {
		source.addDeployment(best[0], includeAll)
	}
	var unclear []deployment
	rewritten := map[string][]string{} // by recorded path
	for _, recordedPath := range slices.Sorted(maps.Keys(s.originals)) {
		if source.localPaths[recordedPath] != "" {
			continue
		}
		versions, rewrites := s.classifyNamesakes(source, recordedPath)
		if len(versions) == 1 {
			source.localPaths[recordedPath] = versions[0]
			isNew := func(target string) bool { return s.originals[target] == nil }
			source.addDeployment(removeCommonSuffix(recordedPath, versions[0]), isNew)
		} else {
			rewritten[recordedPath] = slices.Concat(versions, rewrites)
		}
	}
	for recordedPath, localPaths := range s.resolveRewrites(source, rewritten) {
		for _, localPath := range localPaths {
			unclear = append(unclear, removeCommonSuffix(recordedPath, localPath))
		}
	}
	if len(source.deployments) == 0 {
		unclear = append(unclear, best...)
	}
	if len(unclear) > 0 {
		return source.newAmbiguityError(slices.Concat(source.deployments, unclear))
	}
	return nil
}

// listRemovedPaths returns the recorded code below the first deployment, or beside a file of another one, that source
// neither has nor ignores. A directory without .git that lacks a script itself has only the edited files.
func (s *Scenario) listRemovedPaths(ctx context.Context, source *checkout) (removed []string) {
	isDeployed := map[string]bool{} // by directory
	for recordedPath := range source.localPaths {
		isDeployed[filepath.Dir(recordedPath)] = isDeployed[filepath.Dir(recordedPath)] || s.originals[recordedPath] != nil
	}
	for _, recordedPath := range slices.Sorted(maps.Keys(s.originals)) {
		if !isCode(recordedPath, s.originals[recordedPath][0]) || s.isState(recordedPath) ||
			getInstalledPattern().MatchString(recordedPath) || source.localPaths[recordedPath] != "" {
			continue
		}
		for index, deployed := range source.deployments {
			localPath := deployment{deployed.local, isolation.ResolvePath(deployed.recorded)}.locateFile(recordedPath)
			isCovered := deployed.recorded != "/" && (index == 0 || isDeployed[filepath.Dir(recordedPath)])
			if localPath != "" && isCovered && !source.hasOrIgnores(ctx, localPath) {
				removed = append(removed, recordedPath)
				break
			}
		}
	}
	if _, err := os.Stat(filepath.Join(source.root, ".git")); err != nil && slices.ContainsFunc(removed, s.isCommand) {
		return nil
	}
	return removed
}

func (c *checkout) hasOrIgnores(ctx context.Context, localPath string) bool {
	_, fileErr := os.Stat(filepath.Join(c.root, localPath))
	_, gitErr := os.Stat(filepath.Join(c.root, ".git"))
	return fileErr == nil ||
		gitErr == nil && exec.CommandContext(ctx, "git", "-C", c.root, "check-ignore", "-q", "--", localPath).Run() == nil
}

// resolveRewrites takes the files of source that may stand for each recorded path. It adds the code that lies in a
// known deployment, and returns the candidates that remain.
func (s *Scenario) resolveRewrites(source *checkout, candidates map[string][]string) map[string][]string {
	isTaken := map[string]bool{}
	for recordedPath := range s.originals {
		for _, localPath := range source.namesakes[filepath.Base(recordedPath)] {
			isDeployed := slices.Contains(source.deployments, removeCommonSuffix(recordedPath, localPath))
			if isDeployed && source.localPaths[recordedPath] == "" && getLibraryPatterns().source.MatchString(recordedPath) {
				source.localPaths[recordedPath] = localPath
			}
		}
		isTaken[source.localPaths[recordedPath]] = true
	}
	left := map[string][]string{}
	for recordedPath, localPaths := range candidates {
		if source.localPaths[recordedPath] == "" {
			left[recordedPath] = slices.DeleteFunc(localPaths, func(path string) bool { return isTaken[path] })
		}
	}
	return left
}
