-- Defines changes(TABLE) and state(TABLE). Run it in the Parquet sink's directory,
-- and again to see later commits. An answer that might be incomplete is an error.

-- The sink stages a manifest, moves its files from _staged/ to tables/, and then puts the manifest in place.
-- Looking in this order keeps a commit that is under way from seeming to be damage.
SET VARIABLE present = (SELECT list(replace(file, '\', '/')) FROM glob('tables/**/*.parquet') WHERE file NOT LIKE '%this-table-is-unfinished.%');
SET VARIABLE under_way = (SELECT list(parse_filename(parse_dirpath(file)) || '-' || parse_filename(file).split_part('-', 1)) FROM glob('_staged/*/*-manifest'));
CREATE OR REPLACE TEMP TABLE rangefeed_manifests AS
  SELECT parse_filename(parse_dirpath(filename)).split_part('.', 2)::INT AS part, parse_filename(filename, true)::BIGINT AS number, files, "tables", progress.*,
    follows IS NOT DISTINCT FROM lag(id) OVER (PARTITION BY part ORDER BY number) AS in_line
  FROM read_json('manifests/*/*.json', filename = true, columns = {id: 'TEXT', follows: 'TEXT', files: 'STRUCT("table" TEXT, path TEXT)[]', "tables": 'MAP(TEXT, TEXT)',
    progress: 'STRUCT(start BIGINT, "checkpoint" BIGINT, timeline TEXT, all_held BIGINT, loading BOOLEAN, loads STRUCT("tables" TEXT[])[], since MAP(TEXT, BIGINT), dropped TEXT[],
      reloads MAP(TEXT, STRUCT("order" BIGINT, prefix TEXT, retires BOOLEAN)), sweeps MAP(TEXT, STRUCT("order" BIGINT, done BOOLEAN)))'});

CREATE OR REPLACE TEMP VIEW rangefeed_partitions AS
  SELECT part, count(*) = max(number) AS unbroken, min(number) FILTER (NOT in_line) - 1 AS replaced,
    arg_max({start: start, ts: "checkpoint", timeline: coalesce(timeline, ''), loading: coalesce(loading, false), "tables": "tables", since: since, dropped: dropped}, number) AS last
  FROM (SELECT unnest(range(partitions)) AS part FROM read_json('sink.json'))
  LEFT JOIN rangefeed_manifests USING (part) GROUP BY part;

-- Partitions commit at their own pace. Only up to the slowest is every transaction whole.
SET VARIABLE as_of = (SELECT min(last.ts) FROM rangefeed_partitions);
SET VARIABLE files = (
  SELECT map(list("table"), list(paths)) FROM (
    SELECT "table", list(path) AS paths FROM (SELECT unnest(files, recursive := true) FROM rangefeed_manifests)
    ANTI JOIN (SELECT unnest(last.dropped) AS "table" FROM rangefeed_partitions) USING ("table") GROUP BY ALL));
-- A retired table may have been deleted.
SET VARIABLE kept = (
  SELECT list(path) FROM (SELECT unnest(map_values(getvariable('files')), recursive := true) AS path)
  ANTI JOIN (SELECT path FROM (SELECT unnest(files, recursive := true) FROM rangefeed_manifests)
    SEMI JOIN (SELECT unnest(map_entries(reloads), recursive := true) FROM rangefeed_manifests) ON key = "table" AND retires
    ANTI JOIN unnest(getvariable('present')::TEXT[]) AS present(path) USING (path)) USING (path));
-- A snapshot's rows have the timestamp at which their partition stood. A table has a state once each has had one, or a whole reload.
SET VARIABLE state_since = (
  SELECT map(list(name), list(ts)) FROM (
    SELECT name, max(ts) AS ts FROM (
      SELECT part, name, min("checkpoint") AS ts
      FROM (SELECT part, "checkpoint", unnest(flatten([l."tables" FOR l IN loads])) AS name FROM rangefeed_manifests
        UNION ALL SELECT part, "checkpoint", key FROM (SELECT part, "checkpoint", reloads, unnest(map_entries(sweeps), recursive := true) FROM rangefeed_manifests)
        WHERE done AND reloads[key]."order" = "order" AND reloads[key].prefix IS NULL) GROUP BY part, name)
    GROUP BY name HAVING count(*) = (SELECT count(*) FROM rangefeed_partitions)));
-- Each partition takes on a table at a checkpoint of its own. Only above the last is every transaction whole.
SET VARIABLE begun = (
  SELECT map(list(key), list(span)) FROM (
    SELECT key, {first: min(value), last: max(value)} AS span FROM (SELECT unnest(map_entries(last.since), recursive := true) FROM rangefeed_partitions)
    WHERE value <= getvariable('as_of') GROUP BY key HAVING count(*) = (SELECT count(*) FROM rangefeed_partitions)));
SET VARIABLE alike = (
  SELECT map(list(key), list(value)) FROM (SELECT key, value FROM (SELECT unnest(map_entries(last."tables"), recursive := true) FROM rangefeed_partitions)
    GROUP BY key, value HAVING count(*) = (SELECT count(*) FROM rangefeed_partitions)));
SET VARIABLE problem = coalesce(
  (SELECT min(CASE
    WHEN unbroken IS NULL THEN format('partition {} has not been loaded; run its sink', part)
    WHEN NOT unbroken THEN format('a manifest of partition {} is missing; put it back', part)
    WHEN replaced IS NOT NULL THEN format('manifest {} of partition {} is not the one that the next follows; put it back', replaced, part)
    WHEN last.loading THEN format('the snapshot of partition {} is unfinished; run its sink', part)
    WHEN last.start > getvariable('as_of') THEN format('partition {} began after the checkpoint of another; run them all to the same --until', part)
    END) FROM rangefeed_partitions),
  -- A restore of the cluster may have come between two timelines, unless a sink has since found all partitions' changes in it.
  (SELECT 'the cluster has restarted between the commits of two partitions, and may have been restored; run the sink of every partition'
    FROM rangefeed_partitions HAVING count(DISTINCT last.timeline) > 1
      AND getvariable('as_of') > (SELECT coalesce(max(all_held), 0) FROM rangefeed_manifests)),
  (SELECT 'the manifest that lists ' || min(path) || ' is missing; put it back'
    FROM unnest(getvariable('present')::TEXT[]) AS present(path) ANTI JOIN (SELECT unnest(files, recursive := true) FROM rangefeed_manifests) USING (path)
    WHERE NOT coalesce(list_contains(getvariable('under_way'), regexp_extract(path, '([^/]*)-[^-]*$', 1)), false)));

CREATE OR REPLACE MACRO rangefeed_files(name) AS CASE
  WHEN getvariable('problem') IS NOT NULL THEN error(getvariable('problem'))
  WHEN getvariable('files')[name] IS NULL THEN error('there is no table ' || name)
  WHEN getvariable('alike')[name] IS NULL
    THEN error('only some files of ' || name || ' have its new columns; run the sink of every partition with the same tables file')
  WHEN getvariable('begun')[name] IS NULL
    THEN error(name || ' was added after the checkpoint of some partition; run them all to the same --until')
  ELSE getvariable('files')[name] END;

CREATE OR REPLACE MACRO rangefeed_rows(name) AS TABLE FROM read_parquet(rangefeed_files(name)) WHERE ts <= getvariable('as_of');

-- A key that fits no table is kept in the files of the one whose prefix it has, and stays there when it gets its own.
CREATE OR REPLACE MACRO rangefeed_stray(misfit) AS coalesce(starts_with(misfit, 'no table'), false);

-- If the partitions began a table apart, its state at the last of those times stands for all that came before.
CREATE OR REPLACE MACRO rangefeed_start(name) AS getvariable('begun')[name]['last'];
CREATE OR REPLACE MACRO rangefeed_ragged(name) AS coalesce(getvariable('begun')[name]['first'] < rangefeed_start(name), false);
CREATE OR REPLACE MACRO rangefeed_changes(name) AS TABLE
  FROM rangefeed_rows(name) WHERE NOT rangefeed_ragged(name) OR ts > rangefeed_start(name)
  UNION ALL
  SELECT * REPLACE (rangefeed_start(name) AS ts, to_timestamp((rangefeed_start(name) >> 18) / 1000) AS time, 'row' AS op) FROM (
    FROM rangefeed_rows(name) WHERE rangefeed_ragged(name) AND ts <= rangefeed_start(name) AND getvariable('state_since')[name] <= rangefeed_start(name)
    QUALIFY row_number() OVER (PARTITION BY key, key_bytes ORDER BY ts DESC) = 1 AND op <> 'delete');

-- An edit replaces files in place, and DuckDB would round their columns to the types of the first. Only a value that
-- was a misfit can be rounded, so the files' footers are looked at after the misfits, of which fits is the verdict.
CREATE OR REPLACE MACRO rangefeed_unchanged(name, fits) AS (
  SELECT CASE WHEN bool_or(CASE WHEN fits THEN key = 'rangefeed.columns' AND decode(value) <> getvariable('alike')[name] END)
    THEN error('the columns of ' || name || ' have changed; run the sink of every partition, and read the macros again') ELSE true END
  FROM parquet_kv_metadata(rangefeed_files(name)));

-- The misfits are given as they were before the footers were looked at, even if their file is replaced while the rest is read.
CREATE OR REPLACE MACRO changes_with_misfits(name) AS TABLE
  WITH unfit AS MATERIALIZED (FROM rangefeed_changes(name) WHERE misfit IS NOT NULL)
  FROM (FROM rangefeed_changes(name) AS r
      ANTI JOIN unfit AS u ON u.ts = r.ts AND u.key IS NOT DISTINCT FROM r.key AND u.key_bytes IS NOT DISTINCT FROM r.key_bytes
    UNION ALL FROM unfit)
  WHERE rangefeed_unchanged(name, (SELECT count(*) >= 0 FROM unfit));

-- The misfits that no later version has replaced. Only a key that fitted no table can be settled by another table's row.
CREATE OR REPLACE MACRO misfits(name) AS TABLE
  FROM (FROM (FROM rangefeed_rows(name) WHERE misfit IS NOT NULL AND op <> 'delete') AS m
    ANTI JOIN rangefeed_rows(name) AS later
      ON later.key IS NOT DISTINCT FROM m.key AND later.key_bytes IS NOT DISTINCT FROM m.key_bytes AND later.ts > m.ts) AS m
  ANTI JOIN (SELECT key, key_bytes, ts, misfit FROM read_parquet(getvariable('kept')) WHERE ts <= getvariable('as_of')) AS later
    ON coalesce(encode(later.key), later.key_bytes) = CASE WHEN rangefeed_stray(m.misfit) THEN coalesce(encode(m.key), m.key_bytes) END
      AND (later.ts > m.ts OR later.ts = m.ts AND NOT rangefeed_stray(later.misfit));

-- A misfit has a null in the place of its amount, which a sum would pass over. Here and below the scan
-- raises the error too, since it may open a file that has been replaced since the checks.
CREATE OR REPLACE MACRO changes(name) AS TABLE
  FROM rangefeed_changes(name)
  WHERE rangefeed_unchanged(name, (SELECT CASE
    WHEN count(*) > 0 THEN error(format('{} changes do not fit, such as: {}; changes_with_misfits(''{}'') has them with nulls', count(*), min(misfit), name))
    ELSE true END FROM (SELECT misfit FROM rangefeed_changes(name) WHERE misfit IS NOT NULL AND NOT rangefeed_stray(misfit)
      UNION ALL SELECT misfit FROM misfits(name) WHERE rangefeed_stray(misfit))))
    AND CASE WHEN rangefeed_stray(misfit) THEN false
      WHEN misfit IS NOT NULL THEN error(format('some changes do not fit, such as: {}; changes_with_misfits(''{}'') has them with nulls', misfit, name))
      ELSE true END;

CREATE OR REPLACE MACRO state(name) AS TABLE
  FROM rangefeed_rows(name)
  WHERE rangefeed_unchanged(name, (SELECT CASE
    WHEN NOT coalesce(getvariable('state_since')[name] <= getvariable('as_of'), false)
      THEN error('the sink began without a snapshot, so it has only changes; reload the table, and then run them all to the same --until')
    WHEN count(*) > 0 THEN error(format('{} rows are in misfits(''{}''), such as: {}', count(*), name, min(misfit)))
    ELSE true END FROM misfits(name)))
  -- A table that was sent again may have two rows of one key and timestamp.
  QUALIFY CASE
    WHEN row_number() OVER (PARTITION BY key, key_bytes ORDER BY ts DESC) > 1 OR op = 'delete' OR rangefeed_stray(misfit) THEN false
    WHEN misfit IS NOT NULL THEN error(format('some rows are in misfits(''{}''), such as: {}', name, misfit))
    ELSE true END;
