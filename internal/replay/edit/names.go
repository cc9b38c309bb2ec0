package edit

import (
	"path/filepath"
	"sync"
)

// origin identifies a file by the path that it had before the script renamed or linked it.
type origin struct {
	path string
	// generation distinguishes the files that have had path in turn. That of the first is 0.
	generation int
}

// nameEntry is a directory entry that the script has changed. It applies also to the paths below it.
type nameEntry struct {
	origin
	isLink     bool // the file may still have its other name
	isSymbolic bool // path is the target of the link
	isSwitched bool // it is a link, and has taken the name of an earlier file
	// time is that of the Entry of the rename or link.
	time int64
}

// fileNames has the changes that a script has made to the names of served files. It is safe for concurrent use.
type fileNames struct {
	mutex          sync.RWMutex
	entries        map[string]nameEntry
	directories    map[string]bool // the ancestors of entries
	lastGeneration int
}

// resolveLinks replaces each prefix of path for which findLink reports a symbolic link.
func resolveLinks(path string, findLink func(prefix string) (string, bool)) string {
	const maxLinkCount = 40 // as in the kernel
	for prefix, linkCount := path, 0; len(prefix) > 1 && linkCount < maxLinkCount; {
		if linked, isLink := findLink(prefix); isLink {
			path = filepath.Join(linked, path[len(prefix):])
			prefix, linkCount = path, linkCount+1
		} else {
			prefix = filepath.Dir(prefix)
		}
	}
	return path
}

func (n *fileNames) findLink(path string) (string, bool) {
	return n.entries[path].path, n.entries[path].isSymbolic
}

// resolveParent returns the key of path in entries.
func (n *fileNames) resolveParent(path string) string {
	return filepath.Join(resolveLinks(filepath.Dir(path), n.findLink), filepath.Base(path))
}

// findEntry returns the entry of path, and with followsLink that of the file to which it leads.
func (n *fileNames) findEntry(path string, followsLink bool) nameEntry {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	if len(n.entries) == 0 || path == "" {
		return nameEntry{origin: origin{path: path}}
	}
	resolved := n.resolveParent(path)
	if followsLink {
		resolved = resolveLinks(resolved, n.findLink)
	}
	for prefix := resolved; len(prefix) > 1; prefix = filepath.Dir(prefix) {
		if entry, isFound := n.entries[prefix]; isFound {
			entry.path, entry.isLink = entry.path+resolved[len(prefix):], entry.isLink || resolved != path
			return entry
		}
	}
	return nameEntry{origin: origin{path: resolved}, isLink: resolved != path}
}

// passesSwitchedLink reports whether path or one of its directories has isSwitched.
func (n *fileNames) passesSwitchedLink(path string) bool {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	for ; len(path) > 1; path = filepath.Dir(path) {
		if n.entries[n.resolveParent(path)].isSwitched {
			return true
		}
	}
	return false
}

// removeTree removes the entries at and below path, and returns them by the rest of their paths.
func (n *fileNames) removeTree(path string) map[string]nameEntry {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	path = n.resolveParent(path)
	tree := map[string]nameEntry{}
	if entry, isFound := n.entries[path]; isFound {
		tree[""] = entry
	} else if !n.directories[path] {
		return tree
	}
	if delete(n.entries, path); n.directories[path] {
		for name, entry := range n.entries {
			if rest, isInside := cutDirectory(name, path); isInside {
				tree[rest] = entry
				delete(n.entries, name)
			}
		}
	}
	return tree
}

func (n *fileNames) setEntry(path string, entry nameEntry) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.entries == nil {
		n.entries, n.directories = map[string]nameEntry{}, map[string]bool{}
	}
	path = n.resolveParent(path)
	n.entries[path] = entry
	for directory := filepath.Dir(path); !n.directories[directory]; directory = filepath.Dir(directory) {
		n.directories[directory] = true
	}
}

// createOrigin makes path name a new file.
func (n *fileNames) createOrigin(path string) origin {
	n.mutex.Lock()
	n.lastGeneration++
	created := origin{path, n.lastGeneration}
	n.mutex.Unlock()
	n.setEntry(path, nameEntry{origin: created})
	return created
}
