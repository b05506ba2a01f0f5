-- What to bill each carrier for the closed period that ends at :end. For any other, psql exits with code 3.
\set ON_ERROR_STOP on
SELECT entry.carrier, sum(entry.amount)
FROM invoices_in_period(:'end') c,
LATERAL (VALUES (c.carrier, c.amount), (c.before_carrier, -c.before_amount)) entry (carrier, amount)
WHERE entry.amount IS NOT NULL
GROUP BY entry.carrier ORDER BY entry.carrier;
