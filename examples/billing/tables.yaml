tables:
  invoices:
    prefix: invoice/
    columns:
      id: bigint from key[1]
      carrier: text not null
      amount: decimal(12,2) not null
  loads:
    prefix: load/
    columns:
      id: bigint from key[1]
      status: text
