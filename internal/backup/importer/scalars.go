package importer

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/big"
	"strconv"
	"time"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
)

const (
	clockLayout     = "15:04:05.999999999"
	timestampLayout = time.DateOnly + "T" + clockLayout
	secondsPerDay   = 24 * 60 * 60
	julianDayOf1970 = 2_440_588
)

// A scalar appends a Parquet value as JSON, without rounding it.
type scalar func(out []byte, v parquet.Value) ([]byte, error)

// maxScale is far above what any writer allows a decimal, and bounds the work for a damaged schema.
const maxScale = 1000

// scalarOf lists the types that the specification allows and that have a meaning in JSON. It returns nil for all others.
func scalarOf(logical any, physical format.Type, width int, times calendar) scalar {
	only := func(allowed bool, s scalar) scalar {
		if allowed {
			return s
		}
		return nil
	}
	isBytes, isInteger := physical == format.ByteArray, physical == format.Int32 || physical == format.Int64
	isFixed := physical == format.FixedLenByteArray
	switch t := logical.(type) {
	case nil:
		return map[format.Type]scalar{
			format.Boolean: appendBoolean, format.Int32: appendSigned, format.Int64: appendSigned, format.Int96: times.appendInt96,
			format.Float: appendFloat32, format.Double: appendFloat64, format.ByteArray: appendBase64, format.FixedLenByteArray: appendBase64,
		}[physical]
	case *format.StringType, *format.EnumType:
		return only(isBytes || isFixed, appendString)
	case *format.JsonType:
		return only(isBytes, appendJSON)
	case *format.UUIDType:
		return only(isFixed && width == 16, appendUUID)
	case *format.Float16Type:
		return only(isFixed && width == 2, appendFloat16)
	case *format.IntType:
		if t.IsSigned {
			return only(isInteger, appendSigned)
		}
		return only(isInteger, appendUnsigned)
	case *format.DecimalType:
		return only((isInteger || isBytes || isFixed) && t.Scale >= 0 && t.Scale <= maxScale, func(out []byte, v parquet.Value) ([]byte, error) {
			divisor := new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(t.Scale)), nil)
			return append(out, new(big.Rat).SetFrac(unscaled(v), divisor).FloatString(int(t.Scale))...), nil
		})
	case *format.DateType:
		return only(physical == format.Int32, times.appendDate)
	case *format.TimeType:
		return only(isInteger && t.Unit.Value != nil, func(out []byte, v parquet.Value) ([]byte, error) { return times.appendClock(out, v, t) })
	case *format.TimestampType:
		return only(physical == format.Int64 && t.Unit.Value != nil, func(out []byte, v parquet.Value) ([]byte, error) { return times.appendTimestamp(out, v, t) })
	}
	return nil
}

func appendBoolean(out []byte, v parquet.Value) ([]byte, error) {
	return strconv.AppendBool(out, v.Boolean()), nil
}

func appendSigned(out []byte, v parquet.Value) ([]byte, error) {
	return strconv.AppendInt(out, signed(v), 10), nil
}

func appendUnsigned(out []byte, v parquet.Value) ([]byte, error) {
	if v.Kind() == parquet.Int32 {
		return strconv.AppendUint(out, uint64(v.Uint32()), 10), nil
	}
	return strconv.AppendUint(out, v.Uint64(), 10), nil
}

func appendString(out []byte, v parquet.Value) ([]byte, error) { return appendText(out, v.ByteArray()) }

func appendBase64(out []byte, v parquet.Value) ([]byte, error) {
	return appendText(out, base64.StdEncoding.EncodeToString(v.ByteArray()))
}

func appendJSON(out []byte, v parquet.Value) ([]byte, error) {
	if !jsontext.Value(v.ByteArray()).IsValid() {
		return nil, errors.New("it is not valid JSON")
	}
	return append(out, v.ByteArray()...), nil
}

func appendUUID(out []byte, v parquet.Value) ([]byte, error) {
	b := v.ByteArray()
	return fmt.Appendf(out, `"%x-%x-%x-%x-%x"`, b[:4], b[4:6], b[6:8], b[8:10], b[10:]), nil
}

func appendFloat64(out []byte, v parquet.Value) ([]byte, error) {
	return appendFloat(out, v.Double(), 64)
}

func appendFloat32(out []byte, v parquet.Value) ([]byte, error) {
	return appendFloat(out, float64(v.Float()), 32)
}

// appendFloat16 reads a sign, five bits of exponent and ten of fraction. The digits are exact, so any wider float gets the same value.
func appendFloat16(out []byte, v parquet.Value) ([]byte, error) {
	half := binary.LittleEndian.Uint16(v.ByteArray())
	var x float64
	switch exponent, fraction := int(half>>10&0x1f), float64(half&0x3ff); {
	case exponent == 0:
		x = math.Ldexp(fraction, -24)
	case exponent < 0x1f:
		x = math.Ldexp(1024+fraction, exponent-25)
	case fraction == 0:
		x = math.Inf(1)
	default:
		x = math.NaN()
	}
	return appendFloat(out, math.Copysign(x, float64(int16(half))), 64)
}

func signed(v parquet.Value) int64 {
	if v.Kind() == parquet.Int32 {
		return int64(v.Int32())
	}
	return v.Int64()
}

// unscaled returns a decimal's digits, which are an integer, or bytes in two's complement.
func unscaled(v parquet.Value) *big.Int {
	if v.Kind() == parquet.Int32 || v.Kind() == parquet.Int64 {
		return big.NewInt(signed(v))
	}
	b := v.ByteArray()
	n := new(big.Int).SetBytes(b)
	if len(b) > 0 && b[0] >= 0x80 {
		n.Sub(n, new(big.Int).Lsh(big.NewInt(1), uint(8*len(b))))
	}
	return n
}

func instant(v parquet.Value, unit format.TimeUnit) time.Time {
	switch unit.Value.(type) {
	case *format.MilliSeconds:
		return time.UnixMilli(signed(v)).UTC()
	case *format.MicroSeconds:
		return time.UnixMicro(signed(v)).UTC()
	}
	return time.Unix(0, signed(v)).UTC()
}

func appendFloat(out []byte, x float64, bits int) ([]byte, error) {
	if math.IsNaN(x) || math.IsInf(x, 0) {
		return appendText(out, fmt.Sprint(x)) // JSON has no such numbers.
	} else if size := math.Abs(x); size < 1e-6 || size >= 1e21 {
		return strconv.AppendFloat(out, x, 'g', -1, bits), nil
	}
	return strconv.AppendFloat(out, x, 'f', -1, bits), nil
}
