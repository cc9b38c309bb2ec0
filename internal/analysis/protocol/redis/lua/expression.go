package lua

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/yuin/gopher-lua/ast"
)

// builtinNames are the global names that run no command but through redis.call and redis.pcall.
var builtinNames = []string{"redis", "server", "tonumber", "tostring", "type", "unpack", "ipairs", "pairs", "error", "assert", "table", "string", "math", "bit", "cjson"}

func newNumber(number float64) Value { return Value{Kind: KindNumber, Number: number} }

func newBoolean(isTrue bool) Value {
	if isTrue {
		return Value{Kind: KindTrue}
	}
	return Value{Kind: KindFalse}
}

// convertToNumber returns an unknown value for anything but a number or its decimal text.
func convertToNumber(value Value) Value {
	if number, err := strconv.ParseFloat(value.Text, 64); value.Kind == KindString && err == nil {
		return newNumber(number)
	} else if value.Kind == KindNumber {
		return value
	}
	return Value{}
}

// convertToString leaves fractions and large numbers unknown, since Lua and each version of Redis print them differently.
func convertToString(value Value) Value {
	const maxExactNumber = 1e14
	switch {
	case value.Kind == KindString, value.Kind == KindUnknown:
		return value
	case value.Kind == KindNumber && value.Number == math.Trunc(value.Number) && math.Abs(value.Number) < maxExactNumber:
		return Value{Kind: KindString, Text: strconv.FormatInt(int64(value.Number), 10)}
	default:
		return Value{}
	}
}

func isKnown(value Value) bool { return value.Kind != KindUnknown && value.Kind != KindResult }

func (e *execution) isTruthy(value Value) bool {
	switch value.Kind {
	case KindUnknown:
		return e.takeDecision()
	case KindResult:
		result := &e.path.Calls[value.CallIndex].Result
		if result.Kind == KindUnknown {
			*result = newBoolean(e.takeDecision())
		}
		return result.Kind != KindFalse
	default:
		return value.Kind != KindNil && value.Kind != KindFalse
	}
}

// evaluateList returns at least minCount values. As in Lua, only a call at the end can give several.
func (e *execution) evaluateList(expressions []ast.Expr, minCount int) (values []Value) {
	missing := Value{Kind: KindNil}
	for index, expression := range expressions {
		if call, isCall := expression.(*ast.FuncCallExpr); isCall && !call.AdjustRet && index == len(expressions)-1 {
			values, missing = append(values, e.evaluateCall(call)...), Value{}
		} else {
			values = append(values, e.evaluateExpression(expression))
		}
	}
	for len(values) < minCount {
		values = append(values, missing)
	}
	return values
}

func (e *execution) evaluateExpression(expression ast.Expr) Value {
	if !e.takeStep() {
		return Value{}
	}
	switch expression := expression.(type) {
	case *ast.NilExpr:
		return Value{Kind: KindNil}
	case *ast.TrueExpr:
		return newBoolean(true)
	case *ast.FalseExpr:
		return newBoolean(false)
	case *ast.NumberExpr:
		return convertToNumber(Value{Kind: KindString, Text: expression.Value})
	case *ast.StringExpr:
		return Value{Kind: KindString, Text: expression.Value}
	case *ast.IdentExpr:
		return e.readVariable(expression.Value)
	case *ast.AttrGetExpr:
		return e.readElement(e.evaluateExpression(expression.Object), e.evaluateExpression(expression.Key))
	case *ast.TableExpr:
		return e.evaluateTable(expression)
	case *ast.FuncCallExpr:
		return append(e.evaluateCall(expression), Value{Kind: KindNil})[0]
	case *ast.LogicalOpExpr:
		if left := e.evaluateExpression(expression.Lhs); e.isTruthy(left) == (expression.Operator == "or") {
			return left
		}
		return e.evaluateExpression(expression.Rhs)
	case *ast.UnaryNotOpExpr:
		return newBoolean(!e.isTruthy(e.evaluateExpression(expression.Expr)))
	case *ast.RelationalOpExpr:
		return newBoolean(e.compareValues(expression.Operator, e.evaluateExpression(expression.Lhs), e.evaluateExpression(expression.Rhs)))
	case *ast.StringConcatOpExpr:
		left, right := convertToString(e.evaluateExpression(expression.Lhs)), convertToString(e.evaluateExpression(expression.Rhs))
		if left.Kind == KindUnknown {
			return left
		}
		e.textSize += len(left.Text) + len(right.Text)
		return Value{Kind: right.Kind, Text: left.Text + right.Text}
	case *ast.ArithmeticOpExpr:
		return computeNumber(expression.Operator, e.evaluateExpression(expression.Lhs), e.evaluateExpression(expression.Rhs))
	case *ast.UnaryMinusOpExpr:
		return computeNumber("-", newNumber(0), e.evaluateExpression(expression.Expr))
	case *ast.UnaryLenOpExpr:
		return measureLength(e.evaluateExpression(expression.Expr))
	default:
		return e.stopExecution(stateUnsupported)
	}
}

func (e *execution) readVariable(name string) Value {
	switch found := e.findVariable(name); {
	case found == nil && slices.Contains(builtinNames, name):
		return Value{Kind: kindBuiltin, Text: strings.Replace(name, "server", "redis", 1)}
	case found == nil:
		return e.stopExecution(stateUnsupported)
	default:
		return *found
	}
}

func (e *execution) readElement(object, key Value) Value {
	switch index, isIndex := getIndex(key); {
	case object.Kind == kindBuiltin && key.Kind == KindString:
		if name := object.Text + "." + key.Text; name != "cjson.null" && name != "math.huge" && !strings.HasPrefix(name, "redis.LOG_") {
			return Value{Kind: kindBuiltin, Text: name}
		}
		return Value{}
	case object.Kind == kindBuiltin:
		return e.stopExecution(stateUnsupported)
	case object.Kind != KindTable || object.Table.IsUnknown || !isKnown(key):
		return Value{}
	case isIndex && index < len(object.Table.Elements):
		return object.Table.Elements[index]
	default:
		return Value{Kind: KindNil}
	}
}

func (e *execution) evaluateTable(expression *ast.TableExpr) Value {
	table := &Table{}
	var positional []ast.Expr
	for _, field := range expression.Fields {
		positional, table.IsUnknown = append(positional, field.Value), table.IsUnknown || field.Key != nil
		if field.Key != nil {
			e.evaluateExpression(field.Key)
		}
	}
	for index, element := range e.evaluateList(positional, 0) {
		e.setElement(table, newNumber(float64(index+1)), element)
	}
	return Value{Kind: KindTable, Table: table}
}

func measureLength(value Value) Value {
	switch {
	case value.Kind == KindString:
		return newNumber(float64(len(value.Text)))
	case value.Kind == KindTable && !value.Table.IsUnknown:
		return newNumber(float64(len(value.Table.Elements)))
	default:
		return Value{}
	}
}

func computeNumber(operator string, left, right Value) Value {
	if left, right = convertToNumber(left), convertToNumber(right); left.Kind != KindNumber || right.Kind != KindNumber {
		return Value{}
	}
	switch operator {
	case "+":
		return newNumber(left.Number + right.Number)
	case "-":
		return newNumber(left.Number - right.Number)
	case "*":
		return newNumber(left.Number * right.Number)
	case "/":
		return newNumber(left.Number / right.Number)
	default:
		return Value{}
	}
}

func (e *execution) compareValues(operator string, left, right Value) bool {
	if operator == "==" || operator == "~=" {
		return e.isEqual(left, right) == (operator == "==")
	}
	if left.Kind != KindNumber || right.Kind != KindNumber {
		return e.takeDecision()
	}
	order := cmp.Compare(left.Number, right.Number)
	return order == 0 && strings.HasSuffix(operator, "=") || order < 0 && operator[0] == '<' || order > 0 && operator[0] == '>'
}

// isEqual notes in the path what an equality says about the result of a command.
func (e *execution) isEqual(left, right Value) bool {
	if right.Kind == KindResult {
		left, right = right, left
	}
	switch {
	case isKnown(left) && isKnown(right):
		return left == right
	case left.Kind == KindResult && right.Kind == KindFalse:
		return !e.isTruthy(left)
	case left.Kind != KindResult || right.Kind != KindString && right.Kind != KindNumber:
		return e.takeDecision()
	}
	call := &e.path.Calls[left.CallIndex]
	switch isOpen := call.Result.Kind == KindUnknown || call.Result.Kind == KindTrue; {
	case !isOpen || slices.Contains(call.Excluded, right):
	case e.takeDecision():
		call.Result = right
	default:
		call.Excluded = append(call.Excluded, right)
	}
	return call.Result == right
}

func (e *execution) evaluateCall(call *ast.FuncCallExpr) []Value {
	function := Value{Kind: kindBuiltin, Text: "string." + call.Method}
	if call.Receiver == nil {
		function = e.evaluateExpression(call.Func)
	} else if receiver := e.evaluateExpression(call.Receiver); receiver.Kind == kindBuiltin {
		function = Value{}
	}
	arguments := e.evaluateList(call.Args, 0)
	first := append(arguments[:len(arguments):len(arguments)], Value{Kind: KindNil})[0]
	isArray := first.Kind == KindTable && !first.Table.IsUnknown
	switch name := function.Text; {
	case function.Kind != kindBuiltin || slices.ContainsFunc(arguments, func(argument Value) bool { return argument.Kind == kindBuiltin }):
	case name == "redis.call" || name == "redis.pcall":
		return []Value{e.addCall(arguments, name == "redis.pcall")}
	case name == "error", name == "assert" && !e.isTruthy(first):
		return []Value{e.stopExecution(stateRaised)}
	case name == "assert":
		return arguments
	case name == "tonumber" && len(arguments) == 1:
		return []Value{convertToNumber(first)}
	case name == "tostring":
		return []Value{convertToString(first)}
	case (name == "ipairs" || name == "pairs") && isArray:
		return []Value{{Kind: kindBuiltin, Text: "next", Table: first.Table}}
	case name == "unpack" && isArray && len(arguments) == 1:
		e.stepCount += len(first.Table.Elements)
		return slices.Clone(first.Table.Elements)
	case name == "table.insert" && isArray && len(arguments) == 2:
		e.setElement(first.Table, newNumber(float64(len(first.Table.Elements)+1)), arguments[1])
		return nil
	// The first three give an unknown number of values, and the last changes the types of results.
	case slices.Contains([]string{"unpack", "string.match", "string.find", "redis.setresp"}, name):
	case !strings.HasPrefix(name, "table.") || name == "table.concat":
		return []Value{{}}
	}
	return []Value{e.stopExecution(stateUnsupported)}
}

func (e *execution) addCall(arguments []Value, mayFail bool) Value {
	for index, argument := range arguments {
		arguments[index] = convertToString(argument)
	}
	if len(arguments) == 0 || arguments[0].Kind != KindString || e.state != stateRunning {
		return e.stopExecution(stateUnsupported)
	}
	e.path.Calls = append(e.path.Calls, Call{Arguments: arguments, MayFail: mayFail})
	return Value{Kind: KindResult, CallIndex: len(e.path.Calls) - 1}
}
