package workload

import (
	"math"
	"math/rand/v2"
)

// A zipf turns uniform numbers into ranks by inverting the integral of the weights.
// The weight of rank k, from 0, is that of x^-exponent between k+head and k+head+1.
type zipf struct{ power, head, low, width float64 }

func newZipf(exponent, ranks, head float64) zipf {
	power := 1 - exponent
	low := math.Pow(head, power)
	return zipf{power, head, low, math.Pow(head+ranks, power) - low}
}

func (z zipf) rank(uniform float64) uint64 {
	return uint64(max(0, math.Pow(z.low+z.width*uniform, 1/z.power)-z.head))
}

// share returns the chance of a rank below n.
func (z zipf) share(n int) float64 { return (math.Pow(z.head+float64(n), z.power) - z.low) / z.width }

// Values are log-normal in size: 250 bytes on average, 1.2 KB at p99.
const (
	medianValueBytes = 175
	valueSigma       = 0.84
	maxValueBytes    = 64 << 10
	smallValueBytes  = 12
	poolBytes        = 4 << 20 // Far more than a compressor's window, so that repeats do not flatter it.
)

var lanes = []string{"OAK-RNO", "LAX-PHX", "SEA-BOI", "CHI-DET", "DAL-HOU", "ATL-MIA", "NYC-BOS", "DEN-SLC"}

// values makes JSON documents, filled out with random letters.
type values struct {
	rand *rand.Rand
	pool []byte
}

func newValues(r *rand.Rand) values {
	v := values{r, make([]byte, poolBytes)}
	for i := range v.pool {
		v.pool[i] = 'a' + byte(r.Uint32N(26))
	}
	return v
}

func (v values) next(status string) []byte {
	size := min(int(medianValueBytes*math.Exp(valueSigma*v.rand.NormFloat64())), maxValueBytes)
	doc := make([]byte, 0, max(size, 64))
	doc = append(append(doc, `{"status":"`...), status...)
	doc = append(append(doc, `","lane":"`...), lanes[v.rand.IntN(len(lanes))]...)
	doc = append(doc, `","note":"`...)
	return append(append(doc, v.letters(max(size-len(doc)-2, 0))...), `"}`...)
}

func (v values) small() []byte { return v.letters(smallValueBytes) }

func (v values) letters(n int) []byte {
	at := v.rand.IntN(len(v.pool) - n)
	return v.pool[at : at+n : at+n]
}
