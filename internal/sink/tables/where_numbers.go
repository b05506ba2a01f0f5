package tables

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/expr-lang/expr/ast"
	"github.com/expr-lang/expr/builtin"
	"github.com/expr-lang/expr/file"
	"github.com/expr-lang/expr/parser/lexer"
	"github.com/expr-lang/expr/vm/runtime"
)

// Expr computes with int and float64, which overflow and round. This file replaces each of its operations on numbers by an exact one.

// An exactNumber stands in a condition for a number that is not an int. Its text is a decimal number, or a ratio such as 1/3.
type exactNumber struct{ text string }

// These errors quote no field, since it may be withheld.
var (
	errQuotedNumber  = errors.New("its table's where compares a number with a number in quotes: put the field in float() or string()")
	errQuotedAmounts = errors.New("its table's where adds or compares two numbers in quotes, which would give another answer as text: put each in float()")
	errHugeNumber    = errors.New("its table's where reads a number with over 1,000 characters, or an exponent beyond 999")
)

var (
	decimalSpelling = regexp.MustCompile(`^[-+]?(\d+\.?\d*|\.\d+)([eE][-+]?\d+)?$`)
	hugeExponent    = regexp.MustCompile(`[eE][-+]?0*[1-9]\d{3}`)
)

// quoteLiterals rewrites each literal that Expr's parser would round or refuse, such as 0.1, as float("0.1").
func quoteLiterals(condition string) string {
	tokens, _ := lexer.Lex(file.NewSource(condition)) // The parser reports the error.
	text := []rune(condition)
	for _, token := range slices.Backward(tokens) {
		digits := strings.ReplaceAll(token.Value, "_", "")
		if _, err := strconv.Atoi(digits); err != nil && token.Kind == lexer.Number && decimalSpelling.MatchString(digits) {
			text = slices.Replace(text, token.From, token.To, []rune(`float("`+digits+`")`)...)
		}
	}
	return string(text)
}

// exactNumbers rewrites a condition's operations on numbers as calls of computeExactly.
type exactNumbers struct{}

const computeExactlyName = "exactly"

func (exactNumbers) Visit(node *ast.Node) {
	replace := func(among, operation string, operands ...ast.Node) {
		if slices.Contains(strings.Fields(among), operation) {
			arguments := append([]ast.Node{&ast.StringNode{Value: operation}}, operands...)
			ast.Patch(node, &ast.CallNode{Callee: &ast.IdentifierNode{Value: computeExactlyName}, Arguments: arguments})
		}
	}
	switch n := (*node).(type) {
	case *ast.BinaryNode:
		replace("== != in < <= > >= + - * / % ** ^", n.Operator, n.Left, n.Right)
	case *ast.UnaryNode:
		replace("+ -", n.Operator, &ast.IntegerNode{}, n.Node)
	case *ast.BuiltinNode:
		replace("abs int float string type", n.Name, n.Arguments...)
	}
}

// computeExactly takes an operator or a function's name, and then its operands.
func computeExactly(arguments ...any) (any, error) {
	operation, a, b := arguments[0].(string), arguments[1], arguments[len(arguments)-1]
	switch operation {
	case "==", "!=":
		same, err := equalOperands(a, b)
		return same == (operation == "=="), err
	case "in":
		return isAmong(a, b)
	case "<", "<=", ">", ">=":
		if a == nil || b == nil {
			return false, nil
		}
		order, err := orderOperands(a, b)
		return strings.Contains(operation, [...]string{"<", "=", ">"}[order+1]), err
	case "abs", "int", "float", "string", "type":
		return convertOperand(operation, a)
	}
	if x, y, ok := both[string](a, b); ok && operation == "+" {
		if isQuotedAmount(x) && isQuotedAmount(y) {
			return nil, errQuotedAmounts
		}
		return x + y, nil
	}
	x, y, err := toRatios(a, b)
	if err != nil {
		return nil, err
	}
	return calculate(x, operation, y)
}

func both[T any](a, b any) (x, y T, ok bool) {
	x, first := a.(T)
	y, second := b.(T)
	return x, y, first && second
}

func isNumeric(v any) bool {
	_, small := v.(int)
	_, other := v.(exactNumber)
	return small || other
}

func isQuotedNumber(v any) bool {
	text, ok := v.(string)
	return ok && decimalSpelling.MatchString(text)
}

// besideBoolean returns the boolean that v has in quotes if other is a boolean, and otherwise v.
func besideBoolean(v, other any) any {
	text, _ := v.(string)
	if _, ok := other.(bool); ok && (strings.EqualFold(text, "true") || strings.EqualFold(text, "false")) {
		return strings.EqualFold(text, "true")
	} else if truth, exported := exportedBooleans[text]; ok && exported {
		return truth
	}
	return v
}

func toRatio(v any) (*big.Rat, error) {
	switch n := v.(type) {
	case int:
		return big.NewRat(int64(n), 1), nil
	case exactNumber:
		if len(n.text) > 1000 || hugeExponent.MatchString(n.text) {
			return nil, errHugeNumber
		} else if ratio, ok := new(big.Rat).SetString(n.text); ok {
			return ratio, nil
		}
	}
	return nil, errUndecided
}

func toRatios(a, b any) (x, y *big.Rat, err error) {
	if x, err = toRatio(a); err == nil {
		y, err = toRatio(b)
	}
	return x, y, err
}

// fromRatio gives an int where it can, since only that can be an index.
func fromRatio(x *big.Rat) any {
	text := x.RatString()
	if n, err := strconv.Atoi(text); err == nil {
		return n
	}
	return exactNumber{text}
}

func orderOperands(a, b any) (int, error) {
	if x, y, ok := both[int](a, b); ok {
		return cmp.Compare(x, y), nil
	} else if x, y, ok := both[string](a, b); ok {
		return orderTexts(x, y)
	}
	x, y, err := toRatios(a, b)
	if err != nil {
		return 0, err
	}
	return x.Cmp(y), nil
}

func equalOperands(a, b any) (same bool, err error) {
	equalParts := func(a, b any) bool {
		same, err = equalOperands(a, b)
		return same
	}
	if isNumeric(a) && isNumeric(b) {
		order, err := orderOperands(a, b)
		return err == nil && order == 0, err
	} else if isNumeric(a) && isQuotedNumber(b) || isNumeric(b) && isQuotedNumber(a) {
		return false, errQuotedNumber
	}
	if x, y, ok := both[string](a, b); ok {
		return equalTexts(x, y)
	}
	if x, y, ok := both[[]any](a, b); ok {
		same = slices.EqualFunc(x, y, equalParts)
	} else if x, y, ok := both[map[string]any](a, b); ok {
		names := slices.Sorted(maps.Keys(x)) // In any other order, a row might be a misfit only at times.
		same = slices.Equal(names, slices.Sorted(maps.Keys(y))) && !slices.ContainsFunc(names, func(name string) bool { return !equalParts(x[name], y[name]) })
	} else {
		same = runtime.Equal(besideBoolean(a, b), besideBoolean(b, a))
	}
	return same, err
}

func isAmong(a, collection any) (bool, error) {
	list := reflect.ValueOf(collection)
	if list.Kind() != reflect.Slice {
		return runtime.In(a, collection), nil
	}
	for i := range list.Len() {
		if same, err := equalOperands(a, list.Index(i).Interface()); same || err != nil {
			return same, err
		}
	}
	return false, nil
}

func convertOperand(function string, v any) (any, error) {
	switch {
	case function == "type" && !isNumeric(v):
		return builtin.Type(v), nil
	case function == "string" && !isNumeric(v):
		return fmt.Sprint(v), nil
	case (function == "int" || function == "float") && isQuotedNumber(v):
		v = exactNumber{v.(string)}
	}
	x, err := toRatio(v)
	if err != nil {
		return nil, err
	}
	switch function {
	case "type":
		if x.IsInt() {
			return "int", nil
		}
		return "float", nil
	case "string":
		if places, exact := x.FloatPrec(); exact {
			return x.FloatString(places), nil
		}
		return nil, errUndecided
	case "abs":
		x.Abs(x)
	case "int":
		x.SetInt(new(big.Int).Quo(x.Num(), x.Denom()))
	}
	return fromRatio(x), nil
}

// String is for string() of an array or an object.
func (n exactNumber) String() string { return n.text }

func calculate(x *big.Rat, operator string, y *big.Rat) (any, error) {
	switch {
	case operator == "+":
		x.Add(x, y)
	case operator == "-":
		x.Sub(x, y)
	case operator == "*":
		x.Mul(x, y)
	case operator == "/" && y.Sign() != 0:
		x.Quo(x, y)
	case operator == "%" && y.Sign() != 0 && x.IsInt() && y.IsInt():
		x.SetInt(new(big.Int).Rem(x.Num(), y.Num()))
	case (operator == "**" || operator == "^") && y.IsInt() && y.Sign() >= 0 && y.Num().BitLen() <= 8:
		x.SetFrac(new(big.Int).Exp(x.Num(), y.Num(), nil), new(big.Int).Exp(x.Denom(), y.Num(), nil))
	default:
		return nil, errUndecided
	}
	return fromRatio(x), nil
}
