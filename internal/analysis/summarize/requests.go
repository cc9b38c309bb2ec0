package summarize

import (
	"cmp"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/decode"
	"reprise/internal/analysis/protocol/opaque"
	"reprise/internal/analysis/traffic"
	"reprise/internal/model/resource"
	"reprise/internal/recording/activity"
)

const (
	// minUnansweredWait separates a request that got no reply from one that needs none, such as that which ends a
	// connection.
	minUnansweredWait = 100 * time.Millisecond
	// maxValueSize bounds the part of a value whose words are compared, and maxHistorySize all values that are kept for
	// that.
	maxValueSize, maxHistorySize = 64 << 10, 4 << 20
)

// appendTokens adds the words of text that tokens lacks, up to a length of maxCount.
func appendTokens(tokens []uint32, text []byte, maxCount int) []uint32 {
	activity.VisitTokens(text[:min(len(text), maxValueSize)], func(token uint32) bool {
		if len(tokens) < maxCount && !slices.Contains(tokens, token) {
			tokens = append(tokens, token)
		}
		return len(tokens) < maxCount
	})
	return tokens
}

// lastRead is the reads of a key since the script last wrote it.
type lastRead struct {
	time   activity.Time
	values map[string][]byte // by field
}

// readHistory has the recent reads of a script, from which it may compute what it writes.
type readHistory struct {
	byKey map[useKey]*lastRead
	size  int
}

func (h *readHistory) addRead(use *activity.Use, operation *protocol.Operation) {
	const overhead = 256
	value := operation.Value.Bytes[:min(len(operation.Value.Bytes), maxValueSize)]
	if h.size += overhead + len(value); h.size > maxHistorySize || h.byKey == nil {
		h.byKey, h.size = map[useKey]*lastRead{}, 0
	}
	key := getResourceKey(use)
	if h.byKey[key] == nil {
		h.byKey[key] = &lastRead{}
	}
	read := h.byKey[key]
	read.time = use.ReadTime
	if len(value) > 0 && read.values == nil {
		read.values = map[string][]byte{}
	}
	if len(value) > 0 {
		read.values[string(operation.Field)] = append(read.values[string(operation.Field)][:0], value...)
	}
}

// completeWrite extends use to the read that preceded it, and adds the words in which the value differs from that read.
// Among the many writers of a list, they identify the one that added or removed an element.
func (h *readHistory) completeWrite(use *activity.Use, operation *protocol.Operation) {
	var previous []byte
	if read := h.byKey[getResourceKey(use)]; read != nil {
		if read.time != 0 && read.time < use.Start {
			use.Start, use.ReadTime, read.time = read.time, read.time, 0
		}
		previous = read.values[string(operation.Field)]
	}
	value := operation.Value.Bytes[:min(len(operation.Value.Bytes), maxValueSize)]
	if use.Tokens = appendNewTokens(use.Tokens, value, previous); len(value) > 0 {
		use.Tokens = appendNewTokens(use.Tokens, previous, value)
	}
}

// appendNewTokens adds the words of text that other lacks, up to a length of maxTokenCount.
func appendNewTokens(tokens []uint32, text, other []byte) []uint32 {
	isKnown := map[uint32]bool{}
	activity.VisitTokens(other, func(token uint32) bool {
		isKnown[token] = true
		return true
	})
	activity.VisitTokens(text, func(token uint32) bool {
		if !isKnown[token] && len(tokens) < maxTokenCount {
			tokens = append(tokens, token)
		}
		return len(tokens) < maxTokenCount
	})
	return tokens
}

func (r *scriptReader) addRequest(request *traffic.Request) {
	interval := r.convertInterval(cmp.Or(request.Send.First.Time, r.lastTime), cmp.Or(request.Reply.Last.Time, r.lastTime))
	if request.IsNotification {
		interval.Start = interval.End
	}
	if interval.Start > r.options.Until {
		return
	}
	if request.Connection.Channel.IsFile {
		r.addFileRequest(request, interval)
		return
	}
	peer := r.getPeer(request.Connection.Endpoint.Address)
	if peer == "" {
		return
	}
	r.addPeerRequest(request, peer, interval)
	var guessed protocol.Operation
	if request.IsOpaque && opaque.GuessOperation(request.Request, &guessed) {
		r.addOperation(&guessed, peer, interval)
	}
	for index := range request.Operations {
		if operation := &request.Operations[index]; !operation.IsStateRead() && operation.Extent != protocol.ExtentComponent {
			r.addOperation(operation, peer, interval)
		}
	}
}

func (r *scriptReader) addPeerRequest(request *traffic.Request, peer string, interval activity.Interval) {
	use := activity.Use{Kind: activity.KindPeer, Peer: peer, Interval: interval, RequestCount: 1, Wait: interval}
	changesAll := func(operation protocol.Operation) bool {
		return operation.Extent == protocol.ExtentComponent && operation.Kind.IsMutation() && !operation.IsIndirect
	}
	if request.IsOpaque || request.HasUnknownEffects || slices.ContainsFunc(request.Operations, changesAll) {
		use.Flags |= activity.FlagOpaque
		use.Tokens = appendTokens(appendTokens(nil, request.Send.Bytes, maxTokenCount/2), request.Reply.Bytes, maxTokenCount)
	}
	traits := decode.GetTraits(request.Connection.GetProtocolName())
	if !request.IsOpaque && (traits.HasAny(protocol.TraitSQL) || !traits.HasAny(protocol.TraitDataStore)) {
		use.Flags |= activity.FlagDependentKeys
	}
	if request.Outcome == protocol.OutcomeFailed || request.ErrorClass != 0 ||
		request.Outcome == protocol.OutcomeUnknown && interval.GetLength() >= minUnansweredWait {
		use.Flags |= activity.FlagRefused
	}
	r.hasRequest[peer] = true
	r.addUse(use)
}

func newOperationUse(peer string, operation *protocol.Operation, interval activity.Interval) activity.Use {
	target := string(operation.Key)
	if operation.Extent == protocol.ExtentRange {
		target = string(findCommonPrefix(operation.Key, operation.KeyEnd))
	}
	if len(operation.Namespace) > 0 {
		target = string(operation.Namespace) + ":" + target
	}
	use := newKeyUse(peer, target, 0, interval, operation.Kind.IsMutation())
	use.Class = uint16(xxhash.Sum64String(operation.KeyColumns) % activity.RangeClass)
	if operation.IsWide() {
		use.Kind, use.Class, use.Target = activity.KindRange, activity.RangeClass, activity.ShortenPrefix(target)
	}
	return use
}

// DescribeFootprint returns the kind, the peer and the target of the use that a footprint of a causal index would give.
// Its WriteTime is 1 for a write. footprint is nil or empty for a request without a known key.
func DescribeFootprint(peer string, footprint *protocol.Operation) activity.Use {
	if footprint == nil || footprint.Kind == 0 || footprint.IsIndirect && footprint.IsWide() {
		return activity.Use{Kind: activity.KindPeer, Peer: peer}
	}
	return newOperationUse(peer, footprint, activity.Interval{Start: 1, End: 1})
}

func (r *scriptReader) addOperation(operation *protocol.Operation, peer string, interval activity.Interval) {
	if operation.IsIndirect && operation.IsWide() && operation.Kind.IsMutation() { // any request may fire a trigger
		return
	}
	use := newOperationUse(peer, operation, interval)
	use.Namespace = xxhash.Sum64String(peer + "\x00" + string(operation.Namespace))
	use.Fields = hashField(operation.Field)
	use.WrittenFields &= use.Fields
	if operation.IsWide() || operation.Kind.IsMutation() {
		use.Tokens = appendTokens(nil, operation.Key, maxTokenCount/4)
		for _, constraint := range operation.Constraints {
			for _, value := range constraint.Values {
				use.Tokens = appendTokens(use.Tokens, value, maxTokenCount/2)
			}
		}
	}
	if operation.Kind == protocol.KindRead {
		r.reads.addRead(&use, operation)
	} else {
		r.reads.completeWrite(&use, operation)
	}
	if use.ReadTime == 0 && slices.Contains(observingKinds, operation.Kind) {
		use.ReadTime = use.WriteTime
	}
	r.addUse(use)
}

// observingKinds are the atomic mutations whose result depends on the earlier ones.
var observingKinds = []protocol.Kind{protocol.KindCounter, protocol.KindAppend, protocol.KindCompareAndSet,
	protocol.KindPop}

func findCommonPrefix(first, second []byte) []byte {
	length := 0
	for length < min(len(first), len(second)) && first[length] == second[length] {
		length++
	}
	return first[:length]
}

// newFileUse names a file by its host and path. Its namespace is its last component and its field the one before that,
// by which it also matches itself on another host or under another mount point.
func (r *scriptReader) newFileUse(
	filePath string, flags activity.Flags, interval activity.Interval, isWrite bool,
) activity.Use {
	use := newKeyUse("files@"+r.script.Host, filePath, flags|activity.FlagLocal, interval, isWrite)
	use.Namespace = hashFileNamespace(resource.HashFileName(path.Base(filePath)))
	use.Fields = hashField([]byte(path.Base(path.Dir(filePath))))
	use.WrittenFields &= use.Fields
	return use
}

func (r *scriptReader) addFileRequest(request *traffic.Request, interval activity.Interval) {
	for index := range request.Operations {
		operation := &request.Operations[index]
		filePath, isWrite := string(operation.Key), operation.Kind.IsMutation()
		if request.File.IsKernel {
			r.addUse(newKeyUse("kernel@"+r.script.Host, filePath, getKernelFlags(isWrite), interval, isWrite))
		} else if resource.IsSharedFile(filePath, isWrite) {
			use := r.newFileUse(filePath, 0, interval, isWrite)
			if isWrite {
				r.reads.completeWrite(&use, operation)
			} else if request.File.IsCheck || operation.Value.State == protocol.StateAbsent || isSystemConfiguration(filePath) {
				use.Flags |= activity.FlagImplied
			} else {
				r.reads.addRead(&use, operation)
			}
			r.addUse(use)
			r.addPathUses(request, filePath, interval, isWrite)
		}
	}
}

// getKernelFlags keeps reads out of the index, since every program makes some at its start.
func getKernelFlags(isWrite bool) activity.Flags {
	if isWrite {
		return activity.FlagLocal
	}
	return activity.FlagLocal | activity.FlagImplied
}

// libcFiles are read by nearly every start, so an index of their readers would only list all starts.
var libcFiles = []string{"gai.conf", "group", "host.conf", "hosts", "localtime", "nsswitch.conf", "passwd",
	"resolv.conf", "services"}

func isSystemConfiguration(filePath string) bool {
	name, hasPrefix := strings.CutPrefix(filePath, "/etc/")
	return hasPrefix && slices.Contains(libcFiles, name)
}

// addPathUses adds what a use of filePath implies: one of the link that led to it, of its directory, and of that
// directory's entries.
func (r *scriptReader) addPathUses(
	request *traffic.Request, filePath string, interval activity.Interval, isWrite bool,
) {
	addEntries := func(directory string, isWrite bool) {
		use := newKeyUse("files@"+r.script.Host, directory+"/*", activity.FlagLocal|activity.FlagImplied, interval, isWrite)
		if isWrite {
			use.Tokens = appendTokens(nil, []byte(path.Base(filePath)), maxTokenCount)
		}
		r.addUse(use)
	}
	if request.File.LinkPath != "" {
		r.addUse(r.newFileUse(request.File.LinkPath, activity.FlagImplied, interval, false))
	}
	if directory := path.Dir(filePath); strings.Count(directory, "/") > 1 && !request.File.IsCheck {
		r.addUse(r.newFileUse(directory, activity.FlagImplied, interval, false))
	}
	if request.File.IsListing {
		addEntries(filePath, false)
	} else if isWrite && (request.File.ChangesNames || request.File.MayCreate) {
		addEntries(path.Dir(filePath), true)
	}
}
