package header

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"strings"
)

// mappingFacts are what the shim finds out about the mmap of a file. It looks at no more of them than the decision needs, in this order.
type mappingFacts struct {
	IsRegular, IsShared, IsReadable, IsWritable, IsExecutable bool
	IsFixed, IsFromLoader, IsAtStart                          bool
	// The mapped part of the file is at most NEW_FILE_MAX_SIZE, SHARED_FILE_MAX_SIZE and MAX_INLINE_SIZE.
	IsSmall, IsMedium, IsInlinable bool
	// IsWalRegion is for SQLite's WAL index. MayHaveViews says that the threads take turns, and that the shim can replace a mapping.
	IsPacketRing, IsWalRegion, MayHaveViews bool
	// The agent cannot open a file that is deleted, or that is under another root directory or on a mount of the script's own.
	IsDeleted, IsHidden bool
	IsUnpacked          bool // its modification time is older than its change time by more than NEW_FILE_AGE_SECONDS
	IsRecent            bool // changed within NEW_FILE_AGE_SECONDS
	IsInstalled         bool // under INSTALLED_FILE_PREFIX
	// IsUpdatedInPlace says that its last change was a write, within CACHE_AGE_SECONDS, and that the ring has room for a copy.
	IsUpdatedInPlace bool
	IsOpenForWriting bool
}

// mappingActions are what the shim does about it. Of the first three it takes the first that succeeds.
type mappingActions struct {
	CreateView    bool // see client/record_mappings.c
	Watch         bool // record its changes
	InlineContent bool // write it to the ring, because the agent might not find it
	WatchSettled  bool // within a time budget
	WatchCache    bool // after each receive or wait, within a time budget, also if it exceeds MAX_WATCHED_SIZE
	SendFile      bool // to the agent; if that succeeds, it replaces InlineContent
	AddSites      bool
}

func decideMapping(f mappingFacts) (actions mappingActions) {
	isSharedWritable := f.IsShared && f.IsWritable
	// A new file may be temporary, and be gone before the agent reads it.
	// The files of a container's image that has just been pulled are not.
	isNew := (f.IsRecent && (!f.IsHidden || !f.IsUnpacked) || isSharedWritable) && (f.IsSmall || f.IsShared && f.IsMedium)
	isData := f.IsRegular && !f.IsExecutable && (f.IsShared || !f.IsFromLoader && !f.IsFixed)
	isSettled := !isNew && !f.IsOpenForWriting

	hasKnownProtocol := f.IsPacketRing || f.IsWalRegion
	actions.CreateView = hasKnownProtocol && f.MayHaveViews &&
		isSharedWritable && f.IsReadable && !f.IsExecutable && !f.IsFixed && f.IsAtStart
	actions.Watch = isData && (!isSettled || f.IsShared && !f.IsInstalled)
	actions.WatchSettled = actions.Watch && isSettled
	// A daemon may store to such a file when the script asks it for an entry.
	actions.WatchCache = actions.Watch && f.IsShared && f.IsReadable && !f.IsWritable && f.IsMedium && f.IsAtStart && f.IsUpdatedInPlace
	isTransient := isNew || actions.Watch && f.IsSmall || f.IsDeleted || !f.IsRegular
	actions.InlineContent = f.IsReadable && f.IsInlinable && (isTransient || f.IsHidden)
	actions.SendFile = f.IsHidden && !isTransient && !f.IsOpenForWriting && !actions.CreateView && !actions.WatchCache
	// Writable segments have sites too, for their pointers to the vsyscall page.
	actions.AddSites = f.IsRegular && !f.IsShared && (f.IsExecutable || f.IsFixed && f.IsWritable)
	return actions
}

// decisionNode is a node of a binary decision diagram. A branch below leafLimit is a set of actions, and any other the index of a node plus that.
type decisionNode struct {
	Fact     uint16
	Branches [2]uint16 // if the fact is false, and if it is true
}

var leafLimit = 1 << reflect.TypeFor[mappingActions]().NumField()

// diagramBuilder enumerates all combinations of the facts.
type diagramBuilder struct {
	facts  mappingFacts
	nodes  []decisionNode
	leaves map[mappingActions]uint16
}

// buildBranch adds the nodes that decide from the first of remainingFacts on, given the earlier ones, and returns the branch to them.
func (b *diagramBuilder) buildBranch(remainingFacts []*bool, index uint16) uint16 {
	if len(remainingFacts) == 0 {
		actions := decideMapping(b.facts)
		leaf, isKnown := b.leaves[actions]
		if !isKnown {
			leaf = encodeBits(actions)
			b.leaves[actions] = leaf
		}
		return leaf
	}
	node := decisionNode{Fact: index}
	for value := range node.Branches {
		*remainingFacts[0] = value == 1
		node.Branches[value] = b.buildBranch(remainingFacts[1:], index+1)
	}
	if node.Branches[0] == node.Branches[1] {
		return node.Branches[0]
	}
	if !slices.Contains(b.nodes, node) {
		b.nodes = append(b.nodes, node)
	}
	return uint16(leafLimit + slices.Index(b.nodes, node))
}

func writeMappingDecisions(output *bytes.Buffer) {
	builder := &diagramBuilder{leaves: map[mappingActions]uint16{}}
	var facts []*bool
	for field, value := range reflect.ValueOf(&builder.facts).Elem().Fields() {
		fmt.Fprintf(output, "#define FACT_%s %d\n", strings.ToUpper(convertName(field.Name)), field.Index[0])
		facts = append(facts, (*bool)(value.Addr().UnsafePointer()))
	}
	writeBitNames[mappingActions](output, "ACTION")
	root := builder.buildBranch(facts, 0)
	fmt.Fprintf(output, "#define LEAF_LIMIT %d\n#define FIRST_DECISION %d\n#define MAPPING_DECISIONS { \\\n", leafLimit, root)
	for _, node := range builder.nodes {
		fmt.Fprintf(output, "  {%d, {%d, %d}}, \\\n", node.Fact, node.Branches[0], node.Branches[1])
	}
	output.WriteString("}\n")
}
