package sequence

// maxErrands bounds a session's unanswered guards, and likewise its questions.
const maxErrands = 2048

// errands are a store's requests of one kind, which the oracle answers in their order. They are harmless to repeat.
type errands[Request, Answer any] struct {
	requests []Request
	thens    []func(Answer)
	sent     int // The first so many have been sent in this session.
}

func (e *errands[Request, Answer]) add(r Request, then func(Answer)) {
	e.requests, e.thens = append(e.requests, r), append(e.thens, then)
}

// due returns how many could be sent now.
func (e *errands[Request, Answer]) due() int { return min(len(e.requests), maxErrands) - e.sent }

func (e *errands[Request, Answer]) send() (requests []Request) {
	requests = append(requests, e.requests[e.sent:][:e.due()]...)
	e.sent += len(requests)
	return requests
}

func (e *errands[Request, Answer]) receive(answers []Answer) {
	for _, a := range answers[:min(len(answers), e.sent)] {
		then := e.thens[0]
		e.thens[0] = nil
		e.requests, e.thens, e.sent = e.requests[1:], e.thens[1:], e.sent-1
		then(a)
	}
}
