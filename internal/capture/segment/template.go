package segment

// Each start of an interpreter looks up and reads the same libraries. An agent stores such a segment with its body
// compressed against a template, a blob that has the columns of those events from earlier starts.

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"reprise/internal/model/event"
)

const (
	// TemplatedVersion is the first byte of such an entry's metadata. The template's hash and the header follow.
	TemplatedVersion = 3
	// MaxTemplateSize bounds the decompressed content of a template.
	MaxTemplateSize = 2 << 20
	// MaxTemplatedBodySize keeps the whole template within the window.
	MaxTemplatedBodySize = 2 << 20

	templatePrefixSize     = 1 + len(event.Hash{})
	templateDictionaryID   = 1
	maxCachedTemplateCount = 16
)

// ErrMissingTemplate says that DecodeBody was called without LoadTemplate.
var ErrMissingTemplate = errors.New("the template of the segment is not loaded")

// TemplateBuilder collects the content of a template. The zero value is empty.
type TemplateBuilder struct{ control, buffers []byte }

// AddEvents adds events, which need not be consecutive. It returns false, and adds nothing, if they do not fit.
func (b *TemplateBuilder) AddEvents(events []event.Event) bool {
	var encoder RangeEncoder
	for _, e := range events {
		e.Index, e.Access = encoder.predictor.index, encoder.predictor.predictAccess(e.Kind)
		encoder.Append(&e)
	}
	control, buffers := encoder.columns[columnControl], encoder.columns[columnBuffers]
	if len(b.control)+len(b.buffers)+len(control)+len(buffers) > MaxTemplateSize {
		return false
	}
	b.control, b.buffers = append(b.control, control...), append(b.buffers, buffers...)
	return true
}

// TemplateEncoder is safe for concurrent use.
type TemplateEncoder struct {
	// Blob is one zstd frame, and Hash its SHA-256.
	Blob []byte
	Hash event.Hash

	encoder *zstd.Encoder
}

// BuildEncoder returns the encoder for a template with the events so far.
func (b *TemplateBuilder) BuildEncoder() (*TemplateEncoder, error) {
	content := slices.Concat(b.buffers, b.control)
	plain, plainErr := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(MaxTemplateSize))
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderLevel(zstd.SpeedBetterCompression),
		zstd.WithWindowSize(MaxTemplateSize+MaxTemplatedBodySize), zstd.WithLowerEncoderMem(true),
		zstd.WithEncoderDictRaw(templateDictionaryID, content))
	if err := errors.Join(plainErr, err); err != nil {
		return nil, fmt.Errorf("build a template of %d bytes: %w", len(content), err)
	}
	blob := plain.EncodeAll(content, nil)
	return &TemplateEncoder{Blob: blob, Hash: sha256.Sum256(blob), encoder: encoder}, nil
}

// Encode returns the entry for a result of the function Encode, or nil if the template does not make that smaller.
func (t *TemplateEncoder) Encode(encoded []byte, maxMetadataSize int) (metadata, data []byte) {
	prefix, body := Split(encoded, maxMetadataSize-templatePrefixSize)
	var decoder Decoder
	header, _, err := decoder.DecodeHeader(prefix)
	if err != nil || header.GetBodySize() > MaxTemplatedBodySize || slices.ContainsFunc(header.Ranges, lacksEvents) {
		return nil, nil
	}
	columns, err := decoder.decompressBody(nil, body, header.GetBodySize())
	if data = t.encoder.EncodeAll(columns, nil); err != nil || templatePrefixSize+len(data) >= len(body) {
		return nil, nil
	}
	return slices.Concat([]byte{TemplatedVersion}, t.Hash[:], prefix), data
}

// lacksEvents reports whether the gap for a lost template would overlap another.
func lacksEvents(summary Range) bool {
	return slices.ContainsFunc(summary.Gaps, func(gap Gap) bool { return gap.EventCount > 0 })
}

func (d *Decoder) decodeTemplatedHeader(metadata []byte) (*Header, error) {
	if len(metadata) < templatePrefixSize {
		return nil, newMalformedError("the metadata has %d bytes, which is less than a template's hash", len(metadata))
	}
	header, rest, err := d.DecodeHeader(metadata[templatePrefixSize:])
	if err != nil {
		return nil, err
	}
	if header.Template = event.Hash(metadata[1:templatePrefixSize]); len(rest) != 0 || !header.HasTemplate() {
		return nil, newMalformedError("the template's hash is zero, or %d bytes follow the header", len(rest))
	}
	return header, nil
}

// HasTemplate reports whether DecodeBody needs LoadTemplate.
func (h *Header) HasTemplate() bool { return h.Template != event.Hash{} }

type cachedTemplate struct {
	hash    event.Hash
	decoder *zstd.Decoder
}

// templateCache has the latest templates last.
var templateCache struct {
	sync.Mutex
	templates []cachedTemplate
}

// LoadTemplate does nothing unless HasTemplate holds. It calls readBlob only for a template that it has not cached.
func (h *Header) LoadTemplate(readBlob func(event.Hash) ([]byte, error)) error {
	if !h.HasTemplate() {
		return nil
	}
	if h.templateDecoder = cacheTemplate(cachedTemplate{hash: h.Template}); h.templateDecoder != nil {
		return nil
	}
	blob, err := readBlob(h.Template)
	if err != nil {
		return fmt.Errorf("read the template %s: %w", h.Template, err)
	}
	decompressor := decompressors.Get().(*zstd.Decoder)
	defer decompressors.Put(decompressor)
	content, err := decompressor.DecodeAll(blob, make([]byte, 0, MaxTemplateSize))
	var decoder *zstd.Decoder
	if err == nil && sha256.Sum256(blob) == h.Template { // the cache serves other recordings too
		const concurrency = 4
		decoder, err = zstd.NewReader(nil, zstd.WithDecoderConcurrency(concurrency), zstd.WithDecodeAllCapLimit(true),
			zstd.WithDecoderMaxMemory(MaxBodySize), zstd.WithDecoderDictRaw(templateDictionaryID, content))
	}
	if decoder == nil {
		return newMalformedError("the template %s has another hash, or is no zstd frame: %v", h.Template, err)
	}
	h.templateDecoder = cacheTemplate(cachedTemplate{h.Template, decoder})
	return nil
}

// cacheTemplate returns the cached decoder for the hash of added, or else its own, which may be nil.
func cacheTemplate(added cachedTemplate) *zstd.Decoder {
	templateCache.Lock()
	defer templateCache.Unlock()
	templates := templateCache.templates
	index := slices.IndexFunc(templates, func(cached cachedTemplate) bool { return cached.hash == added.hash })
	if index >= 0 {
		added = templates[index]
		templates = slices.Delete(templates, index, index+1)
	} else if added.decoder == nil {
		return nil
	}
	templateCache.templates = append(slices.Delete(templates, 0, max(len(templates)+1-maxCachedTemplateCount, 0)), added)
	return added.decoder
}
