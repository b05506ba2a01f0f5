package main

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// A table gathers each round's figures, and prints them in Markdown.
type table struct {
	columns []string // The first is over the names.
	names   []string
	rounds  map[string][][]float64
}

func (t *table) add(name string, figures []float64) {
	if t.rounds == nil {
		t.rounds = map[string][][]float64{}
	}
	if t.rounds[name] == nil {
		t.names = append(t.names, name)
	}
	t.rounds[name] = append(t.rounds[name], figures)
}

func (t *table) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "| %s |\n|%s\n", strings.Join(t.columns, " | "), strings.Repeat("---|", len(t.columns)))
	for _, name := range t.names {
		cells := []string{name}
		for column := range t.columns[1:] {
			var figures []float64
			for _, round := range t.rounds[name] {
				figures = append(figures, round[column])
			}
			cells = append(cells, spread(figures))
		}
		fmt.Fprintf(&b, "| %s |\n", strings.Join(cells, " | "))
	}
	return b.String()
}

func spread(figures []float64) string {
	slices.Sort(figures)
	n := len(figures)
	if n == 1 {
		return short(figures[0])
	}
	return fmt.Sprintf("%s (%s–%s)", short((figures[(n-1)/2]+figures[n/2])/2), short(figures[0]), short(figures[n-1]))
}

func short(f float64) string {
	decimals := 0
	if f < 1 {
		decimals = 2
	} else if f < 100 {
		decimals = 1
	}
	return strconv.FormatFloat(f, 'f', decimals, 64)
}
