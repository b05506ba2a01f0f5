package postgres

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/jackc/pgx/v5"

	"github.com/rangefeed/rangefeed/client"
)

// A bill takes back each change's previous value, which came from the table of rows. Without reading every row, only a second record
// of each key can show that this value is the one that the sink wrote, or that a key which seems new had none. That record is a seal:
// the hash by which the books count the key's version. A lane checks and replaces the seals of the keys whose changes it reads, and keeps
// their sum, which then stands for the sum of all rows. Seals can only say that the books balance. If they do not, the close reads every row.

// sliceRows is how many keys a lane passes in one transaction, for each lane that there is.
const sliceRows = 20_000

// A sealing is what a lane knows of its seals. They are those of the state at the lane's Through.
type sealing struct {
	// File is the one that they are in.
	File int64 `json:"file"`
	// Count and Sum are over all of them.
	Count int64 `json:"count"`
	Sum   wide  `json:"sum"`
	// Made is the checkpoint at which their making began, and Read that at which the last whole pass over the rows did. The first pass makes them.
	Made client.Timestamp `json:"made"`
	Read client.Timestamp `json:"read,omitempty"`
	// Pass is the one that is under way, if any.
	Pass *pass `json:"pass,omitempty"`
}

// A pass reads a lane's rows in the order of their keys, a slice at a time.
type pass struct {
	Began client.Timestamp `json:"began"`
	// Past is the last key that it has passed, as the database spells it, or nil. Keys counts those of all lanes.
	Past []byte `json:"past"`
	Keys int64  `json:"keys"`
}

func newSealing(file int64, now client.Timestamp) *sealing {
	return &sealing{File: file, Made: now, Pass: &pass{Began: now}}
}

// isWhole reports whether every row has its seal.
func (s *sealing) isWhole() bool { return s != nil && s.Read != 0 }

func (d *Destination) sealsOf(t *table) name {
	return d.own.plus(fmt.Sprintf("_seals_%08x", uint32(xxhash.Sum64String(t.Name))))
}

// createSeals gives the key the type and the collation that it has in the rows, so that both tables have one order.
func (d *Destination) createSeals(t *table) string {
	return fmt.Sprintf(`CREATE TABLE %[1]s WITH (fillfactor = 80) AS SELECT key, 0::bigint AS seal FROM %s WITH NO DATA;
		ALTER TABLE %[1]s ADD PRIMARY KEY (key); COMMENT ON TABLE %[1]s IS %[3]s`,
		d.sealsOf(t), t.rows, literal("The Rangefeed sink "+d.cfg.Name+" keeps a hash of each row of "+t.Name+" here. If this table is lost, the sink makes it again."))
}

// A sealer keeps one lane's seals of one table, within a transaction.
type sealer struct {
	*sealing
	conn    *pgx.Conn
	t       *table
	seals   name
	filter  string // SQL that selects the lane's keys.
	collate string // The clause that gives a key the rows' order.

	moved map[string]move
	// broken says that some version did not have its seal.
	broken bool
}

// A move takes a key from one seal to another. Zero stands for none.
type move struct{ was, now int64 }

// openSeals returns nil if the table has none. A sealing that is of another file is begun anew.
func (d *Destination) openSeals(ctx context.Context, conn *pgx.Conn, t *table, l *lane, now client.Timestamp) (*sealer, error) {
	s := &sealer{conn: conn, t: t, seals: d.sealsOf(t), filter: l.filter(t), moved: map[string]move{}}
	if found, err := exists(ctx, conn, s.seals); !found || err != nil {
		l.Seals = nil
		return nil, err
	}
	if _, err := conn.Exec(ctx, fmt.Sprintf(`LOCK TABLE %s IN ROW EXCLUSIVE MODE`, s.seals)); err != nil {
		return nil, err
	}
	var file int64
	err := conn.QueryRow(ctx, `SELECT pg_relation_filenode($1::text::regclass)::bigint, CASE attcollation WHEN 0 THEN '' ELSE 'COLLATE ' || attcollation::regcollation END
		FROM pg_attribute WHERE attrelid = $1::text::regclass AND attname = 'key'`, s.seals.String()).Scan(&file, &s.collate)
	if l.Seals == nil || l.Seals.File != file {
		l.Seals = newSealing(file, now)
	}
	s.sealing = l.Seals
	return s, err
}

func (s *sealer) keyLiteral(key []byte) string {
	return fmt.Sprintf(`%s %s`, s.t.keySQL(fmt.Sprintf(`decode('%x', 'hex')`, key)), s.collate)
}

// covers returns SQL that says whether a key of the lane has its seal yet.
func (s *sealer) covers() string {
	switch {
	case s.isWhole():
		return "true"
	case s.Pass.Past == nil:
		return "false"
	}
	return fmt.Sprintf("(key <= %s) IS TRUE", s.keyLiteral(s.Pass.Past))
}

// note takes a change, with the hashes of the key's previous version and of its new one.
func (s *sealer) note(key []byte, was, now int64) {
	m, again := s.moved[string(key)]
	if !again {
		m.was = was
	} else if m.now != was {
		s.broken = true
	}
	s.moved[string(key)] = move{m.was, now}
}

// flush checks and replaces the seals of the changes that have been noted. The comparisons are no equalities, which keeps the planner from joining by a scan.
func (s *sealer) flush(ctx context.Context) error {
	defer clear(s.moved)
	if len(s.moved) == 0 || s.broken {
		return nil
	}
	var keys [][]byte
	var was, now []int64
	for _, key := range slices.Sorted(maps.Keys(s.moved)) {
		m := s.moved[key]
		keys, was, now = append(keys, []byte(key)), append(was, m.was), append(now, m.now)
		if s.Sum = s.Sum.plus(wideOf(m.now)).minus(wideOf(m.was)); m.now != 0 {
			s.Count++
		}
		if m.was != 0 {
			s.Count--
		}
	}
	var matched int
	err := s.conn.QueryRow(ctx, fmt.Sprintf(`WITH c AS (SELECT %[2]s %[3]s AS key, was, now FROM unnest($1::bytea[], $2::bigint[], $3::bigint[]) c (key, was, now)),
		u AS (UPDATE %[1]s s SET seal = now FROM c WHERE s.key = ANY(ARRAY[c.key]) AND s.seal # was = 0 AND was <> 0 AND now <> 0 RETURNING 1),
		d AS (DELETE FROM %[1]s s USING c WHERE s.key = ANY(ARRAY[c.key]) AND s.seal # was = 0 AND was <> 0 AND now = 0 RETURNING 1),
		i AS (INSERT INTO %[1]s SELECT key, now FROM c WHERE was = 0 AND now <> 0 ON CONFLICT DO NOTHING RETURNING 1)
		SELECT count(*) FROM (TABLE u UNION ALL TABLE d UNION ALL TABLE i
			UNION ALL SELECT 1 FROM c WHERE was = 0 AND now = 0 AND (SELECT true FROM %[1]s WHERE key = c.key) IS NULL) matched`,
		s.seals, s.t.decodedKey(), s.collate), pgx.QueryExecModeDescribeExec, keys, was, now).Scan(&matched)
	s.broken = matched != len(keys)
	return err
}

// readSlice takes the pass one slice further, over the state at through. It makes the slice's seals, or else compares them with its rows.
func (s *sealer) readSlice(ctx context.Context, through client.Timestamp, keys int) error {
	within := "true"
	if s.Pass.Past != nil {
		within = "key > " + s.keyLiteral(s.Pass.Past)
	}
	var last []byte
	err := s.conn.QueryRow(ctx, fmt.Sprintf(`SELECT key FROM %s WHERE %s ORDER BY key OFFSET %d LIMIT 1`, s.t.rows, within, keys-1), pgx.QueryExecModeDescribeExec).Scan(&last)
	if err == nil {
		last = notNull(last)
		within += " AND key <= " + s.keyLiteral(last)
	} else if !errors.Is(err, pgx.ErrNoRows) {
		return err
	}
	within += " AND " + s.filter
	b := balanceOf(s.t)
	rows := fmt.Sprintf(`SELECT key, %s AS seal FROM (%s) state`, hashOf(b.columns(), ownName), s.t.stateWhere(b.columns(), through.String(), within))
	const sum = `SELECT count(*), coalesce(sum(seal), 0) FROM `
	if s.isWhole() {
		err = s.conn.QueryRow(ctx, fmt.Sprintf(`SELECT EXISTS (%s (%s) r EXCEPT %[1]s %[3]s WHERE %s)`, sum, rows, s.seals, within), pgx.QueryExecModeExec).Scan(&s.broken)
	} else if _, err = s.conn.Exec(ctx, fmt.Sprintf(`DELETE FROM %s WHERE %s`, s.seals, within)); err == nil {
		var count int64
		var made wide
		// A key that the state has twice counts twice, so that the sum is that of the state.
		err = s.conn.QueryRow(ctx, fmt.Sprintf(`WITH r AS (%s), made AS (INSERT INTO %s TABLE r ON CONFLICT DO NOTHING) %s r`, rows, s.seals, sum), pgx.QueryExecModeExec).Scan(&count, &made)
		s.Count, s.Sum = s.Count+count, s.Sum.plus(made)
	}
	if s.Pass.Past, s.Pass.Keys = last, s.Pass.Keys+int64(keys); last == nil {
		s.Read, s.Pass = s.Pass.Began, nil
	}
	return err
}
