package protocol

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// The footprint of an Operation is the state that it may have read or changed. A decoder that is
// unsure states a wider footprint, never a narrower one.
//
//	a key or row      Namespace, Key; for a row also KeyColumns and Constraints
//	a range of keys   Namespace, ExtentRange, Key, KeyEnd
//	a key prefix      Namespace, ExtentPrefix, Key
//	a URL subtree     Namespace, ExtentSubtree, Key
//	the paths below   Namespace, ExtentDescendants, Key
//	a predicate       Namespace, Constraints
//	a table           Namespace
//	the component     ExtentComponent
//
// All but the first are wide. A wide read carries no values: each key or row that it returned is
// a further operation. A wide mutation has IsUncertain, unless it certainly left every key of its
// footprint with Value, as a range delete does.

// Extent says which keys of its namespace an Operation covers.
type Extent uint8

const (
	// ExtentKey covers Key, or every key if Key is empty.
	ExtentKey Extent = iota
	// ExtentRange covers the keys from Key up to but excluding KeyEnd, in byte order. An empty KeyEnd is unbounded.
	ExtentRange
	// ExtentPrefix covers the keys that start with Key.
	ExtentPrefix
	// ExtentSubtree covers the path Key, which has no trailing slash, and the keys that continue it with '/' or '?'.
	ExtentSubtree
	// ExtentComponent covers every namespace of the component.
	ExtentComponent
	// ExtentDescendants is ExtentPrefix for the paths below one that the same request reads or writes.
	// Two of them never overlap: if one path contains the other, the operations on the paths show it.
	ExtentDescendants
)

// FieldType is the type of a collection. A write of any field decides the type of its key, and so
// whether an operation on a field of another type is refused.
type FieldType uint8

// The types of collections.
const (
	FieldUntyped FieldType = iota
	FieldOfHash
	FieldOfSet
	FieldOfSortedSet
)

// Constraint is a condition on one column that every row of a footprint meets. For a mutation it
// holds both before and after: SET state = 'b' WHERE state = 'a' has the Values a and b.
type Constraint struct {
	Column string
	// Values lists the possible values. A decoder lists them only if it has spelled them so
	// that different bytes are different values to the server.
	Values [][]byte
	// Minimum and Maximum are inclusive numeric bounds, which may be infinite. They apply if Values is empty.
	Minimum, Maximum float64
}

func (c *Constraint) mayContain(value []byte) bool {
	if len(c.Values) > 0 {
		return slices.ContainsFunc(c.Values, func(listed []byte) bool { return bytes.Equal(listed, value) })
	}
	number, err := strconv.ParseFloat(string(value), 64)
	return err != nil || !(number < c.Minimum || number > c.Maximum)
}

func (c *Constraint) isDisjoint(other *Constraint) bool {
	switch {
	case c.Column != other.Column:
		return false
	case len(c.Values) > 0:
		return !slices.ContainsFunc(c.Values, other.mayContain)
	case len(other.Values) > 0:
		return !slices.ContainsFunc(other.Values, c.mayContain)
	default:
		return c.Maximum < other.Minimum || other.Maximum < c.Minimum
	}
}

func (c Constraint) String() string {
	if len(c.Values) > 0 {
		return c.Column + "=" + string(bytes.Join(c.Values, []byte("|")))
	}
	return fmt.Sprintf("%s=%g..%g", c.Column, c.Minimum, c.Maximum)
}

// IsWide reports whether the footprint may cover more than one key.
func (o *Operation) IsWide() bool { return o.Extent != ExtentKey || len(o.Key) == 0 }

// ChangesRange reports whether the operation changes a range or a prefix of keys, or deletes all of a namespace.
func (o *Operation) ChangesRange() bool {
	isRange := o.Extent == ExtentRange || o.Extent == ExtentPrefix
	return o.Kind.IsMutation() && !o.IsIndirect && (isRange || o.Kind == KindDelete && o.IsWide())
}

// MayOverlap reports whether the footprints of two operations on one component may share any state.
// The operations conflict if they overlap and one of them is a mutation.
func MayOverlap(first, second *Operation) bool {
	if first.Extent == ExtentComponent || second.Extent == ExtentComponent {
		return true
	}
	if first.Extent == ExtentDescendants && second.Extent == ExtentDescendants {
		return false
	}
	if !bytes.Equal(first.Namespace, second.Namespace) || hasDisjointFields(first, second) {
		return false
	}
	for index := range first.Constraints {
		for otherIndex := range second.Constraints {
			if first.Constraints[index].isDisjoint(&second.Constraints[otherIndex]) {
				return false
			}
		}
	}
	// Two sets of keys intersect exactly if one contains the least key of the other.
	return first.KeyColumns != second.KeyColumns || first.containsKey(second.Key) || second.containsKey(first.Key) ||
		first.containsSubtreeKey(second) || second.containsSubtreeKey(first)
}

func hasDisjointFields(first, second *Operation) bool {
	return len(first.Field) > 0 && len(second.Field) > 0 && first.FieldType == second.FieldType && !bytes.Equal(first.Field, second.Field)
}

func (o *Operation) containsKey(key []byte) bool {
	switch o.Extent {
	case ExtentRange:
		return bytes.Compare(key, o.Key) >= 0 && (len(o.KeyEnd) == 0 || bytes.Compare(key, o.KeyEnd) < 0)
	case ExtentPrefix, ExtentDescendants:
		return bytes.HasPrefix(key, o.Key)
	case ExtentSubtree:
		rest, hasPrefix := bytes.CutPrefix(key, o.Key)
		return hasPrefix && (len(o.Key) == 0 || len(rest) == 0 || rest[0] == '/' || rest[0] == '?')
	default:
		return len(o.Key) == 0 || bytes.Equal(key, o.Key)
	}
}

// containsSubtreeKey tests the least keys of the two further intervals that a subtree consists of.
func (o *Operation) containsSubtreeKey(subtree *Operation) bool {
	return subtree.Extent == ExtentSubtree && o.Extent == ExtentRange &&
		(o.containsKey(append(slices.Clip(subtree.Key), '/')) || o.containsKey(append(slices.Clip(subtree.Key), '?')))
}

// FormatTarget returns the unescaped footprint, as namespace:key[field].
func (o *Operation) FormatTarget() string {
	const typicalSize = 64
	return string(o.AppendTarget(make([]byte, 0, typicalSize)))
}

// AppendTarget appends the result of FormatTarget.
func (o *Operation) AppendTarget(target []byte) []byte {
	if len(o.Namespace) > 0 && o.Extent != ExtentComponent {
		target = append(append(target, o.Namespace...), ':')
	}
	switch target = append(target, o.Key...); {
	case o.Extent == ExtentRange:
		target = append(append(target, ".."...), o.KeyEnd...)
	case o.Extent == ExtentSubtree:
		target = append(target, "/*"...)
	case len(o.Key) == 0 && len(o.Constraints) > 0:
		conditions := make([]string, len(o.Constraints))
		for index, constraint := range o.Constraints {
			conditions[index] = constraint.String()
		}
		target = append(target, "*("+strings.Join(conditions, ",")+")"...)
	case o.IsWide():
		target = append(target, '*')
	}
	if len(o.Field) > 0 {
		target = append(append(append(target, '['), o.Field...), ']')
	}
	return target
}

// Clone returns a copy that stays valid after the call of the Handler.
func (o *Operation) Clone() Operation {
	clone := *o
	for _, content := range []*[]byte{&clone.Namespace, &clone.Key, &clone.KeyEnd, &clone.Field, &clone.Value.Bytes, &clone.Previous.Bytes} {
		*content = bytes.Clone(*content)
	}
	clone.Constraints = slices.Clone(o.Constraints)
	for index := range clone.Constraints {
		values := slices.Clone(clone.Constraints[index].Values)
		for valueIndex := range values {
			values[valueIndex] = bytes.Clone(values[valueIndex])
		}
		clone.Constraints[index].Values = values
	}
	return clone
}
