package kv

import (
	"reflect"

	"github.com/tikv/client-go/v2/tikv"
	"google.golang.org/grpc"
)

// dialDirectly has TiKV's client ignore https_proxy, as all our other connections do. It has a list of dial options,
// but no way to set that from outside its module. A release that lacks the list is left as it is.
func dialDirectly(stock tikv.Client) tikv.Client {
	list := reflect.ValueOf(stock)
	for _, name := range []string{"option", "gRPCDialOptions"} {
		if list = reflect.Indirect(list); list.Kind() != reflect.Struct {
			return stock
		}
		list = list.FieldByName(name)
	}
	if list.IsValid() {
		if options, ok := reflect.NewAt(list.Type(), list.Addr().UnsafePointer()).Interface().(*[]grpc.DialOption); ok {
			*options = append(*options, grpc.WithNoProxy())
		}
	}
	return stock
}
