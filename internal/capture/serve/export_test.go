package serve

// ErrImpatient is what a lookup wraps when its feed would not wait for a range.
var ErrImpatient = errImpatient
