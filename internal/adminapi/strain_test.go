package adminapi

import (
	"encoding/json"
	"reflect"
	"testing"
)

func TestAHotKeyTravelsAsTextOrBase64OrNotAtAll(t *testing.T) {
	for want, key := range map[string][]byte{
		`{"range":7,"conflicts_per_second":60,"key":"a\"b"}`:        []byte(`a"b`),
		`{"range":7,"conflicts_per_second":60,"key_base64":"/w=="}`: {0xff},
		`{"range":7,"conflicts_per_second":60}`:                     nil,
	} {
		sent := HotKey{Key: key, Range: 7, ConflictsPerSecond: 60}
		data, err := json.Marshal(sent)
		if err != nil || string(data) != want {
			t.Errorf("wrote %s, %v; want %s", data, err, want)
		}
		var got HotKey
		if err := json.Unmarshal(data, &got); err != nil || !reflect.DeepEqual(got, sent) {
			t.Errorf("read %+v, %v from %s", got, err, data)
		}
	}
}
