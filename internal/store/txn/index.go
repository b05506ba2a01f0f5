package txn

import (
	"bytes"
	"iter"
	"slices"
	"sort"

	"github.com/rangefeed/rangefeed/internal/span"
)

// maxPageLocks is the size at which a page of an index is cut in two.
const maxPageLocks = 256

// An index keeps locks in order of key, as a list of sorted pages. We do not use a
// B-tree library because none can cut or join a tree without moving every item, and a
// range must split within one turn however many locks it holds.
//
// A page has the first lock of each key, which leads to any that share the key. No page is empty.
type index struct {
	pages [][]*lock
	// An index that was empty begins in these, which saves two cache misses at each search.
	pageRoom [1][]*lock
	lockRoom [4]*lock
}

// seek returns the place of the first lock at or above key in the page where key belongs.
func (x *index) seek(key []byte) (page, i int, found bool) {
	if len(x.pages) == 0 {
		return 0, 0, false
	}
	page = sort.Search(len(x.pages)-1, func(p int) bool { return bytes.Compare(x.pages[p+1][0].Key, key) > 0 })
	i, found = slices.BinarySearchFunc(x.pages[page], key, func(l *lock, key []byte) int { return bytes.Compare(l.Key, key) })
	return page, i, found
}

func (x *index) get(key []byte) *lock {
	page, i, found := x.seek(key)
	if !found {
		return nil
	}
	return x.pages[page][i]
}

// insert reports false, and changes nothing, if l's key is already locked and cannot be shared.
func (x *index) insert(l *lock) bool {
	page, i, found := x.seek(l.Key)
	if found {
		last := x.pages[page][i]
		for last.next != nil {
			last = last.next
		}
		if l.shared && last.shared {
			last.next = l
		}
		return last.next == l
	}
	if len(x.pages) == 0 {
		x.pages = append(x.pageRoom[:0], x.lockRoom[:0])
	}
	locks := slices.Insert(x.pages[page], i, l)
	if len(locks) > maxPageLocks {
		half := len(locks) / 2
		x.pages = slices.Insert(x.pages, page+1, slices.Clone(locks[half:]))
		locks = slices.Delete(locks, half, len(locks))
	}
	x.pages[page] = locks
	return true
}

// delete removes a lock that is in the index.
func (x *index) delete(l *lock) {
	page, i, _ := x.seek(l.Key)
	link := &x.pages[page][i]
	for *link != l {
		link = &(*link).next
	}
	if *link = l.next; x.pages[page][i] != nil {
		return
	}
	x.pages[page] = slices.Delete(x.pages[page], i, i+1)
	if len(x.pages[page]) == 0 {
		x.pages = slices.Delete(x.pages, page, page+1)
	}
}

// withSharers yields l and the later locks on its key, and reports whether to go on.
func (l *lock) withSharers(yield func(*lock) bool) bool {
	for l != nil && yield(l) {
		l = l.next
	}
	return l == nil
}

// ascend yields the locks in sp, in order of key.
func (x *index) ascend(sp span.Span) iter.Seq[*lock] {
	return func(yield func(*lock) bool) {
		for page, i, _ := x.seek(sp.Start); page < len(x.pages); page, i = page+1, 0 {
			for _, l := range x.pages[page][i:] {
				if !sp.EndsAfter(l.Key) || !l.withSharers(yield) {
					return
				}
			}
		}
	}
}

// descend yields the locks in sp, from the last key to the first.
func (x *index) descend(sp span.Span) iter.Seq[*lock] {
	return func(yield func(*lock) bool) {
		last := len(x.pages) - 1
		if len(sp.End) > 0 && last > 0 {
			last, _, _ = x.seek(sp.End)
		}
		for _, page := range slices.Backward(x.pages[:last+1]) {
			for _, l := range slices.Backward(page) {
				if bytes.Compare(l.Key, sp.Start) < 0 || sp.EndsAfter(l.Key) && !l.withSharers(yield) {
					return
				}
			}
		}
	}
}

// cut removes the locks at or above key, and returns them.
func (x *index) cut(key []byte) (right index) {
	if len(x.pages) == 0 {
		return right
	}
	page, i, _ := x.seek(key)
	locks := x.pages[page]
	right.join(slices.Clone(locks[i:]))
	right.join(x.pages[page+1:]...)
	x.pages = slices.Delete(x.pages, page, len(x.pages))
	x.join(slices.Delete(locks, i, len(locks)))
	return right
}

// join appends pages whose keys are all above those of the index.
func (x *index) join(pages ...[]*lock) {
	for _, page := range pages {
		if len(page) > 0 {
			x.pages = append(x.pages, page)
		}
	}
}
