tables:
  invoices:
    pattern: invoice/{id}
    columns:
      id: bigint
      carrier: text not null
      amount: decimal(12,2) not null
  loads:
    pattern: load/{id}
    columns:
      id: bigint
      status: text
