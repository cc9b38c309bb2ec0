package snapshot

import (
	"encoding/binary"
	"errors"
	"reflect"
	"unsafe"
)

// maxDepth bounds the stack that malformed content can take.
const maxDepth = 100_000

type decoder struct {
	*Codec
	content     []byte
	pointers    []typedPointer
	depth       int
	isMalformed bool
}

// Decode restores a snapshot into what root points to. A pointer that the target already has is kept, and
// what it points to is overwritten. After an error the target is unusable.
func (c *Codec) Decode(content []byte, root any) error {
	d := decoder{Codec: c, content: content}
	for _, pointer := range c.Constants {
		d.pointers = append(d.pointers, newTypedPointer(pointer))
	}
	pointer := newTypedPointer(root)
	d.pointers = append(d.pointers, pointer)
	d.decodeValue(pointer.address, pointer.target)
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

func (d *decoder) decodeValue(address unsafe.Pointer, described *layout) {
	d.depth++
	switch kind := described.kind; {
	case d.isMalformed || d.depth > maxDepth:
		d.isMalformed = true
	case described.isFlat:
		copy(described.viewBytes(address, 1), d.readBytes(int(described.size)))
	case described.isMarshaler:
		marshaler, _ := described.getValue(address).Addr().Interface().(binaryMarshaler)
		d.isMalformed = marshaler.UnmarshalBinary(d.readText()) != nil || d.isMalformed
	case kind == reflect.Struct:
		d.decodeFields(address, described.fields)
	case kind == reflect.String:
		*(*string)(address) = string(d.readText())
	case kind == reflect.Array:
		d.decodeElements(address, described.described.Len(), described.getElement())
	case kind == reflect.Slice || kind == reflect.Map:
		d.decodeCollection(described.getValue(address), described)
	case kind == reflect.Pointer:
		d.decodePointer((*unsafe.Pointer)(address), described.getElement())
	case kind == reflect.Interface:
		d.decodeInterface(described.getValue(address))
	default:
		d.readNumber(markNil)
		described.getValue(address).SetZero()
	}
	d.depth--
}

func (d *decoder) decodeFields(owner unsafe.Pointer, fields []field) {
	for index := range fields {
		member := &fields[index]
		address := unsafe.Add(owner, member.Offset)
		if member.isShared {
			d.pointers = append(d.pointers, typedPointer{address, member.layout})
		}
		if d.decodeValue(address, member.layout); !member.isProcess || d.MapProcess == nil || d.isMalformed {
			continue
		}
		if value := reflect.Indirect(member.layout.getValue(address)); value.IsValid() && value.Int() >= 0 {
			value.SetInt(int64(d.MapProcess(int(value.Int()))))
		}
	}
}

func (d *decoder) decodeElements(first unsafe.Pointer, count int, element *layout) {
	if element.isFlat {
		target := element.viewBytes(first, count)
		copy(target, d.readBytes(len(target)))
		return
	}
	for index := 0; index < count && !d.isMalformed; index++ {
		d.decodeValue(unsafe.Add(first, uintptr(index)*element.size), element)
	}
}

// decodeCollection relies on each element taking at least one byte.
func (d *decoder) decodeCollection(value reflect.Value, described *layout) {
	switch length := d.readNumber(len(d.content)) - 1; {
	case length < 0:
		value.SetZero()
	case described.kind == reflect.Slice:
		value.Set(reflect.MakeSlice(described.described, length, length))
		d.decodeElements(value.UnsafePointer(), length, described.getElement())
	default:
		value.Set(reflect.MakeMapWithSize(described.described, length))
		keyLayout, elementLayout := described.getKey(), described.getElement()
		key, element := reflect.New(keyLayout.described).Elem(), reflect.New(elementLayout.described).Elem()
		for ; length > 0 && !d.isMalformed; length-- {
			key.SetZero()
			element.SetZero()
			d.decodeValue(key.Addr().UnsafePointer(), keyLayout)
			d.decodeValue(element.Addr().UnsafePointer(), elementLayout)
			value.SetMapIndex(key, element)
		}
	}
}

func (d *decoder) decodePointer(pointer *unsafe.Pointer, target *layout) {
	switch mark := d.readNumber(firstIndex + len(d.pointers) - 1); mark {
	case markNil:
		*pointer = nil
	case markNew:
		address := *pointer
		if address == nil {
			address = reflect.New(target.described).UnsafePointer()
		}
		index := len(d.pointers)
		d.pointers = append(d.pointers, typedPointer{address, target})
		if d.decodeValue(address, target); d.Intern != nil && !d.isMalformed {
			d.pointers[index] = newTypedPointer(d.Intern(reflect.NewAt(target.described, address).Interface()))
		}
		d.assignPointer(pointer, target, d.pointers[index])
	default:
		d.assignPointer(pointer, target, d.pointers[mark-firstIndex])
	}
}

func (d *decoder) assignPointer(pointer *unsafe.Pointer, target *layout, source typedPointer) {
	if source.target != target {
		d.isMalformed = true
		return
	}
	*pointer = source.address
}

func (d *decoder) decodeInterface(value reflect.Value) {
	switch mark := d.readNumber(firstIndex + len(d.Types) - 1); mark {
	case markNil:
		value.SetZero()
	case markNew:
		d.assignValue(value, reflect.ValueOf(errors.New(string(d.readText()))))
	default:
		decoded := reflect.New(d.Types[mark-firstIndex]).Elem()
		d.decodeValue(decoded.Addr().UnsafePointer(), getLayout(decoded.Type()))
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
