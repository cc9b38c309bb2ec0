package activity

import (
	"encoding/binary"
	"fmt"

	"reprise/internal/storage/object"
)

// codec encodes or decodes, so that one function defines the layout of each type.
type codec struct {
	encoder    object.Encoder
	decoder    object.Decoder
	isDecoding bool
	// spellsTargets lets a Scan search an encoded summary for a part of a target.
	spellsTargets bool
}

func newDecodingCodec(value string) *codec {
	return &codec{decoder: object.Decoder{Buffer: []byte(value)}, isDecoding: true}
}

func (c *codec) getError() error {
	if c.decoder.Err != nil {
		return fmt.Errorf("decode the summary of a start: %w", c.decoder.Err)
	}
	return nil
}

func codeUint[T ~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int64](c *codec, value *T) {
	if c.isDecoding {
		*value = T(c.decoder.GetUint())
	} else {
		c.encoder.PutUint(uint64(*value))
	}
}

func (c *codec) codeString(value *string) {
	if c.isDecoding {
		*value = c.decoder.GetString()
	} else {
		c.encoder.PutString(*value)
	}
}

func (c *codec) codeBool(value *bool) {
	if c.isDecoding {
		*value = c.decoder.GetBool()
	} else {
		c.encoder.PutBool(*value)
	}
}

// codeTime stores 0, or one more than the zigzag encoding of the difference from base.
func (c *codec) codeTime(value *Time, base Time) {
	var encoded uint64
	if difference := int64(*value - base); !c.isDecoding && *value != 0 {
		encoded = uint64(difference<<1^difference>>63) + 1
	}
	codeUint(c, &encoded)
	if c.isDecoding && encoded != 0 {
		*value = base + Time(int64((encoded-1)>>1)^-int64((encoded-1)&1))
	}
}

func codeSlice[T any](c *codec, values *[]T, codeElement func(*T)) {
	count := uint64(len(*values))
	codeUint(c, &count)
	for index := 0; uint64(index) < count && c.decoder.Err == nil; index++ {
		if c.isDecoding {
			*values = append(*values, *new(T))
		}
		codeElement(&(*values)[index])
	}
}

// codeTokens stores a count below 128 and 4 bytes for each, so that visitEncodedTokens needs no decoder.
func (c *codec) codeTokens(tokens *[]uint32) {
	if !c.isDecoding {
		count := min(len(*tokens), maxTokenCount)
		c.encoder.Buffer = append(c.encoder.Buffer, byte(count))
		for _, token := range (*tokens)[:count] {
			c.encoder.Buffer = binary.LittleEndian.AppendUint32(c.encoder.Buffer, token)
		}
		return
	}
	size := visitEncodedTokens(c.decoder.Buffer, func(token uint32) { *tokens = append(*tokens, token) })
	c.decoder.Buffer = c.decoder.Buffer[size:] // a field follows, which reports a truncation
}

const maxTokenCount, tokenSize = 127, 4

// visitEncodedTokens reads the start of encoded, and returns the size of what it has read.
func visitEncodedTokens[Text string | []byte](encoded Text, visit func(uint32)) (size int) {
	if len(encoded) == 0 {
		return 0
	}
	size = min(1+int(encoded[0])*tokenSize, len(encoded))
	for offset := 1; offset+tokenSize <= size; offset += tokenSize {
		visit(binary.LittleEndian.Uint32([]byte(encoded[offset : offset+4])))
	}
	return size
}

// getEncodedFlags reads what codeUse stores after the tokens and the kind. A Kind takes one byte, and the first
// byte of the varint of a Flags equals its value.
func getEncodedFlags(encoded string) Flags {
	if offset := visitEncodedTokens(encoded, func(uint32) {}) + 1; offset < len(encoded) {
		return Flags(encoded[offset])
	}
	return 0
}

// codeStart omits the ID, which is in the key.
func (c *codec) codeStart(start *Start) {
	script := string(start.Script[:])
	for _, text := range []*string{&script, &start.Run, &start.Name, &start.Host, &start.Agent} {
		c.codeString(text)
	}
	if c.isDecoding {
		copy(start.Script[:], script)
	}
	codeSlice(c, &start.Labels, c.codeString)
	codeUint(c, &start.Program)
	c.codeTime(&start.Lifetime.Start, start.ID.GetStartTime())
	c.codeTime(&start.Lifetime.End, start.ID.GetStartTime())
	codeUint(c, &start.ClockOffset)
	codeUint(c, &start.Outcome)
	codeUint(c, &start.AccessCount)
	c.codeBool(&start.HasGap)
	c.codeBool(&start.HasLostCalls)
	c.codeBool(&start.IsCoarse)
	c.codeBool(&start.IsDuplicate)
}

// codeSuffix stores the length of the prefix that value shares with base, and the rest.
func (c *codec) codeSuffix(value *string, base string) {
	var sharedLength uint64
	for int(sharedLength) < min(len(*value), len(base)) && (*value)[sharedLength] == base[sharedLength] {
		sharedLength++
	}
	suffix := (*value)[sharedLength:]
	codeUint(c, &sharedLength)
	if c.codeString(&suffix); c.isDecoding {
		*value = base[:min(sharedLength, uint64(len(base)))] + suffix
	}
}

// codeFields stores AllFields in one byte.
func (c *codec) codeFields(fields *uint32) {
	encoded := *fields + 1
	if codeUint(c, &encoded); c.isDecoding {
		*fields = encoded - 1
	}
}

// codeUse stores the peer and the target relative to basePeer and baseTarget, and the times relative to base.
func (c *codec) codeUse(use *Use, base Time, basePeer, baseTarget string) {
	c.codeTokens(&use.Tokens)
	codeUint(c, &use.Kind)
	codeUint(c, &use.Flags)
	c.codeSuffix(&use.Peer, basePeer)
	if use.Kind != KindPeer {
		codeUint(c, &use.Namespace)
		codeUint(c, &use.Class)
		c.codeFields(&use.Fields)
		c.codeFields(&use.WrittenFields)
	}
	if c.spellsTargets && !use.HasFlag(FlagImplied) {
		baseTarget = ""
	}
	c.codeSuffix(&use.Target, baseTarget)
	c.codeTime(&use.Start, base)
	times := [...]*Time{&use.End, &use.ReadTime, &use.WriteTime}
	if use.Kind == KindPeer {
		codeUint(c, &use.RequestCount)
		times = [...]*Time{&use.End, &use.Wait.Start, &use.Wait.End}
	}
	for _, moment := range times {
		c.codeTime(moment, use.Start)
	}
}

func (c *codec) codeSummary(summary *Summary) {
	c.codeStart(&summary.Start)
	c.codeTokens(&summary.MessageTokens)
	var peer, target string
	c.spellsTargets = true
	codeSlice(c, &summary.Uses, func(use *Use) {
		c.codeUse(use, summary.ID.GetStartTime(), peer, target)
		peer, target = use.Peer, use.Target
	})
}

// Encode returns the summary without its ID.
func (s *Summary) Encode() string {
	var encoding codec
	encoding.codeSummary(s)
	return string(encoding.encoder.Buffer)
}

// DecodeSummary is the inverse of Encode.
func DecodeSummary(id StartID, encoded string) (*Summary, error) {
	summary, decoding := &Summary{Start: Start{ID: id}}, newDecodingCodec(encoded)
	decoding.codeSummary(summary)
	if !summary.IsValid() {
		return nil, fmt.Errorf("a summary has an ID of %d bytes and %d uses", len(id), len(summary.Uses))
	}
	return summary, decoding.getError()
}
