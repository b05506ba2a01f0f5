package tables

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/expr-lang/expr"
	"github.com/expr-lang/expr/ast"
	"github.com/expr-lang/expr/parser"
	"github.com/expr-lang/expr/vm"
)

// A condition is a table's where, in the language Expr.
type condition struct {
	text    string
	program *vm.Program
	reads
	// foldsComment says that it has a comment to the end of a line, and that YAML may have joined its lines.
	foldsComment bool
}

// variables are what a condition can read.
type variables struct {
	Key   string `expr:"key"`
	Value any    `expr:"value"`
}

// repeatableFunctions are those that a condition may call. A row must get the same verdict at any time, so now() is not among them.
var repeatableFunctions = []string{"all", "any", "none", "count", "len", "abs", "int", "float", "string", "type", "lower", "upper", "trim", "split", "get"}

func parseCondition(text string) (*condition, error) {
	options := []expr.Option{expr.Env(variables{}), expr.Patch(nullsAreFalse{}), expr.DisableAllBuiltins()}
	for _, name := range repeatableFunctions {
		options = append(options, expr.EnableBuiltin(name))
	}
	source := quoteLiterals(text)
	program, err := expr.Compile(source, options...) // Only Expr's own operators check their operands' types.
	if err == nil {
		program, err = expr.Compile(source, append(slices.Concat(options, textsHaveCharacters), expr.Patch(exactNumbers{}), expr.Function(computeExactlyName, computeExactly))...)
	}
	if err != nil {
		return nil, fmt.Errorf(`where must be a condition such as value.status != "draft": %w`, err)
	}
	tree, err := parser.Parse(source)
	if err != nil {
		return nil, err
	}
	c := &condition{text: strings.TrimSpace(text), program: program, reads: reads{paths: map[ast.Node][]step{}}}
	ast.Walk(&tree.Node, &c.reads)
	return c, nil
}

// errUndecided stands for the library's errors, which may quote a field.
var errUndecided = errors.New("its table's where is neither true nor false for it, as when text is compared with a number, or a number is divided by zero")

func (c *condition) matches(key, value []byte, fields []whereField) (bool, error) {
	value = bytes.TrimSpace(value)
	decoded := decode(value)
	for _, f := range fields {
		f.fillIn(decoded, value)
	}
	result, err := expr.Run(c.program, variables{string(key), decoded})
	matches, decided := result.(bool)
	for _, cause := range []error{errQuotedNumber, errQuotedAmounts, errHugeNumber, errUnlikeTexts, errUnlikeVersions, errTextForArray} {
		if errors.Is(err, cause) {
			return false, cause
		}
	}
	if err != nil || !decided && result != nil {
		return false, errUndecided
	}
	return matches, nil
}

// decode takes valid JSON. Unlike json.Unmarshal it keeps numbers exact.
func decode(raw []byte) any {
	switch raw[0] {
	case '{':
		members := map[string]any{}
		eachChild(raw, func(name []byte, _ int, value []byte) { members[string(name)] = decode(value) })
		return members
	case '[':
		elements := []any{}
		eachChild(raw, func(_ []byte, _ int, value []byte) { elements = append(elements, decode(value)) })
		return elements
	case '"':
		return string(unquote(raw))
	case 't', 'f':
		return raw[0] == 't'
	case 'n':
		return nil
	}
	if n, err := strconv.Atoi(string(raw)); err == nil {
		return n
	}
	return exactNumber{string(raw)}
}

// nullsAreFalse rewrites a condition so that a missing or null field or element is no error. Its own fields are null, and it is not true.
type nullsAreFalse struct{}

func (nullsAreFalse) Visit(node *ast.Node) {
	orFalse := func(n ast.Node) ast.Node { return &ast.BinaryNode{Operator: "??", Left: n, Right: &ast.BoolNode{}} }
	switch n := (*node).(type) {
	case *ast.MemberNode:
		if _, byName := n.Property.(*ast.StringNode); byName {
			n.Optional = true
			ast.Patch(node, &ast.ChainNode{Node: n})
		} else { // Unlike an index, get gives nil beyond an array's end.
			ast.Patch(node, &ast.BuiltinNode{Name: "get", Arguments: []ast.Node{n.Node, n.Property}})
		}
	case *ast.PredicateNode:
		n.Node = orFalse(n.Node)
	case *ast.ConditionalNode:
		n.Cond = orFalse(n.Cond)
	case *ast.UnaryNode:
		if n.Operator == "!" || n.Operator == "not" {
			n.Node = orFalse(n.Node)
		}
	case *ast.BinaryNode:
		if slices.Contains([]string{"&&", "and", "||", "or"}, n.Operator) {
			n.Left, n.Right = orFalse(n.Left), orFalse(n.Right)
		}
	}
}
