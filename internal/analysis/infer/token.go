package infer

import (
	"slices"
	"sort"
	"unicode/utf8"

	"reprise/internal/analysis/protocol"
)

const (
	// minTokenSize excludes short words and numbers, which match by coincidence.
	minTokenSize = 4
	// minBinaryTokenSize does the same for the printable runs of binary data.
	minBinaryTokenSize = 8
	maxTokenCount      = 32
	maxTokenizedSize   = 4096
)

func isTokenByte(character byte) bool {
	isAlphanumeric := character >= '0' && character <= '9' || character|0x20 >= 'a' && character|0x20 <= 'z'
	return isAlphanumeric || character == '-' || character == '_' || character == '.' || character == '/'
}

// appendTokens appends the digests of the words in content that tokens does not yet hold.
func appendTokens(tokens []Digest, content []byte) []Digest {
	content = content[:min(len(content), maxTokenizedSize)]
	minSize, limit := minTokenSize, len(tokens)+maxTokenCount
	if !utf8.Valid(content) {
		minSize = minBinaryTokenSize
	}
	for start, end := 0, 0; end < len(content) && len(tokens) < limit; start, end = end+1, end+1 {
		for end < len(content) && isTokenByte(content[end]) {
			end++
		}
		if end-start >= minSize {
			if token := digestContent(content[start:end]); !slices.Contains(tokens, token) {
				tokens = append(tokens, token)
			}
		}
	}
	return tokens
}

// TokenEmitter makes operations for OrderToken of the words in one opaque request.
type TokenEmitter struct {
	Label uint64
	Emit  func(Operation)
	// sent[:sentCount] are the tokens of the request's first part. In a reply they are only an echo.
	sent      [maxTokenCount]Digest
	sentCount int
}

// EmitSent takes the parts of the request in order. sender has the node and the times of a part.
func (e *TokenEmitter) EmitSent(sender Operation, content []byte) {
	var storage [maxTokenCount]Digest
	tokens := appendTokens(storage[:0], content)
	if e.sentCount == 0 {
		e.sentCount = copy(e.sent[:], tokens)
	}
	for _, token := range tokens {
		e.Emit(sender.convertToToken(e.Label, token, true))
	}
}

// EmitReceived takes a part of the reply, after all calls of EmitSent.
func (e *TokenEmitter) EmitReceived(receiver Operation, content []byte) {
	var storage [2 * maxTokenCount]Digest
	for _, token := range appendTokens(append(storage[:0], e.sent[:e.sentCount]...), content)[e.sentCount:] {
		e.Emit(receiver.convertToToken(e.Label, token, false))
	}
}

// EmitSetting emits the key and the value of a command whose value is too short to be a token.
func (e *TokenEmitter) EmitSetting(command *Operation) {
	if command.IsMutation() && command.Installed.isContent() && !slices.Contains(e.sent[:e.sentCount], command.Installed) {
		e.Emit(command.convertToToken(e.Label, digestSetting(uint64(command.getOperand(operandCommandKey)), command.Installed), true))
	}
}

// MoveToAccess makes o stand for one send or receive of its request, which has no effect of its own.
func (o *Operation) MoveToAccess(tag protocol.Tag, clock *ClockCursor) {
	o.Access, o.Effect, o.Thread, o.Connection = uint32(tag.Access), 0, uint16(tag.Thread), 0
	o.Start, o.ClockError = clock.ConvertTime(tag.Time)
	o.End = o.Start
}

// convertToToken returns a write or read whose Key is the token and whose Field is label.
func (o *Operation) convertToToken(label uint64, token Digest, isSent bool) Operation {
	converted := *o
	converted.Key, converted.Field, converted.Kind = uint64(token), label, protocol.KindRead
	if isSent {
		converted.Kind = protocol.KindWrite
	}
	return converted
}

// closingSalt separates the tokens of GetClosingToken from those of content.
const closingSalt = 1

// GetClosingToken returns the operation for OrderToken of a request with MayCloseConnections if isRequest, and
// otherwise of the receive that found a connection closed. The Start of the latter is a time at which it was open.
func (o *Operation) GetClosingToken(channelID uint64, isRequest bool) Operation {
	token := o.convertToToken(channelID, Digest(channelID+closingSalt), isRequest)
	token.Observed, token.Installed, token.attributes = digestUnknown, digestUnknown, attributes{}
	return token
}

// orderClosings links each closed connection to the last request that can have closed it.
func (o *Orderer) orderClosings(requests []int32) {
	for index := range o.operations {
		receive := &o.operations[index]
		end := sort.Search(len(requests), func(position int) bool { return o.operations[requests[position]].Start > receive.End })
		if !receive.IsMutation() && end > 0 && !isBefore(&o.operations[requests[end-1]], receive) {
			o.addEdge(&o.operations[requests[end-1]], receive, grade{RuleTiming, Guess, BasisClosing, 0})
		}
	}
}

// digestSetting returns the token of a value that is too short to be one by itself. name is a result of hashCommandKey.
func digestSetting(name uint64, value Digest) Digest {
	return Digest(CombineHashes(name, uint64(value)))
}

// GetSettingToken is GetObservedToken for a short value.
func (c *Context) GetSettingToken(read *Operation) Operation {
	label := c.getLabel(read)
	return read.convertToToken(label, digestSetting(hashSettingName(c.getFootprint(read)), read.Observed), false)
}

// HasShortValue reports whether the operation observed content that is no token.
func (o *Operation) HasShortValue() bool { return o.Observed.isContent() && !o.hasFlag(flagToken) }

// GetObservedToken returns the operation for OrderToken of a read that no write explains.
func (o *Operation) GetObservedToken(label uint64) (Operation, bool) {
	return o.convertToToken(label, o.Observed, false), o.hasFlag(flagToken) && o.Observed.isContent()
}

func (o *Orderer) emitValueToken(operation *Operation, value Digest, isSent bool) {
	if o.EmitToken != nil && o.Part.ownsTime(operation.Start) && operation.hasFlag(flagToken) && value.isContent() &&
		(isSent || value == operation.Installed) {
		o.EmitToken(operation.convertToToken(o.context.getLabel(operation), value, isSent))
	}
}

// OrderToken links the requests that received one token to those that sent it. Within one
// opaque component that needs a single sender. From another component it is a guess.
func (o *Orderer) OrderToken(operations []Operation, hints *Hints) {
	o.setGroup(operations)
	var senders []int32
	opaqueSenders := map[uint32][]int32{} // by address
	for index := range int32(len(operations)) {
		if operation := &operations[index]; operation.IsMutation() {
			senders = append(senders, index)
			if operation.hasFlag(flagOpaque) {
				opaqueSenders[operation.Address] = append(opaqueSenders[operation.Address], index)
			}
		}
	}
	if operations[0].Key == operations[0].Field+closingSalt {
		o.orderClosings(senders)
		return
	}
	// A token that was received before anyone sent it is part of that component's vocabulary.
	isNative := map[uint32]bool{}
	isSetting := isOneSetting(operations, senders)
	o.startPass()
	for index := range int32(len(operations)) {
		receiver := &operations[index]
		if receiver.IsMutation() || isNative[receiver.Address] {
			continue
		}
		candidates := opaqueSenders[receiver.Address]
		isDirect := receiver.hasFlag(flagOpaque) && len(candidates) > 0 && !isBefore(receiver, &operations[candidates[0]])
		if !isDirect {
			candidates = senders
		}
		end := sort.Search(len(candidates), func(position int) bool { return operations[candidates[position]].Start > receiver.End })
		if len(candidates) == 1 && isMeasured(&operations[candidates[0]], receiver) && !isBefore(receiver, &operations[candidates[0]]) {
			end = 1 // a delivery can take less time than the error of two clocks
		}
		switch {
		case isDirect && len(candidates) == 1:
			sender, graded := &operations[candidates[0]], grade{RuleContent, Likely, BasisToken, 0}
			if !isBefore(sender, receiver) { // the component may have held the token from the start
				graded.confidence = Guess
				hints.addOverlap(sender, receiver)
			}
			o.addEdgeTo(candidates[0], index, graded)
		case isDirect: // the timing rule covers repeated tokens
		case end == 0:
			isNative[receiver.Address] = receiver.hasFlag(flagOpaque)
		case o.context.getAddress(&operations[candidates[end-1]]).ComponentID != o.context.getAddress(receiver).ComponentID:
			if !o.context.getAddress(receiver).isFed ||
				len(candidates) == 1 && !isBefore(&operations[candidates[0]], receiver) { // otherwise OrderComponent knows better
				o.addEdgeTo(candidates[end-1], index, grade{RuleTwoHops, Guess, BasisToken, 0})
			}
			if isSetting {
				hints.addMirroredRead(&operations[candidates[end-1]], receiver)
			}
		}
	}
}
