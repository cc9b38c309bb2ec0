package live

import (
	"bytes"

	"reprise/internal/analysis/protocol"
)

// A read that overlaps the first write of a key, and returns its value, may have found the same
// value there from the start. Inference cannot tell, but the read gets that value after the write in either case.

// orderFirstReads sets effect.presumedSource, and returns the order that it needs.
func orderFirstReads(effects []*effect) (dependencies []*dependency) {
	type write struct {
		*effect
		value protocol.Value
	}
	writes := map[string][]write{} // the first two of each target
	for _, writer := range sortByTime(effects) {
		for _, operation := range writer.writes {
			if target := operation.FormatTarget(); operation.Kind.IsMutation() && len(writes[target]) < 2 {
				writes[target] = append(writes[target], write{writer, operation.Value})
			}
		}
	}
	for _, reader := range effects {
		if reader.read == nil {
			continue
		}
		if first := writes[reader.read.FormatTarget()]; len(first) > 0 && first[0].overlapsEffect(reader) && first[0].connection != reader.connection &&
			bytes.Equal(first[0].value.Bytes, reader.read.Value.Bytes) {
			reader.presumedSource = first[0].effect
			dependencies = append(dependencies, &dependency{from: first[0].effect, to: reader, strength: strengthPreference})
			if len(first) > 1 && !first[1].overlapsEffect(first[0].effect) {
				dependencies = append(dependencies, &dependency{from: reader, to: first[1].effect, strength: strengthWeakPreference})
			}
		}
	}
	return dependencies
}
