package edit

import (
	"slices"
	"sync"
)

// knownLink has an empty target if the script has replaced or removed the link.
type knownLink struct {
	path, target       string
	isWorkingDirectory bool
}

// linkLog has the links that lead to or from a served path, as the processes of one script have resolved them.
// A child such as readlink or a subshell resolves them for its parent.
type linkLog struct {
	mutex sync.Mutex
	links []knownLink
}

// addLink notes a link that the process itself has resolved.
func (p *Process) addLink(link knownLink) {
	if p.takeLinks(); p.links[link.path] == link.target {
		return
	}
	// The link may be a further one on the way to a served directory.
	isShared := p.isRelated(link.path) || slices.ContainsFunc(p.sources.mappings, func(served *mapping) bool {
		return slices.ContainsFunc(served.recordedPaths, func(recordedPath string) bool {
			_, isOnPath := cutDirectory(p.resolveLinks(recordedPath), link.path)
			return isOnPath
		})
	})
	if p.applyLink(link); isShared {
		p.files.links.mutex.Lock()
		defer p.files.links.mutex.Unlock()
		p.files.links.links = append(p.files.links.links, link)
	}
}

// takeLinks applies the links that the script has resolved since the last call.
func (p *Process) takeLinks() {
	p.files.links.mutex.Lock()
	defer p.files.links.mutex.Unlock()
	for ; p.takenLinkCount < len(p.files.links.links); p.takenLinkCount++ {
		p.applyLink(p.files.links.links[p.takenLinkCount])
	}
}

func (p *Process) applyLink(link knownLink) {
	if link.target == "" {
		delete(p.links, link.path)
		return
	}
	if p.links[link.path] = link.target; link.isWorkingDirectory && !slices.Contains(p.linkedDirectories, link.path) {
		p.linkedDirectories = append(slices.Clip(p.linkedDirectories), link.path)
	}
}
