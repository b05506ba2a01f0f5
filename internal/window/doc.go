// Package window keeps a writer from having more calls open than end in good time.
//
// Whatever is short, be it the stores' cores, a link or the writer's own cores, calls that are begun beyond that only
// stand in a queue, where they cost memory and work and are answered too late. So they wait here instead, unsent.
// A burst is served in order. Once calls must be refused, the newest go first, since those have the most time left.
// See journal/the-writers-window.md.
//
// # The rules, in every language
//
// A writer keeps only as many transactions open as end within the best time that it has seen, plus a fifth of their
// deadlines. That margin is at least half a second, and at most one and a half. The rule holds whether the stores, the
// network or the writer's own cores are the limit. Other calls wait before anything is read or sent.
//
//   - A burst is served in order, however long that takes, until a call has used two thirds of the time to its deadline.
//     Python and Java wait for as long as they try a request.
//   - If calls keep coming faster than they can end, the newest go first. One that has waited for a quarter of the time to
//     its deadline, or for ten seconds, is refused.
//   - A refused call has written nothing. Drop it or put it off, since sending it again at once only takes another call's
//     place.
//
// In Go and over HTTP, where one writer can make tens of thousands of calls a second, numbers are bounded too. At most 4,096
// calls may use the margin, and fewer after the stores have refused some. Once thousands wait and more keep coming, the
// oldest are refused at once. See journal/a-sudden-load.md.
//
// A transaction is also held back while the oracle sheds load, and in Go and over HTTP while one of its ranges has no
// leader.
package window
