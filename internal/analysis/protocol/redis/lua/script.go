// Package lua finds the commands that a Redis script may run.
//
// It executes the script with its real KEYS and ARGV, but without the results of its commands. At each
// condition that depends on a result it takes both branches, one run after the other, and so lists
// every Path through the script. The caller then keeps the paths whose result fits the recorded reply.
// A script that does anything else with unknown values, such as a loop over them, has no list of paths.
package lua

import (
	"bytes"
	"errors"
	"slices"

	"github.com/yuin/gopher-lua/ast"
	"github.com/yuin/gopher-lua/parse"
)

// Limits past which a script has no list of paths.
const (
	maxSourceSize = 64 << 10
	maxPathCount  = 64
	maxStepCount  = 50_000  // of all paths
	maxTextSize   = 1 << 20 // of the concatenations of one path
)

// Kind is the type of a Value.
type Kind uint8

// The kinds of values.
const (
	KindUnknown Kind = iota // Text is a prefix of it, if it is a string
	KindNil
	KindFalse
	KindTrue
	KindNumber
	KindString
	KindTable
	KindResult  // the result of the path's command at CallIndex
	kindBuiltin // a library or one of its functions, named by Text
)

// Value is what is known of a Lua value.
type Value struct {
	Kind      Kind
	Text      string
	Number    float64
	CallIndex int
	Table     *Table
}

// Table is an array. Its Elements mean nothing if it IsUnknown.
type Table struct {
	Elements  []Value
	IsUnknown bool
}

// Call is one command. Each of its Arguments is a KindString or a KindUnknown.
type Call struct {
	Arguments []Value
	// Result is what the conditions of the path say about the result: its value, or KindTrue for any but false.
	Result Value
	// Excluded has the values that those conditions rule out.
	Excluded []Value
	// MayFail is true for redis.pcall, after which the script continues in any case.
	MayFail bool
}

// Path is one possible execution.
type Path struct {
	Calls       []Call
	Result      Value
	RaisesError bool
}

// Script is a parsed script.
type Script struct {
	statements []ast.Stmt
	source     string
}

// MarshalBinary implements encoding.BinaryMarshaler.
func (s *Script) MarshalBinary() ([]byte, error) { return []byte(s.source), nil }

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (s *Script) UnmarshalBinary(source []byte) error {
	parsed := Parse(source)
	if parsed == nil {
		return errors.New("source is no valid Lua script")
	}
	*s = *parsed
	return nil
}

// Parse returns nil if source is too long or not valid.
func Parse(source []byte) *Script {
	if bytes.HasPrefix(source, []byte("#!")) { // the flags of Redis 7
		_, source, _ = bytes.Cut(source, []byte("\n"))
	}
	if len(source) > maxSourceSize {
		return nil
	}
	statements, err := parse.Parse(bytes.NewReader(source), "script")
	if err != nil {
		return nil
	}
	return &Script{statements, string(source)}
}

// ListPaths returns every execution of the script, or false if it cannot.
func (s *Script) ListPaths(keys, arguments [][]byte) (paths []Path, isComplete bool) {
	var decisions []bool
	stepCount := 0
	for range maxPathCount {
		run := execution{decisions: decisions, stepCount: stepCount, variables: []variable{{"KEYS", newArray(keys)}, {"ARGV", newArray(arguments)}}}
		run.path.Result.Kind = KindNil
		if run.executeBlock(s.statements); run.state == stateUnsupported {
			return nil, false
		}
		run.path.RaisesError = run.state == stateRaised
		paths = append(paths, run.path)
		// A decision is first true, so the next path changes the last one that still is.
		for decisions, stepCount = run.decisions, run.stepCount; len(decisions) > 0 && !decisions[len(decisions)-1]; {
			decisions = decisions[:len(decisions)-1]
		}
		if len(decisions) == 0 {
			return paths, true
		}
		decisions[len(decisions)-1] = false
	}
	return nil, false
}

func newArray(texts [][]byte) Value {
	table := &Table{Elements: make([]Value, len(texts))}
	for index, text := range texts {
		table.Elements[index] = Value{Kind: KindString, Text: string(text)}
	}
	return Value{Kind: KindTable, Table: table}
}

type state uint8

const (
	stateRunning state = iota
	stateBroken        // leaving a loop
	stateReturned
	stateRaised
	stateUnsupported
)

type variable struct {
	name  string
	value Value
}

// execution follows one path.
type execution struct {
	path                               Path
	variables                          []variable // the innermost last
	decisions                          []bool
	decisionCount, stepCount, textSize int
	state                              state
}

// stopExecution returns an unknown value, for the convenience of expressions.
func (e *execution) stopExecution(reason state) Value {
	if e.state == stateRunning {
		e.state = reason
	}
	return Value{}
}

// takeStep reports whether the execution continues.
func (e *execution) takeStep() bool {
	if e.stepCount++; e.stepCount > maxStepCount || e.textSize > maxTextSize {
		e.stopExecution(stateUnsupported)
	}
	return e.state == stateRunning
}

// takeDecision returns the outcome on this path of a condition that is not known.
func (e *execution) takeDecision() bool {
	if e.decisionCount++; e.decisionCount > len(e.decisions) {
		e.decisions = append(e.decisions, true)
	}
	if e.decisionCount >= maxPathCount { // each decision starts another path
		e.stopExecution(stateUnsupported)
	}
	return e.decisions[e.decisionCount-1]
}

func (e *execution) findVariable(name string) *Value {
	for index := range slices.Backward(e.variables) {
		if e.variables[index].name == name {
			return &e.variables[index].value
		}
	}
	return nil
}

// executeBlock gives the statements a scope that starts with the variables.
func (e *execution) executeBlock(statements []ast.Stmt, variables ...variable) {
	outerCount := len(e.variables)
	e.variables = append(e.variables, variables...)
	for index := 0; e.takeStep() && index < len(statements); index++ {
		e.executeStatement(statements[index])
	}
	e.variables = e.variables[:outerCount]
}

func (e *execution) executeStatement(statement ast.Stmt) {
	switch statement := statement.(type) {
	case *ast.LocalAssignStmt:
		values := e.evaluateList(statement.Exprs, len(statement.Names))
		for index, name := range statement.Names {
			e.variables = append(e.variables, variable{name, values[index]})
		}
	case *ast.AssignStmt:
		values := e.evaluateList(statement.Rhs, len(statement.Lhs))
		for index, target := range statement.Lhs {
			e.assignValue(target, values[index])
		}
	case *ast.FuncCallStmt:
		e.evaluateExpression(statement.Expr)
	case *ast.DoBlockStmt:
		e.executeBlock(statement.Stmts)
	case *ast.IfStmt:
		if e.isTruthy(e.evaluateExpression(statement.Condition)) {
			e.executeBlock(statement.Then)
		} else {
			e.executeBlock(statement.Else)
		}
	case *ast.ReturnStmt:
		e.path.Result = e.evaluateList(statement.Exprs, 1)[0]
		e.stopExecution(stateReturned)
	case *ast.BreakStmt:
		e.stopExecution(stateBroken)
	case *ast.NumberForStmt, *ast.GenericForStmt, *ast.WhileStmt:
		if e.executeLoop(statement); e.state == stateBroken {
			e.state = stateRunning
		}
	default:
		e.stopExecution(stateUnsupported)
	}
}

func (e *execution) executeLoop(statement ast.Stmt) {
	switch loop := statement.(type) {
	case *ast.WhileStmt:
		for e.takeStep() && e.isTruthy(e.evaluateExpression(loop.Condition)) {
			e.executeBlock(loop.Stmts)
		}
	case *ast.NumberForStmt:
		first, limit, step := convertToNumber(e.evaluateExpression(loop.Init)), convertToNumber(e.evaluateExpression(loop.Limit)), newNumber(1)
		if loop.Step != nil {
			step = convertToNumber(e.evaluateExpression(loop.Step))
		}
		if first.Kind != KindNumber || limit.Kind != KindNumber || step.Kind != KindNumber {
			e.stopExecution(stateUnsupported)
		}
		for number := first.Number; e.takeStep() && (limit.Number-number)*step.Number >= 0; number += step.Number {
			e.executeBlock(loop.Stmts, variable{loop.Name, newNumber(number)})
		}
	case *ast.GenericForStmt:
		iterator := e.evaluateList(loop.Exprs, 1)[0]
		if iterator.Kind != kindBuiltin || iterator.Table == nil {
			e.stopExecution(stateUnsupported)
			return
		}
		for index := 0; e.takeStep() && index < len(iterator.Table.Elements); index++ {
			variables := []variable{{loop.Names[0], newNumber(float64(index + 1))}}
			if len(loop.Names) > 1 {
				variables = append(variables, variable{loop.Names[1], iterator.Table.Elements[index]})
			}
			e.executeBlock(loop.Stmts, variables...)
		}
		if iterator.Table.IsUnknown {
			e.state = stateUnsupported
		}
	}
}

func (e *execution) assignValue(target ast.Expr, value Value) {
	switch target := target.(type) {
	case *ast.IdentExpr:
		if assigned := e.findVariable(target.Value); assigned != nil {
			*assigned = value
			return
		}
	case *ast.AttrGetExpr:
		object, key := e.evaluateExpression(target.Object), e.evaluateExpression(target.Key)
		if object.Kind == KindTable {
			e.setElement(object.Table, key, value)
		}
		if object.Kind == KindTable || object.Kind == KindUnknown && !isReference(value) {
			return
		}
	}
	e.stopExecution(stateUnsupported)
}

// isReference reports whether storing value where it is no longer tracked would hide commands or later changes.
func isReference(value Value) bool {
	return value.Kind == kindBuiltin || value.Kind == KindTable && !value.Table.IsUnknown
}

func (e *execution) setElement(table *Table, key, value Value) {
	switch index, isIndex := getIndex(key); {
	case isReference(value):
		e.stopExecution(stateUnsupported)
	case !isIndex || index > len(table.Elements) || value.Kind == KindNil:
		table.IsUnknown = true
	case index == len(table.Elements):
		table.Elements = append(table.Elements, value)
	default:
		table.Elements[index] = value
	}
}

// getIndex converts a key of a table to an index from 0.
func getIndex(key Value) (index int, isIndex bool) {
	index = int(key.Number) - 1
	return index, key.Kind == KindNumber && index >= 0 && float64(index+1) == key.Number
}
