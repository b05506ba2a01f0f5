package engine

import "sync"

// openViews is the views that have been taken and not yet freed.
type openViews struct {
	mu  sync.Mutex
	all map[*pebbleView]struct{}
}

func (o *openViews) add(v *pebbleView) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.all == nil {
		o.all = map[*pebbleView]struct{}{}
	}
	o.all[v] = struct{}{}
}

// release counts one of a view's steps, and reports whether that was its last.
func (o *openViews) release(v *pebbleView) (last bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if v.steps++; v.steps == 2 {
		delete(o.all, v)
	}
	return v.steps == 2
}

// see reports whether any of them has a key within b. It holds no lock while it reads, since the store's loop takes views.
func (o *openViews) see(b Bounds) (seen bool) {
	var held []*pebbleView
	o.mu.Lock()
	for v := range o.all {
		v.steps--
		held = append(held, v)
	}
	o.mu.Unlock()
	for _, v := range held {
		if !seen {
			it := v.Iter(b)
			seen = it.First()
			v.e.must(it.Close())
		}
		v.step()
	}
	return seen
}
