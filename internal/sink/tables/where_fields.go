package tables

import (
	"fmt"
	"slices"
	"strings"

	"github.com/expr-lang/expr/ast"
	"github.com/expr-lang/expr/file"
	"github.com/expr-lang/expr/parser/lexer"
)

// reads collects what a condition reads of the value.
type reads struct {
	// paths has each field that is not given a default with ??.
	paths map[ast.Node][]step
	// excused has those that are given one, and tested the nodes among paths whose presence it asks about.
	excused [][]step
	tested  []ast.Node
	// ambiguous is an element such as value.stops[1], which is the second in Expr and the first in a column's source.
	ambiguous *ast.MemberNode
}

// Visit comes to a node after its operands.
func (r *reads) Visit(node *ast.Node) {
	extend := func(from ast.Node, by ...step) {
		path, ofValue := r.paths[from]
		if delete(r.paths, from); ofValue {
			r.paths[*node] = slices.Concat(path, by)
		}
	}
	member := func(from, property ast.Node) {
		name, byName := property.(*ast.StringNode)
		if _, ofValue := r.paths[from]; byName && !ofValue {
			r.paths[from] = []step{anyDepth}
		}
		switch property.(type) {
		case *ast.StringNode:
			extend(from, step{name: name.Value})
		case *ast.IntegerNode, *ast.UnaryNode: // The latter counts from the end.
			extend(from)
		}
	}
	switch n := (*node).(type) {
	case *ast.IdentifierNode:
		if n.Value == "value" {
			r.paths[n] = nil
		}
	case *ast.ChainNode:
		extend(n.Node)
	case *ast.BinaryNode:
		for _, sides := range [][2]ast.Node{{n.Left, n.Right}, {n.Right, n.Left}} {
			if _, isNil := sides[1].(*ast.NilNode); isNil {
				r.tested = append(r.tested, sides[0])
			}
		}
		if n.Operator == "in" {
			r.tested = append(r.tested, n)
		}
		if n.Operator == "??" {
			if path, ofValue := r.paths[n.Left]; ofValue {
				r.excused = append(r.excused, path)
			}
			delete(r.paths, n.Left)
		} else if path, ofValue := r.paths[n.Right]; n.Operator == "in" && ofValue && len(path) == 0 {
			member(n.Right, n.Left)
		} else if name, byName := n.Left.(*ast.StringNode); n.Operator == "in" && ofValue && byName {
			extend(n.Right, unlessArray, step{name: name.Value})
		}
	case *ast.BuiltinNode:
		if n.Name == "get" && len(n.Arguments) == 2 {
			member(n.Arguments[0], n.Arguments[1])
		}
	case *ast.MemberNode:
		member(n.Node, n.Property)
		index, byNumber := n.Property.(*ast.IntegerNode)
		if _, computed := n.Node.(*ast.BuiltinNode); byNumber && index.Value > 0 && !computed {
			r.ambiguous = n
		}
	}
}

// CheckNew refuses settings that may not mean what they seem to. A destination that already has the table goes on with them.
func (t *Table) CheckNew() error {
	if t.Filters() && t.withheld.where.foldsComment {
		return fmt.Errorf("%s: YAML joins the lines of this where, so a // comment would hide all that follows it; write the comment as /* this */, or begin the condition with `where: |`", t.Name)
	}
	if !t.Filters() || t.withheld.where.ambiguous == nil {
		return nil
	}
	element := t.withheld.where.ambiguous
	return fmt.Errorf("%s: where would count %s from 0, though a column's source counts from 1; write %s[0] for the first element, and get(%[3]s, 1) for the second",
		t.Name, element, element.Node)
}

// hasLineComment reports whether a condition has // between its tokens.
func hasLineComment(condition string) bool {
	tokens, _ := lexer.Lex(file.NewSource(condition)) // The parser reports the error.
	text := []rune(condition)
	for _, token := range tokens {
		if token.Kind != lexer.EOF {
			clear(text[token.From:token.To])
		}
	}
	return strings.Contains(string(text), "//")
}
