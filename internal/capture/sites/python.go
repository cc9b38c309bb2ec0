package sites

import "reprise/internal/replay/shm"

// The threads of a free-threaded Python race between the load and the store of a statement such as
// "count += 1". These functions run between the two, so a thread switch at their entries
// exposes the race, and replay repeats the switch as it does at any step.
var pythonStepFunctions = []string{"PyDict_SetItem", "_PyDict_SetItem_Take2", "PyObject_SetAttr", "PyObject_SetItem", "PyNumber_InPlaceAdd",
	"PyNumber_InPlaceSubtract", "_PyLong_Add", "_PyLong_Subtract", "_PyCompactLong_Add", "_PyCompactLong_Subtract", "PyFloat_FromDouble", "PyUnicode_Append"}

// freeThreadingSymbol is defined only by builds without the interpreter's lock.
const freeThreadingSymbol = "_Py_DecRefShared"

// addPythonSteps adds the steps of CPython: its loops and, in a free-threaded build, the
// pythonStepFunctions.
func addPythonSteps(writer *stubWriter, symbols map[string]uint64) {
	if symbols[freeThreadingSymbol] != 0 {
		// movb $1, %gs:HasDataRaces
		counter := order.AppendUint32(append(buildStepCounter(), 0x65, 0xc6, 0x04, 0x25), uint32(shm.HasDataRacesOffset))
		addFunctionSteps(writer, symbols, pythonStepFunctions, append(counter, 1))
	}
	addLoopSteps(writer, symbols, listPythonLoopHandlers)
}
