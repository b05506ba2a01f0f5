package result

import "testing"

func TestOnlyTheLatestValuePassesAsThePreviousOne(t *testing.T) {
	v := Values{}
	v.Enter([]byte("amended"), []byte("old"), false)
	v.Enter([]byte("amended"), []byte("new"), false)
	v.Enter([]byte("empty"), nil, false)
	v.Enter([]byte("deleted"), []byte("old"), false)
	v.Enter([]byte("deleted"), nil, true)
	candidates := [][]byte{nil, {}, []byte("old"), []byte("new")}
	for key, right := range map[string]int{"unknown": 0, "deleted": 0, "empty": 1, "amended": 3} {
		for i, previous := range candidates {
			if err := v.Check(1, []byte(key), previous); (err == nil) != (i == right) {
				t.Errorf("%s with %#v: %v", key, previous, err)
			}
		}
	}
}
