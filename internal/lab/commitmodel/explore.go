package commitmodel

import "slices"

// explore visits every state that follows from first, breadth first, so that the trace of a broken promise is a shortest one.
// steps passes each step from a state to add. judge returns the promise that a state breaks, and may count it.
func explore[S comparable](first S, steps func(s S, add func(what string, next S)), judge func(S, *Result) Promise) (r Result) {
	type visit struct {
		state S
		what  string
		from  int
	}
	seen, visits := map[S]struct{}{first: {}}, []visit{{state: first}}
	for i := 0; i < len(visits); i++ {
		r.States++
		if r.Broken = judge(visits[i].state, &r); r.Broken != "" {
			for ; i > 0; i = visits[i].from {
				r.Trace = append(r.Trace, visits[i].what)
			}
			slices.Reverse(r.Trace)
			return r
		}
		steps(visits[i].state, func(what string, next S) {
			if _, ok := seen[next]; !ok {
				seen[next], visits = struct{}{}, append(visits, visit{next, what, i})
			}
		})
	}
	return r
}
