package header

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// mappingFacts are what the shim finds out about the mmap of a file. It looks at no more of them than the decision needs, in this order.
type mappingFacts struct {
	IsRegular, IsShared, IsReadable, IsWritable, IsExecutable bool
	IsFixed, IsFromLoader, IsAtStart                          bool
	// The mapped part of the file is at most newFileMaxSize, sharedFileMaxSize and maxInlineSize.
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
	Mask     int32 // sign-extended
	Limit    uint32
	Operand  uint16
	Branches [2]uint16 // unless the masked operand exceeds Limit, and if it does
}

// The operands are the arguments of mmap, the size of the mapped part of the file, and the facts that the shim computes.
const operandProtection, operandFlags, operandOffset, operandSize, firstFactOperand = 2, 3, 5, 6, 7

const newFileMaxSize, sharedFileMaxSize, maxInlineSize = 4 << 20, 16 << 20, 1 << 30

// factTests define the facts that are a flag of an argument or, with a Mask of -1, an upper bound on an operand.
var factTests = map[string]decisionNode{
	"IsShared":     {Operand: operandFlags, Mask: unix.MAP_SHARED},
	"IsFixed":      {Operand: operandFlags, Mask: unix.MAP_FIXED},
	"IsFromLoader": {Operand: operandFlags, Mask: unix.MAP_DENYWRITE},
	"IsReadable":   {Operand: operandProtection, Mask: unix.PROT_READ},
	"IsWritable":   {Operand: operandProtection, Mask: unix.PROT_WRITE},
	"IsExecutable": {Operand: operandProtection, Mask: unix.PROT_EXEC},
	"IsAtStart":    {Operand: operandOffset, Mask: -1},
	"IsSmall":      {Operand: operandSize, Mask: -1, Limit: newFileMaxSize},
	"IsMedium":     {Operand: operandSize, Mask: -1, Limit: sharedFileMaxSize},
	"IsInlinable":  {Operand: operandSize, Mask: -1, Limit: maxInlineSize},
}

// newDecisionNode returns the node for fact number index. branches are those for false and for true.
func newDecisionNode(index int, branches [2]uint16) decisionNode {
	node, exists := factTests[reflect.TypeFor[mappingFacts]().Field(index).Name]
	if !exists {
		node = decisionNode{Operand: uint16(firstFactOperand + index), Mask: 1}
	}
	node.Branches = branches
	if node.Mask == -1 {
		slices.Reverse(node.Branches[:])
	}
	return node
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
	var branches [2]uint16
	for value := range branches {
		*remainingFacts[0] = value == 1
		branches[value] = b.buildBranch(remainingFacts[1:], index+1)
	}
	if branches[0] == branches[1] {
		return branches[0]
	}
	node := newDecisionNode(int(index), branches)
	if !slices.Contains(b.nodes, node) {
		b.nodes = append(b.nodes, node)
	}
	return uint16(leafLimit + slices.Index(b.nodes, node))
}

func writeMappingDecisions(output *bytes.Buffer) {
	builder := &diagramBuilder{leaves: map[mappingActions]uint16{}}
	var facts []*bool
	for field, value := range reflect.ValueOf(&builder.facts).Elem().Fields() {
		if _, isTest := factTests[field.Name]; !isTest {
			fmt.Fprintf(output, "#define FACT_%s %d\n", strings.ToUpper(convertName(field.Name)), firstFactOperand+field.Index[0])
		}
		facts = append(facts, (*bool)(value.Addr().UnsafePointer()))
	}
	fmt.Fprintf(output, "#define OPERAND_SIZE %d\n", operandSize)
	writeBitNames[mappingActions](output, "ACTION")
	root := builder.buildBranch(facts, 0)
	fmt.Fprintf(output, "#define LEAF_LIMIT %d\n#define FIRST_DECISION %d\n#define MAPPING_DECISIONS { \\\n", leafLimit, root)
	for _, node := range builder.nodes {
		fmt.Fprintf(output, "  {%d, %d, %d, {%d, %d}}, \\\n", node.Mask, node.Limit, node.Operand, node.Branches[0], node.Branches[1])
	}
	output.WriteString("}\n")
}
