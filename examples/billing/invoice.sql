-- What to bill each carrier for the closed period that ends at :end.
SELECT entry.carrier, sum(entry.amount)
FROM billing_closed_periods p
JOIN invoices_changes c ON c.ts > p.from_ts AND c.ts <= p.until_ts,
LATERAL (VALUES (c.carrier, c.amount), (c.before_carrier, -c.before_amount)) entry (carrier, amount)
WHERE p.period_end = :'end' AND entry.amount IS NOT NULL
GROUP BY entry.carrier ORDER BY entry.carrier;
