package sequence

const (
	// A transaction is wide if it has more than maxNarrowParts. Its recovery costs the square of their number.
	maxNarrowParts = 4
	// MaxQuestions is how many [Questions] the parts in all of a store's replicas may have. It refuses further parts of wide transactions.
	MaxQuestions = 16384
)

// Questions returns how many other anchors each part of a wide transaction may have to ask, and zero for a narrow one.
func Questions(parts int) int {
	if parts <= maxNarrowParts {
		return 0
	}
	return parts - 1
}
