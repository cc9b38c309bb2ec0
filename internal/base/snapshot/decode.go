package snapshot

import (
	"encoding/binary"
	"errors"
	"reflect"
)

// maxDepth bounds the stack that malformed content can take.
const maxDepth = 100_000

type decoder struct {
	*Codec
	content     []byte
	pointers    []reflect.Value
	depth       int
	isMalformed bool
}

// Decode restores a snapshot into what root points to. A pointer that the target already has is kept, and
// what it points to is overwritten. After an error the target is unusable.
func (c *Codec) Decode(content []byte, root any) error {
	d := decoder{Codec: c, content: content}
	for _, pointer := range c.Constants {
		d.pointers = append(d.pointers, reflect.ValueOf(pointer))
	}
	d.pointers = append(d.pointers, reflect.ValueOf(root))
	d.decodeValue(reflect.ValueOf(root).Elem())
	if d.isMalformed || len(d.content) > 0 {
		return ErrMalformed
	}
	return nil
}

// readNumber returns 0 for one above limit.
func (d *decoder) readNumber(limit int) int {
	number, size := binary.Uvarint(d.content)
	if size <= 0 || number > uint64(limit) {
		d.isMalformed = true
		return 0
	}
	d.content = d.content[size:]
	return int(number)
}

func (d *decoder) readBytes(size int) (content []byte) {
	if size > len(d.content) {
		d.isMalformed = true
		return nil
	}
	content, d.content = d.content[:size], d.content[size:]
	return content
}

func (d *decoder) readText() []byte { return d.readBytes(d.readNumber(len(d.content))) }

func (d *decoder) decodeValue(value reflect.Value) {
	d.depth++
	switch described, kind := getLayout(value.Type()), value.Kind(); {
	case d.isMalformed || d.depth > maxDepth:
		d.isMalformed = true
	case described.isFlat:
		copy(viewBytes(value, 1), d.readBytes(int(value.Type().Size())))
	case described.isMarshaler:
		marshaler, _ := value.Addr().Interface().(binaryMarshaler)
		d.isMalformed = marshaler.UnmarshalBinary(d.readText()) != nil || d.isMalformed
	case kind == reflect.Struct:
		d.decodeFields(value, described.fields)
	case kind == reflect.String:
		value.SetString(string(d.readText()))
	case kind == reflect.Array:
		d.decodeElements(value)
	case kind == reflect.Slice || kind == reflect.Map:
		d.decodeCollection(value)
	case kind == reflect.Pointer:
		d.decodePointer(value)
	case kind == reflect.Interface:
		d.decodeInterface(value)
	default:
		d.readNumber(markNil)
		value.SetZero()
	}
	d.depth--
}

func (d *decoder) decodeFields(owner reflect.Value, fields []field) {
	for index := range fields {
		value := fields[index].getValue(owner)
		if fields[index].isShared {
			d.pointers = append(d.pointers, value.Addr())
		}
		d.decodeValue(value)
		if !fields[index].isProcess || d.MapProcess == nil || d.isMalformed {
			continue
		}
		if value = reflect.Indirect(value); value.IsValid() && value.Int() >= 0 {
			value.SetInt(int64(d.MapProcess(int(value.Int()))))
		}
	}
}

func (d *decoder) decodeElements(value reflect.Value) {
	if value.Len() > 0 && getLayout(value.Type().Elem()).isFlat {
		target := viewBytes(value.Index(0), value.Len())
		copy(target, d.readBytes(len(target)))
		return
	}
	for index := 0; index < value.Len() && !d.isMalformed; index++ {
		d.decodeValue(value.Index(index))
	}
}

// decodeCollection relies on each element taking at least one byte.
func (d *decoder) decodeCollection(value reflect.Value) {
	switch length := d.readNumber(len(d.content)) - 1; {
	case length < 0:
		value.SetZero()
	case value.Kind() == reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), length, length))
		d.decodeElements(value)
	default:
		value.Set(reflect.MakeMapWithSize(value.Type(), length))
		for ; length > 0 && !d.isMalformed; length-- {
			key, element := reflect.New(value.Type().Key()).Elem(), reflect.New(value.Type().Elem()).Elem()
			d.decodeValue(key)
			d.decodeValue(element)
			value.SetMapIndex(key, element)
		}
	}
}

func (d *decoder) decodePointer(value reflect.Value) {
	switch mark := d.readNumber(firstIndex + len(d.pointers) - 1); mark {
	case markNil:
		value.SetZero()
	case markNew:
		target := reflect.ValueOf(value.Interface())
		if target.IsNil() {
			target = reflect.New(value.Type().Elem())
		}
		index := len(d.pointers)
		d.pointers = append(d.pointers, target)
		d.decodeValue(target.Elem())
		if d.Intern != nil && !d.isMalformed {
			d.pointers[index] = reflect.ValueOf(d.Intern(target.Interface()))
		}
		value.Set(d.pointers[index])
	default:
		d.assignValue(value, d.pointers[mark-firstIndex])
	}
}

func (d *decoder) decodeInterface(value reflect.Value) {
	switch mark := d.readNumber(firstIndex + len(d.Types) - 1); mark {
	case markNil:
		value.SetZero()
	case markNew:
		d.assignValue(value, reflect.ValueOf(errors.New(string(d.readText()))))
	default:
		decoded := reflect.New(d.Types[mark-firstIndex]).Elem()
		d.decodeValue(decoded)
		d.assignValue(value, decoded)
	}
}

func (d *decoder) assignValue(target, source reflect.Value) {
	if !source.Type().AssignableTo(target.Type()) {
		d.isMalformed = true
		return
	}
	target.Set(source)
}
