version: v2
plugins:
  - local: ../bin/tools/protoc-gen-go
    out: pb
    opt: paths=source_relative
  - local: ../bin/tools/protoc-gen-go-grpc
    out: pb
    opt: paths=source_relative
