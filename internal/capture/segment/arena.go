package segment

import "unsafe"

// maxArenaSize bounds the bytes that an arena keeps. Reusing more than a processor's cache gains nothing.
const maxArenaSize = 2 << 20

// arena allocates slices from one array. Until the first reset it allocates each slice by
// itself, so a Decoder that is used once wastes no memory.
type arena[T any] struct {
	array []T
	// usedCount counts the elements since the last reset, including those that did not fit.
	usedCount int
}

// allocate returns elements that may have values from before the last reset.
func (a *arena[T]) allocate(count int) []T {
	if a.usedCount += count; a.usedCount > len(a.array) {
		return make([]T, count)
	}
	return a.array[a.usedCount-count : a.usedCount : a.usedCount]
}

func (a *arena[T]) allocateZeroed(count int) []T {
	elements := a.allocate(count)
	if a.usedCount <= len(a.array) {
		clear(elements)
	}
	return elements
}

// reset makes the array large enough for the elements since the previous reset.
func (a *arena[T]) reset() {
	var element T
	if maxCount := maxArenaSize / int(unsafe.Sizeof(element)); min(a.usedCount, maxCount) > len(a.array) {
		a.array = make([]T, min(a.usedCount+a.usedCount/4, maxCount))
	}
	a.usedCount = 0
}
