package main

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"path/filepath"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/backup/importer"
)

func init() { register(newImport) }

var importFormats = map[string]string{
	".jsonl": importer.JSONLines, ".ndjson": importer.JSONLines, ".json": importer.JSONLines,
	".csv": importer.CSV, ".tsv": importer.CSV, ".parquet": importer.Parquet,
}

func newImport() *cobra.Command {
	cmd := &cobra.Command{
		Use: "import FILE", Short: "Load a file of JSON lines, CSV or Parquet", Args: cobra.ExactArgs(1),
		Long: `Write each row of a file as a JSON value, under --prefix followed by its field --key.
The rows are written in many small transactions, so they appear in the feed.
A key that has another value, or was deleted, is left alone unless you give --existing overwrite.

The whole file is checked first, and nothing is written if a row is bad.
If the command is interrupted, run it again: it skips the rows that are there.`,
		Example: `  rangefeed import loads.jsonl --key id --prefix load/
  rangefeed import rates.csv --key lane --prefix rate/ --delimiter ';'
  rangefeed import invoices.tsv --key id --prefix invoice/ --columns id,amount,paid --escapes mysql`,
	}
	var o importer.Options
	flags, f := newAdminFlags(cmd), cmd.Flags()
	f.StringVar(&o.Key, "key", "", "the `FIELD` or column that holds each row's key (required)")
	f.StringVar(&o.Prefix, "prefix", "", "put `P` before every key")
	f.StringVar(&o.Format, "format", "", "the file's `FORMAT`: jsonl, csv or parquet (default: by its name)")
	f.BoolVar(&o.KeepLast, "keep-last", false, "where rows have the same key, import the last instead of refusing the file")
	delimiter := f.String("delimiter", "", "the `CHARACTER` between the cells of CSV, or \\t (default: a comma, or a tab in a .tsv file)")
	f.StringVar(&o.Quotes, "quotes", "", "what double quotes `MEAN` in CSV: csv, if they enclose cells, or text (default: csv with commas or semicolons; a cell in doubt is refused)")
	f.StringVar(&o.Escapes, "escapes", "", "whose `ESCAPES` the backslashes of CSV are: postgres (its text format), mysql, spark or none (default: none; a cell in doubt is refused)")
	f.StringArrayVar(&o.Nulls, "null", nil, "a `CELL` of CSV that stands for null, as the file has it; may be repeated (default: an empty cell without quotes, or \\N among escapes)")
	f.StringSliceVar(&o.Columns, "columns", nil, "the `NAMES` of the columns, with commas between, for CSV that has no header")
	f.StringVar(&o.Existing, "existing", "", "`WHAT` to do with keys that have another value or were deleted: keep or overwrite (default: keep them, and exit with an error)")
	f.BoolVar(&o.TrustRecord, "trust-record", false, "state once, after an upgrade or a disaster, that no row of an import which the cluster has not recorded was deleted")
	require(cmd, "key")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if err := chooseImportFormat(cmd, &o, args[0], *delimiter); err != nil {
			return err
		}
		if o.Existing != "" && o.Existing != importer.Keep && o.Existing != importer.Overwrite {
			return usageErrorf("--existing must be keep or overwrite")
		}
		o.Log = slog.Default()
		file, err := importer.Open(cmd.Context(), args[0], o)
		if err != nil {
			return unlessInterrupted(cmd, fmt.Errorf("nothing was imported: %w", err))
		}
		defer file.Close()
		done := make(chan error, 1)
		go func() { done <- flags.writeImport(file) }()
		select {
		case err = <-done:
		case <-cmd.Context().Done(): // Some of the client's waits ignore the context.
			err = cmd.Context().Err()
		}
		if refusal, ok := errors.AsType[*client.AdminError](err); ok && refusal.Status == http.StatusForbidden || status.Code(err) == codes.PermissionDenied {
			return fmt.Errorf("%w; give import an admin's certificate with --certs", err)
		} else if err != nil {
			return unlessInterrupted(cmd, err)
		}
		return nil
	}
	return cmd
}

func chooseImportFormat(cmd *cobra.Command, o *importer.Options, path, delimiter string) error {
	extension := strings.ToLower(filepath.Ext(path))
	switch o.Format = cmp.Or(o.Format, importFormats[extension]); o.Format {
	case importer.JSONLines, importer.Parquet:
		return refuseUnused(cmd, "unless the file is CSV", "delimiter", "quotes", "escapes", "null", "columns")
	case importer.CSV:
		if delimiter == `\t` || delimiter == "" && extension == ".tsv" {
			delimiter = "\t"
		}
		characters := []rune(cmp.Or(delimiter, ","))
		if len(characters) != 1 || strings.ContainsAny(delimiter, "\"\r\n") {
			return usageErrorf("--delimiter must be one character, and not a quote or a line break")
		}
		if o.Quotes != "" && o.Quotes != importer.QuotesEnclose && o.Quotes != importer.QuotesAreText {
			return usageErrorf("--quotes must be csv or text")
		}
		if !slices.Contains([]string{"", importer.NoEscapes, importer.PostgresEscapes, importer.MySQLEscapes, importer.SparkEscapes}, o.Escapes) {
			return usageErrorf("--escapes must be postgres, mysql, spark or none")
		}
		if cmd.Flags().Changed("columns") && len(o.Columns) == 0 {
			return usageErrorf("--columns must name the columns")
		}
		o.Delimiter = characters[0]
		return nil
	}
	return usageErrorf("give --format jsonl, csv or parquet for %s, and unpack it first if it is compressed", path)
}

func (f adminFlags) writeImport(file *importer.File) error {
	db, err := f.openKV(f.cmd.Context())
	if err != nil {
		return err
	}
	defer db.Close()
	return f.runQuietly(func(admin *client.Admin) error {
		r, err := file.Write(f.cmd.Context(), db, admin)
		if errors.Is(err, importer.ErrUndecided) || errors.Is(err, importer.ErrTooEarlyToTrust) {
			return err
		} else if err != nil {
			return fmt.Errorf("the import is unfinished, and the same command resumes it: %w", err)
		}
		count := func(n uint64) string { return humanize.Comma(int64(n)) }
		var leftOut string
		if r.Superseded > 0 {
			leftOut = fmt.Sprintf(", %s left out for a later row with the same key", count(r.Superseded))
		}
		if r.Kept > 0 {
			leftOut += fmt.Sprintf(", %s left out for another value or a deletion", count(r.Kept))
		}
		return f.print(f.cmd, r, "Rows in the file: %s. Of those, %s written (%s over another value), %s already there%s.",
			count(r.Rows), count(r.Written), count(r.Replaced), count(r.Unchanged), leftOut)
	})
}
