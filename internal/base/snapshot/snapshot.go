// Package snapshot saves and restores graphs of plain data, including unexported fields and shared pointers,
// neither of which encoding/gob supports.
//
// A snapshot has no field names. It can be restored only by a program whose types have the same HashSchema, so it
// suits state that can also be computed again. These struct tags apply:
//
//	snapshot:"-"        the field is not saved, and keeps the value that the target of Decode has
//	snapshot:"shared"   pointers that are saved after the field may point to it
//	snapshot:"process"  the integer, or the target of an unshared pointer, is an index for Codec.MapProcess
package snapshot

import (
	"encoding"
	"errors"
	"fmt"
	"reflect"
	"sync"
	"unsafe"

	"github.com/cespare/xxhash/v2"
)

var (
	// ErrUnsupported is the error for a value that has a function, a channel, or an interface value whose type is not listed.
	ErrUnsupported = errors.New("the value is not plain data")
	// ErrOtherSchema is the error for a snapshot of other types.
	ErrOtherSchema = errors.New("another version of the program has saved the snapshot")
	// ErrMalformed is the error for content that Encode has not produced.
	ErrMalformed = errors.New("the snapshot is malformed")
)

// Codec describes what a graph refers to besides plain data. It is safe for concurrent use.
type Codec struct {
	// Types are the dynamic types that interface values may have. An error of another type keeps only its text.
	Types []reflect.Type
	// Constants are pointers that are restored as themselves.
	Constants []any
	// Intern, if set, takes each restored pointer and returns the one to use instead.
	Intern func(pointer any) any
	// MapProcess, if set, translates the restored process indexes that are not negative.
	MapProcess func(processIndex int) int
	// MapSavedProcess, if set, does so for those that are saved. One in a pointer is then ErrUnsupported.
	MapSavedProcess func(processIndex int) int
	// MaxSize, if positive, makes a larger snapshot ErrUnsupported.
	MaxSize int
}

// layout is what the codec needs to know of a type.
type layout struct {
	described reflect.Type
	kind      reflect.Kind
	size      uintptr
	// getElement and getKey return the layouts of described.Elem and described.Key. They are lazy, since types can be
	// recursive.
	getElement, getKey func() *layout
	// isFlat means that the bytes in memory are the value.
	isFlat bool
	// isMarshaler means that the type has its own binary form, as netip.Addr does.
	isMarshaler bool
	fields      []field
}

type field struct {
	reflect.StructField
	layout              *layout
	isShared, isProcess bool
}

var layouts sync.Map // reflect.Type to *layout

type binaryMarshaler interface {
	encoding.BinaryMarshaler
	encoding.BinaryUnmarshaler
}

func getLayout(described reflect.Type) *layout {
	cached, isCached := layouts.Load(described)
	if !isCached {
		cached, _ = layouts.LoadOrStore(described, newLayout(described))
	}
	found, _ := cached.(*layout)
	return found
}

func newLayout(described reflect.Type) *layout {
	result := &layout{
		described: described, kind: described.Kind(), size: described.Size(),
		getElement: sync.OnceValue(func() *layout { return getLayout(described.Elem()) }),
		getKey:     sync.OnceValue(func() *layout { return getLayout(described.Key()) }),
	}
	switch {
	case result.kind == reflect.Array:
		result.isFlat = result.getElement().isFlat
	case result.kind != reflect.Struct:
		result.isFlat = result.kind <= reflect.Complex128
	case reflect.PointerTo(described).Implements(reflect.TypeFor[binaryMarshaler]()):
		result.isMarshaler = true
	default:
		result.isFlat = true
		for member := range described.Fields() {
			tag, memberLayout := member.Tag.Get("snapshot"), getLayout(member.Type)
			result.isFlat = result.isFlat && tag == "" && memberLayout.isFlat
			if tag != "-" {
				result.fields = append(result.fields, field{member, memberLayout, tag == "shared", tag == "process"})
			}
		}
	}
	return result
}

// getValue returns the value at address, without the restrictions on unexported fields.
func (l *layout) getValue(address unsafe.Pointer) reflect.Value {
	return reflect.NewAt(l.described, address).Elem()
}

// viewBytes returns the memory of count flat values from address on.
func (l *layout) viewBytes(address unsafe.Pointer, count int) []byte {
	return unsafe.Slice((*byte)(address), count*int(l.size))
}

// viewSlice returns the first element and the length of the slice at address, whatever its type.
func viewSlice(address unsafe.Pointer) (first unsafe.Pointer, length int) {
	elements := *(*[]struct{})(address)
	return unsafe.Pointer(unsafe.SliceData(elements)), len(elements)
}

// typedPointer has the layout of its target, since a struct and its first field have the same address.
type typedPointer struct {
	address unsafe.Pointer
	target  *layout
}

func newTypedPointer(pointer any) typedPointer {
	value := reflect.ValueOf(pointer)
	return typedPointer{value.UnsafePointer(), getLayout(value.Type().Elem())}
}

// HashSchema returns a hash of the saved fields of every type that roots or c.Types can reach.
func (c *Codec) HashSchema(roots ...reflect.Type) uint64 {
	digest, isVisited := xxhash.New(), map[reflect.Type]bool{}
	var addType func(reflect.Type)
	addType = func(added reflect.Type) {
		fmt.Fprintln(digest, added.String(), added.Kind())
		if isVisited[added] {
			return
		}
		isVisited[added] = true
		switch added.Kind() {
		case reflect.Map:
			addType(added.Key())
			addType(added.Elem())
		case reflect.Pointer, reflect.Slice, reflect.Array:
			addType(added.Elem())
		default:
			for _, member := range getLayout(added).fields {
				fmt.Fprintln(digest, member.Name, member.Tag)
				addType(member.Type)
			}
		}
	}
	for _, root := range append(roots, c.Types...) {
		addType(root)
	}
	return digest.Sum64() + uint64(len(c.Constants))
}

// The first number of a pointer or an interface value. A higher one is firstIndex plus an index: of a pointer
// among the constants and the earlier pointers, or of a type in Codec.Types.
const (
	markNil = iota
	markNew // the target follows, or the text of an error
	firstIndex
)
