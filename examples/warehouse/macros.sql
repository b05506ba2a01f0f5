-- Defines changes(TABLE) and state(TABLE). Run it in the Parquet sink's directory.
SET VARIABLE files = (
  WITH listed AS (SELECT unnest(list_concat(files, rewritten), recursive := true) FROM read_json('manifests/*/*.json', columns = {
    files: 'STRUCT("table" TEXT, path TEXT, replaces TEXT)[]', rewritten: 'STRUCT("table" TEXT, path TEXT, replaces TEXT)[]'})),
  current AS (SELECT "table", list(path) AS paths FROM listed f ANTI JOIN listed newer ON newer.replaces = f.path GROUP BY ALL)
  SELECT map(list("table"), list(paths)) FROM current);
CREATE OR REPLACE MACRO changes(name) AS TABLE FROM read_parquet(getvariable('files')[name], union_by_name = true);
CREATE OR REPLACE MACRO state(name) AS TABLE
  FROM changes(name) QUALIFY ts = max(ts) OVER (PARTITION BY key, key_bytes) AND op <> 'delete';
