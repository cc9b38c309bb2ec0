package snapshot

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"reflect"
	"slices"
	"strings"
	"unsafe"
)

type encoder struct {
	*Codec
	content []byte
	// output and ctx are nil in Encode.
	output io.Writer
	ctx    context.Context
	// pointerIndexes has the pointers that have been saved.
	pointerIndexes map[typedPointer]int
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
	e.pointerIndexes = map[typedPointer]int{}
	for _, pointer := range append(slices.Clip(e.Constants), root) {
		e.addPointer(newTypedPointer(pointer))
	}
	pointer := newTypedPointer(root)
	e.encodeValue(pointer.address, pointer.target)
}

func (e *encoder) addPointer(pointer typedPointer) {
	if _, isKnown := e.pointerIndexes[pointer]; isKnown {
		e.err = fmt.Errorf("%w: a *%s precedes the field to which it points", ErrUnsupported, pointer.target.described)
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
	if e.output == nil || len(e.content)+len(content) < flushSize {
		e.content = append(e.content, content...)
		return
	}
	e.flushContent()
	_, err := e.output.Write(content)
	e.err = cmp.Or(e.err, err)
}

func (e *encoder) appendText(content []byte) {
	e.appendNumber(len(content))
	e.appendBytes(content)
}

// appendLength distinguishes a nil slice or map from an empty one.
func (e *encoder) appendLength(isNil bool, length int) {
	if isNil {
		e.appendNumber(markNil)
	} else {
		e.appendNumber(length + 1)
	}
}

func (e *encoder) encodeValue(address unsafe.Pointer, described *layout) {
	switch kind := described.kind; {
	case e.err != nil:
	case described.isFlat:
		e.appendBytes(described.viewBytes(address, 1))
	case described.isMarshaler:
		marshaler, _ := described.getValue(address).Addr().Interface().(binaryMarshaler)
		var content []byte
		content, e.err = marshaler.MarshalBinary()
		e.appendText(content)
	case kind == reflect.Struct:
		e.encodeFields(address, described.fields)
	case kind == reflect.String:
		text := *(*string)(address)
		e.appendText(unsafe.Slice(unsafe.StringData(text), len(text)))
	case kind == reflect.Array:
		e.encodeElements(address, described.described.Len(), described.getElement())
	case kind == reflect.Slice:
		first, length := viewSlice(address)
		e.appendLength(first == nil, length)
		e.encodeElements(first, length, described.getElement())
	case *(*unsafe.Pointer)(address) == nil: // every other kind starts with a pointer
		e.appendNumber(markNil)
	case kind == reflect.Map:
		e.encodeMap(described.getValue(address), described.getKey(), described.getElement())
	case kind == reflect.Pointer:
		e.encodePointer(typedPointer{*(*unsafe.Pointer)(address), described.getElement()})
	case kind == reflect.Interface:
		e.encodeInterface(described.getValue(address))
	default:
		e.err = fmt.Errorf("%w: it has a %s", ErrUnsupported, described.described)
	}
}

func (e *encoder) encodeFields(owner unsafe.Pointer, fields []field) {
	for index := range fields {
		member := &fields[index]
		address := unsafe.Add(owner, member.Offset)
		if member.isShared {
			e.addPointer(typedPointer{address, member.layout})
		}
		if member.isProcess && e.MapSavedProcess != nil {
			address = e.mapProcess(address, member.layout)
		}
		e.encodeValue(address, member.layout)
	}
}

// mapProcess returns the address of the process index to save instead of that at address.
func (e *encoder) mapProcess(address unsafe.Pointer, described *layout) unsafe.Pointer {
	if described.kind == reflect.Pointer {
		e.err = fmt.Errorf("%w: it has a pointer to a process index", ErrUnsupported)
	} else if index := described.getValue(address).Int(); index >= 0 {
		mapped := reflect.New(described.described)
		mapped.Elem().SetInt(int64(e.MapSavedProcess(int(index))))
		return mapped.UnsafePointer()
	}
	return address
}

func (e *encoder) encodeElements(first unsafe.Pointer, count int, element *layout) {
	if element.isFlat {
		e.appendBytes(element.viewBytes(first, count))
		return
	}
	for index := 0; index < count && e.err == nil; index++ {
		e.encodeValue(unsafe.Add(first, uintptr(index)*element.size), element)
	}
}

// encodeMap sorts keys that are strings, so that similar snapshots compress well together.
func (e *encoder) encodeMap(value reflect.Value, keyLayout, elementLayout *layout) {
	if e.appendLength(false, value.Len()); value.Len() == 0 {
		return
	}
	key, element := reflect.New(keyLayout.described).Elem(), reflect.New(elementLayout.described).Elem()
	keyAddress, elementAddress := key.Addr().UnsafePointer(), element.Addr().UnsafePointer()
	if keyLayout.kind != reflect.String {
		for entries := value.MapRange(); entries.Next() && e.err == nil; {
			key.SetIterKey(entries)
			element.SetIterValue(entries)
			e.encodeValue(keyAddress, keyLayout)
			e.encodeValue(elementAddress, elementLayout)
		}
		return
	}
	keys := value.MapKeys()
	slices.SortFunc(keys, func(first, second reflect.Value) int { return strings.Compare(first.String(), second.String()) })
	for _, listed := range keys {
		key.Set(listed)
		element.Set(value.MapIndex(listed))
		e.encodeValue(keyAddress, keyLayout)
		e.encodeValue(elementAddress, elementLayout)
	}
}

func (e *encoder) encodePointer(pointer typedPointer) {
	if index, isKnown := e.pointerIndexes[pointer]; isKnown {
		e.appendNumber(firstIndex + index)
		return
	}
	e.pointerIndexes[pointer] = len(e.pointerIndexes)
	e.appendNumber(markNew)
	e.encodeValue(pointer.address, pointer.target)
}

func (e *encoder) encodeInterface(value reflect.Value) {
	dynamicType := value.Elem().Type()
	switch index := slices.Index(e.Types, dynamicType); {
	case index >= 0:
		copied := reflect.New(dynamicType).Elem()
		copied.Set(value.Elem())
		e.appendNumber(firstIndex + index)
		e.encodeValue(copied.Addr().UnsafePointer(), getLayout(dynamicType))
	case value.Type() == reflect.TypeFor[error]():
		e.appendNumber(markNew)
		e.appendText(fmt.Append(nil, value.Interface()))
	default:
		e.err = fmt.Errorf("%w: it has a %s in a %s", ErrUnsupported, dynamicType, value.Type())
	}
}
