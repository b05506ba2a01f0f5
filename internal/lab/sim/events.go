package sim

import "time"

type event struct {
	at  time.Duration
	seq uint64
	run func()
}

func (e event) before(other event) bool {
	return e.at < other.at || e.at == other.at && e.seq < other.seq
}

// events is a binary heap. With container/heap, boxing them took a tenth of a run.
type events []event

func (q *events) push(e event) {
	*q = append(*q, e)
	i := len(*q) - 1
	for ; i > 0 && e.before((*q)[(i-1)/2]); i = (i - 1) / 2 {
		(*q)[i] = (*q)[(i-1)/2]
	}
	(*q)[i] = e
}

func (q *events) pop() event {
	heap := *q
	first, last, n := heap[0], heap[len(heap)-1], len(heap)-1
	i := 0
	for child := 1; child < n; child = 2*i + 1 {
		if child+1 < n && heap[child+1].before(heap[child]) {
			child++
		}
		if !heap[child].before(last) {
			break
		}
		heap[i], i = heap[child], child
	}
	heap[i], *q = last, heap[:n]
	return first
}

func (w *world) after(d time.Duration, run func()) {
	w.seq++
	w.events.push(event{w.now + d, w.seq, run})
}
