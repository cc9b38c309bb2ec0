package snapshot

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"reflect"
	"slices"
	"strings"
)

type encoder struct {
	*Codec
	content []byte
	// output and ctx are nil in Encode.
	output io.Writer
	ctx    context.Context
	// pointerIndexes has the pointers that have been saved.
	pointerIndexes map[any]int
	err            error
}

// Encode saves what root points to.
func (c *Codec) Encode(root any) ([]byte, error) {
	e := encoder{Codec: c}
	e.encodeRoot(root)
	if e.err != nil {
		return nil, e.err
	}
	return e.content, nil
}

func (e *encoder) encodeRoot(root any) {
	e.pointerIndexes = map[any]int{}
	for _, pointer := range append(slices.Clip(e.Constants), root) {
		e.addPointer(pointer)
	}
	e.encodeValue(reflect.ValueOf(root).Elem())
}

func (e *encoder) addPointer(pointer any) {
	if _, isKnown := e.pointerIndexes[pointer]; isKnown {
		e.err = fmt.Errorf("%w: a %T precedes the field to which it points", ErrUnsupported, pointer)
	}
	e.pointerIndexes[pointer] = len(e.pointerIndexes)
}

func (e *encoder) appendNumber(number int) {
	e.content = binary.AppendUvarint(e.content, uint64(number))
}

func (e *encoder) appendBytes(content []byte) {
	if e.MaxSize > 0 && len(e.content)+len(content) > e.MaxSize {
		e.err = fmt.Errorf("%w: it exceeds %d bytes", ErrUnsupported, e.MaxSize)
		return
	}
	e.content = append(e.content, content...)
	if e.output != nil && len(e.content) >= flushSize {
		e.flushContent()
	}
}

func (e *encoder) appendText(content []byte) {
	e.appendNumber(len(content))
	e.appendBytes(content)
}

// appendLength distinguishes a nil slice or map from an empty one.
func (e *encoder) appendLength(value reflect.Value) {
	if value.IsNil() {
		e.appendNumber(markNil)
	} else {
		e.appendNumber(value.Len() + 1)
	}
}

// encodeValue takes an addressable value.
func (e *encoder) encodeValue(value reflect.Value) { e.encodeDescribed(value, getLayout(value.Type())) }

func (e *encoder) encodeDescribed(value reflect.Value, described *layout) {
	switch kind := value.Kind(); {
	case e.err != nil:
	case described.isFlat:
		e.appendBytes(viewBytes(value, 1))
	case described.isMarshaler:
		marshaler, _ := value.Addr().Interface().(binaryMarshaler)
		var content []byte
		content, e.err = marshaler.MarshalBinary()
		e.appendText(content)
	case kind == reflect.Struct:
		e.encodeFields(value, described.fields)
	case kind == reflect.String:
		e.appendText([]byte(value.String()))
	case kind == reflect.Array:
		e.encodeElements(value)
	case kind == reflect.Slice:
		e.appendLength(value)
		e.encodeElements(value)
	case kind == reflect.Map:
		e.encodeMap(value)
	case value.IsNil():
		e.appendNumber(markNil)
	case kind == reflect.Pointer:
		e.encodePointer(value)
	case kind == reflect.Interface:
		e.encodeInterface(value)
	default:
		e.err = fmt.Errorf("%w: it has a %s", ErrUnsupported, value.Type())
	}
}

func (e *encoder) encodeFields(owner reflect.Value, fields []field) {
	for index := range fields {
		value := fields[index].getValue(owner)
		if fields[index].isShared {
			e.addPointer(value.Addr().Interface())
		}
		e.encodeDescribed(value, fields[index].layout)
	}
}

func (e *encoder) encodeElements(value reflect.Value) {
	if value.Len() > 0 && getLayout(value.Type().Elem()).isFlat {
		e.appendBytes(viewBytes(value.Index(0), value.Len()))
		return
	}
	for index := 0; index < value.Len() && e.err == nil; index++ {
		e.encodeValue(value.Index(index))
	}
}

// encodeMap sorts keys that are strings, so that similar snapshots compress well together.
func (e *encoder) encodeMap(value reflect.Value) {
	e.appendLength(value)
	if value.Len() == 0 {
		return
	}
	key, element := reflect.New(value.Type().Key()).Elem(), reflect.New(value.Type().Elem()).Elem()
	if key.Kind() != reflect.String {
		for entries := value.MapRange(); entries.Next() && e.err == nil; {
			key.SetIterKey(entries)
			element.SetIterValue(entries)
			e.encodeValue(key)
			e.encodeValue(element)
		}
		return
	}
	keys := value.MapKeys()
	slices.SortFunc(keys, func(first, second reflect.Value) int { return strings.Compare(first.String(), second.String()) })
	for _, listed := range keys {
		key.Set(listed)
		element.Set(value.MapIndex(listed))
		e.encodeValue(key)
		e.encodeValue(element)
	}
}

func (e *encoder) encodePointer(value reflect.Value) {
	if index, isKnown := e.pointerIndexes[value.Interface()]; isKnown {
		e.appendNumber(firstIndex + index)
		return
	}
	e.addPointer(value.Interface())
	e.appendNumber(markNew)
	e.encodeValue(value.Elem())
}

func (e *encoder) encodeInterface(value reflect.Value) {
	dynamicType := value.Elem().Type()
	switch index := slices.Index(e.Types, dynamicType); {
	case index >= 0:
		copied := reflect.New(dynamicType).Elem()
		copied.Set(value.Elem())
		e.appendNumber(firstIndex + index)
		e.encodeValue(copied)
	case value.Type() == reflect.TypeFor[error]():
		e.appendNumber(markNew)
		e.appendText(fmt.Append(nil, value.Interface()))
	default:
		e.err = fmt.Errorf("%w: it has a %s in a %s", ErrUnsupported, dynamicType, value.Type())
	}
}
