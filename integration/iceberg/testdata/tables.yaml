tables:
  invoices: {pattern: "invoice/{id}", columns: {id: bigint, amount: bigint}}
  mixed: {prefix: mixed/, columns: {amount: bigint}}
  opaque: {prefix: opaque/, key: bytes, columns: {amount: bigint}}
