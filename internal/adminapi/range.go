package adminapi

import (
	"encoding/json"

	"github.com/rangefeed/rangefeed/internal/httpapi"
)

// plainRange is a Range without its JSON methods.
type plainRange Range

// MarshalJSON writes the bounds by the convention for bytes.
func (r Range) MarshalJSON() ([]byte, error) {
	data, err := json.Marshal(plainRange(r))
	if err != nil {
		return nil, err
	}
	data[len(data)-1] = ','
	data = append(httpapi.AppendField(data, "start", r.Start), ',')
	return append(httpapi.AppendField(data, "end", r.End), '}'), nil
}

// UnmarshalJSON reads what MarshalJSON writes.
func (r *Range) UnmarshalJSON(data []byte) error {
	var wire struct {
		plainRange
		Start       string `json:"start"`
		End         string `json:"end"`
		StartBase64 []byte `json:"start_base64"`
		EndBase64   []byte `json:"end_base64"`
	}
	if err := json.Unmarshal(data, &wire); err != nil {
		return err
	}
	*r = Range(wire.plainRange)
	r.Start, r.End = append(wire.StartBase64, wire.Start...), append(wire.EndBase64, wire.End...)
	return nil
}
