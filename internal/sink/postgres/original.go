package postgres

// The progress names the transaction that wrote it, with its database and the start of its server. A dump is loaded by another
// transaction, a template is copied to another database, and a physical backup or a replica has another start.
// So while that name holds, nothing has been restored. Only a commit that was not synced can be lost without a new start.
const (
	writtenIn = `extract(epoch FROM pg_postmaster_start_time()) || '/' || (SELECT oid FROM pg_database WHERE datname = current_database()) || '/' ||
		nullif(current_setting('synchronous_commit'), 'off') || '/'`

	// writtenBy is added to a progress as it is stored. A row's xmin has only the low half of its transaction's id.
	writtenBy = `jsonb_build_object('written_by', ` + writtenIn + ` || pg_current_xact_id()::text::bigint % 4294967296)`
	// neverRestored is [sink.Progress.NeverRestored], for a row of the progress.
	neverRestored = `(progress->>'written_by' = ` + writtenIn + ` || xmin::text) IS TRUE`
)
