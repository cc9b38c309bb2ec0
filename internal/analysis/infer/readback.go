package infer

import (
	"bytes"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/opaque"
)

// This file orders overlapping opaque commands by the values that were read back. It changes
// only the estimated effects, so every edge that follows from it is a guess.

// Hints is what OrderComponent and OrderToken found out for OrderOpaque. It is safe for concurrent use.
type Hints struct {
	mutex sync.Mutex
	// minEffects holds lower bounds on the estimated effects of requests that overlap the sender of their token.
	minEffects map[Node]int64
	// effects holds estimated effects that agree with the order of a decoded component.
	effects map[Node]int64
	// mirroredReads holds, by address, the reads at other components that returned the value of a command.
	mirroredReads map[uint32][]Operation
}

// NewHints returns empty Hints.
func NewHints() *Hints {
	return &Hints{effects: map[Node]int64{}, minEffects: map[Node]int64{}, mirroredReads: map[uint32][]Operation{}}
}

// addEffects gives the opaque requests of a linearization ascending times. If several components have one, the earliest counts.
func (h *Hints) addEffects(operations []Operation, order []int32) {
	if !slices.ContainsFunc(operations, func(operation Operation) bool { return operation.hasFlag(flagOpaque | flagRelayed) }) {
		return
	}
	keys, estimates := make([]sortKey, len(order)), make([]int64, len(operations))
	for position, index := range order {
		keys[position].index, estimates[index] = index, operations[index].estimateEffect()
	}
	fitEstimates(operations, keys, estimates)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, index := range order {
		if known, isKnown := h.effects[operations[index].Node]; operations[index].hasFlag(flagOpaque|flagRelayed) &&
			(!isKnown || estimates[index] < known) {
			h.effects[operations[index].Node] = estimates[index]
		}
	}
}

func (h *Hints) addOverlap(sender, receiver *Operation) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if known, isKnown := h.minEffects[receiver.Node]; !isKnown || sender.estimateEffect() > known {
		h.minEffects[receiver.Node] = sender.estimateEffect()
	}
}

func (h *Hints) addMirroredRead(command, receiver *Operation) {
	read := *receiver
	read.Observed, read.Installed, read.Address = command.Installed, command.Installed, command.Address
	read.attributes = attributes{flags: flagOpaque}
	read.setOperand(operandCommandKey, command.getOperand(operandCommandKey))
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.mirroredReads[read.Address] = append(h.mirroredReads[read.Address], read)
}

func hashCommandKey(key []byte) uint64 { return xxhash.Sum64(key) | 1 }

// setCommand guesses the key and value of an opaque request.
// Replies decorate a value, as in "mtu is 9000", so only the last word is compared.
func (o *Operation) setCommand(request *protocol.Request) {
	var command protocol.Operation
	if !opaque.GuessOperation(request, &command) {
		return
	}
	o.Kind = command.Kind
	o.setOperand(operandCommandKey, int64(hashCommandKey(command.Key)))
	if value := command.Value.Bytes; len(value) > 0 {
		o.Installed = digestContent(value[bytes.LastIndexAny(value, " \t\n=:")+1:])
	}
	if !o.IsMutation() {
		o.Observed = o.Installed
	}
}

// IsCommand reports whether an opaque request is a line of the form VERB KEY [VALUE].
func (o *Operation) IsCommand() bool { return o.hasOperand(operandCommandKey) }

// learnEffectModel finds out from the commands of the current group when in their round trips requests take effect.
func (o *Orderer) learnEffectModel() {
	var tally effectTally
	commands := slices.DeleteFunc(slices.Clone(o.operations[:min(len(o.operations), maxModelSampleSize)]), func(command Operation) bool {
		return command.getOperand(operandCommandKey) == 0
	})
	for _, key := range groupBy(commands, func(command Operation) int64 { return command.getOperand(operandCommandKey) }) {
		tally.addRegion(key)
	}
	model := tally.selectModel()
	for index := 0; model != (effectModel{}) && index < len(o.operations); index++ {
		model.applyTo(&o.operations[index])
	}
}

const maxModelSampleSize = 100_000

// alignEstimates moves estimated effects, within their requests, into an order that explains the
// values that the commands read. estimates is indexed like the current group.
func (o *Orderer) alignEstimates(estimates []int64, mirroredReads []Operation) {
	getOperation := func(index int) *Operation {
		if index < len(o.operations) {
			return &o.operations[index]
		}
		return &mirroredReads[index-len(o.operations)]
	}
	byKey := map[int64][]int{}
	for index := range len(o.operations) + len(mirroredReads) {
		if command := getOperation(index); command.getOperand(operandCommandKey) != 0 && command.End != NoEnd {
			byKey[command.getOperand(operandCommandKey)] = append(byKey[command.getOperand(operandCommandKey)], index)
		}
	}
	if o.searcher == nil {
		o.searcher = NewOrderer(&Context{ProcessCount: o.context.ProcessCount, Addresses: o.context.Addresses},
			func(edges []Edge) []Edge { return edges })
	}
	searcher := o.searcher
	defer searcher.Flush()
	var commands []Operation
	for _, indexes := range byKey {
		commands = commands[:0]
		for _, index := range indexes {
			commands = append(commands, *getOperation(index))
			added := &commands[len(commands)-1]
			added.Key, added.Field = 0, 0
			added.setOperand(operandRequestIndex, int64(index)) // the search sorts its operations
		}
		searcher.divideGroup(commands)
		searcher.selectRegion(0)
		searcher.resetHistory(0)
		searcher.findSources()
		var order []sortKey
		for _, position := range searcher.findLinearization() {
			if index := commands[position].getOperand(operandRequestIndex); index < int64(len(o.operations)) {
				order = append(order, sortKey{index: int32(index)})
			}
		}
		fitEstimates(o.operations, order, estimates)
	}
}

// isOneSetting reports whether the senders of a token are commands that wrote it to one key of one component.
func isOneSetting(operations []Operation, senders []int32) bool {
	return len(senders) > 0 && !slices.ContainsFunc(senders, func(index int32) bool {
		sender, first := &operations[index], &operations[senders[0]]
		return !sender.hasFlag(flagOpaque) || sender.Observed != digestUnknown || uint64(sender.Installed) != sender.Key ||
			sender.getOperand(operandCommandKey) != first.getOperand(operandCommandKey) || sender.Address != first.Address
	})
}
