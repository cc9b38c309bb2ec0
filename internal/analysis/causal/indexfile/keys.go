package indexfile

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"reprise/internal/analysis/protocol"
	"reprise/internal/base/parallel"
)

// The key index of a period says which processes have a request with each footprint. It has two compressed blocks,
// of which a query reads the second only if something in the first is selected:
//
//	footprints   for each, in ascending order of bytes: the size and the result of AppendFootprint
//	users        for each: the number of processes, and the differences of their ascending positions

// The bits of the flags of a footprint.
const (
	hasFootprintFlag = 1 << iota
	isIndirectFlag
	isUncertainFlag
)

func appendText[Text string | []byte](encoded []byte, text Text) []byte {
	return append(binary.AppendUvarint(encoded, uint64(len(text))), text...)
}

// AppendFootprint encodes a channel, and the kind and the footprint of an operation. nil stands for any.
func AppendFootprint(encoded []byte, channelID uint64, operation *protocol.Operation) []byte {
	encoded = binary.LittleEndian.AppendUint64(encoded, channelID)
	if operation == nil {
		return append(encoded, 0)
	}
	flags := byte(hasFootprintFlag)
	if operation.IsIndirect {
		flags |= isIndirectFlag
	}
	if operation.IsUncertain {
		flags |= isUncertainFlag
	}
	encoded = appendText(appendText(append(encoded, flags), operation.Namespace), operation.KeyColumns)
	encoded = appendText(appendText(appendText(encoded, operation.Key), operation.KeyEnd), operation.Field)
	encoded = append(encoded, byte(operation.Kind), byte(operation.Extent))
	for index := 0; operation.IsWide() && index < len(operation.Constraints); index++ { // those of a row differ between its operations
		constraint := &operation.Constraints[index]
		encoded = binary.AppendUvarint(appendText(encoded, constraint.Column), math.Float64bits(constraint.Minimum))
		encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, math.Float64bits(constraint.Maximum)), uint64(len(constraint.Values)))
		for _, value := range constraint.Values {
			encoded = appendText(encoded, value)
		}
	}
	return encoded
}

func (r *varintReader) readText() []byte {
	size := r.readUnsigned()
	start := r.offset
	r.offset += int(min(size, uint64(len(r.content)-start)))
	return r.content[start:r.offset]
}

// decodeFootprint returns storage or nil, as AppendFootprint has got.
func decodeFootprint(encoded []byte, storage *protocol.Operation) (channelID uint64, _ *protocol.Operation) {
	const idSize = 8
	if len(encoded) <= idSize {
		return 0, nil
	}
	channelID, flags := binary.LittleEndian.Uint64(encoded), encoded[idSize]
	if flags&hasFootprintFlag == 0 {
		return channelID, nil
	}
	r := varintReader{content: encoded[idSize+1:]}
	*storage = protocol.Operation{
		Namespace: r.readText(), KeyColumns: string(r.readText()), Key: r.readText(), KeyEnd: r.readText(), Field: r.readText(),
		Kind: protocol.Kind(r.readNumber()), Extent: protocol.Extent(r.readNumber()),
		IsIndirect: flags&isIndirectFlag != 0, IsUncertain: flags&isUncertainFlag != 0,
	}
	for r.hasMore() {
		constraint := protocol.Constraint{
			Column: string(r.readText()), Minimum: math.Float64frombits(r.readUnsigned()), Maximum: math.Float64frombits(r.readUnsigned()),
		}
		for count := r.readUnsigned(); count > 0 && r.hasMore(); count-- {
			constraint.Values = append(constraint.Values, r.readText())
		}
		storage.Constraints = append(storage.Constraints, constraint)
	}
	return channelID, storage
}

// footprintUse locates a footprint among those of a process.
type footprintUse struct{ position, offset uint32 }

// EncodeKeyIndex takes, by position, the results of AppendFootprint of each process.
// Each follows its size as a uvarint.
// They may be repeated. The footprints with each first byte, which is that of a channel ID, are encoded in parallel.
func EncodeKeyIndex(byPosition [][]byte) (footprints, users []byte) {
	var uses [256][]footprintUse
	for position, content := range byPosition {
		for r := (varintReader{content: content}); r.hasMore(); {
			use := footprintUse{uint32(position), uint32(r.offset)}
			first := r.readText()[0]
			uses[first] = append(uses[first], use)
		}
	}
	var footprintParts, userParts [len(uses)][]byte
	parallel.RunForEach(len(uses), func(first int) {
		footprintParts[first], userParts[first] = encodeUses(byPosition, uses[first])
	})
	return slices.Concat(footprintParts[:]...), slices.Concat(userParts[:]...)
}

// encodeUses takes uses by ascending position.
func encodeUses(byPosition [][]byte, uses []footprintUse) (footprints, users []byte) {
	// entry has the first and the last of the uses of one footprint, one for each position. nextUses links them.
	type entry struct {
		footprint          []byte
		first, last, count int32
	}
	var entries []entry
	indexes, nextUses := map[uint64]int32{}, make([]int32, len(uses))
	for index, use := range uses {
		r := varintReader{content: byPosition[use.position], offset: int(use.offset)}
		footprint := r.readText()
		hash := xxhash.Sum64(footprint)
		if known, isKnown := indexes[hash]; !isKnown {
			indexes[hash], entries = int32(len(entries)), append(entries, entry{footprint, int32(index), int32(index), 1})
		} else if current := &entries[known]; uses[current.last].position != use.position {
			nextUses[current.last], current.last, current.count = int32(index), int32(index), current.count+1
		}
	}
	slices.SortFunc(entries, func(first, second entry) int { return bytes.Compare(first.footprint, second.footprint) })
	for _, current := range entries {
		footprints, users = appendText(footprints, current.footprint), binary.AppendUvarint(users, uint64(current.count))
		index, previous := current.first, uint32(0)
		for range current.count {
			users, previous = binary.AppendUvarint(users, uint64(uses[index].position-previous)), uses[index].position
			index = nextUses[index]
		}
	}
	return footprints, users
}

// SelectFootprints returns the ascending indexes of the footprints that isSelected accepts. Each is valid only during its call.
func SelectFootprints(footprints []byte, isSelected func(channelID uint64, footprint *protocol.Operation) bool) (indexes []int) {
	var storage protocol.Operation
	for index, r := 0, (varintReader{content: footprints}); r.hasMore(); index++ {
		if isSelected(decodeFootprint(r.readText(), &storage)) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// ListUsers returns the set of the positions of the processes that use one of the footprints with those ascending indexes.
func ListUsers(users []byte, indexes []int) map[uint32]bool {
	isUser := map[uint32]bool{}
	for index, r := 0, (varintReader{content: users}); r.hasMore() && len(indexes) > 0; index++ {
		for count, position := r.readUnsigned(), uint32(0); count > 0 && r.hasMore(); count-- {
			position += r.readNumber()
			if index == indexes[0] {
				isUser[position] = true
			}
		}
		if index == indexes[0] {
			indexes = indexes[1:]
		}
	}
	return isUser
}
