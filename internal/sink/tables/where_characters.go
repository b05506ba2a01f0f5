package tables

import (
	"errors"
	"slices"
	"strings"

	"github.com/expr-lang/expr"
	"github.com/expr-lang/expr/ast"
)

// Expr takes a text for an array of bytes, of which none equals any text. Here an index or a slice counts characters, and a text is no array.

var errTextForArray = errors.New("its table's where gives all, any, none or count a text in place of an array")

// characters is a text while it is being indexed or sliced.
type characters []string

// textsHaveCharacters are the options that make it so.
var textsHaveCharacters = []expr.Option{
	expr.Patch(characterwise{}),
	expr.Function("noText", func(operand ...any) (any, error) {
		if _, isText := operand[0].(string); isText {
			return nil, errTextForArray
		}
		return operand[0], nil
	}),
	expr.Function("apart", func(operand ...any) (any, error) {
		if text, isText := operand[0].(string); isText {
			return characters(strings.Split(text, "")), nil
		}
		return operand[0], nil
	}),
	expr.Function("together", func(operand ...any) (any, error) {
		if text, isText := operand[0].(characters); isText {
			return strings.Join(text, ""), nil
		}
		return operand[0], nil
	}),
}

type characterwise struct{}

func (characterwise) Visit(node *ast.Node) {
	call := func(function string, operand ast.Node) ast.Node {
		return &ast.CallNode{Callee: &ast.IdentifierNode{Value: function}, Arguments: []ast.Node{operand}}
	}
	switch n := (*node).(type) {
	case *ast.SliceNode:
		n.Node = call("apart", n.Node)
		ast.Patch(node, call("together", n))
	case *ast.BuiltinNode:
		if slices.Contains([]string{"all", "any", "none", "count"}, n.Name) {
			n.Arguments[0] = call("noText", n.Arguments[0])
		} else if n.Name == "get" {
			n.Arguments[0] = call("apart", n.Arguments[0])
		}
	}
}
