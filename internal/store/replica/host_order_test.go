package replica

import (
	"reflect"
	"testing"
)

// That order is what keeps the applier from answering requests, and most parts from draining Raft.
func TestEachPartOfAHostHoldsOnlyThePartsBeforeIt(t *testing.T) {
	t.Parallel()
	host := reflect.TypeFor[Host]()
	rank := map[reflect.Type]int{reflect.PointerTo(host): host.NumField()}
	for part := range host.Fields() {
		rank[part.Type] = part.Index[0]
	}
	for part := range host.Fields() {
		if part.Type.Kind() != reflect.Pointer {
			t.Errorf("Host.%s is state: give it to the part that uses it", part.Name)
			continue
		}
		for field := range part.Type.Elem().Fields() {
			if held, isPart := rank[field.Type]; isPart && held >= rank[part.Type] {
				t.Errorf("%s holds %s, which comes after it: leave the work in a set of the registry, or in the results", part.Name, field.Type)
			}
		}
	}
}
