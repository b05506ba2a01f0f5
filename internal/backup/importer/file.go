package importer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/rangefeed/rangefeed/internal/change"
)

// The formats that a file may have.
const (
	JSONLines = "jsonl"
	CSV       = "csv"
	Parquet   = "parquet"
)

// A row is what one record of the file becomes.
type row struct {
	key, value []byte
	// place is the line on which the record begins or, in Parquet, its number. Both count from 1.
	place int
}

func (r row) size() uint64 { return uint64(len(r.key) + len(r.value)) }

func sizeOf(batch []row) (size uint64) {
	for _, r := range batch {
		size += r.size()
	}
	return size
}

func keysOf(batch []row) [][]byte {
	keys := make([][]byte, len(batch))
	for i, r := range batch {
		keys[i] = r.key
	}
	return keys
}

// An emitter takes each record as JSON, which it may keep, and how far the file has been read.
type emitter func(place int, offset int64, value []byte) error

// each reads the file from its start. It tells progress how many of the file's bytes each row took.
func (f *File) each(ctx context.Context, progress func(uint64), visit func(row) error) error {
	var decoder jsontext.Decoder
	var reached int64
	read := map[string]func(emitter) error{JSONLines: f.readJSONLines, CSV: f.readCSV, Parquet: f.readParquet}[f.options.Format]
	err := read(func(place int, offset int64, value []byte) error {
		if err := ctx.Err(); err != nil {
			return err
		}
		r, err := f.parse(&decoder, value)
		if err != nil {
			return f.errorAt(place, err)
		}
		progress(uint64(offset - reached))
		r.place, reached = place, offset
		return visit(r)
	})
	if now, statErr := f.file.Stat(); statErr != nil {
		return statErr
	} else if changed(f.info, now) {
		return errFileChanged
	}
	return err
}

var errFileChanged = errors.New("the file changed while it was being read: run the command again once it is complete")

func changed(a, b os.FileInfo) bool { return a.Size() != b.Size() || !a.ModTime().Equal(b.ModTime()) }

func (f *File) describe(place int) string {
	if f.options.Format == Parquet {
		return fmt.Sprint("row ", place)
	}
	return fmt.Sprint("line ", place)
}

func (f *File) errorAt(place int, err error) error {
	return fmt.Errorf("%s: %w", f.describe(place), err)
}

var errNotUTF8 = errors.New("the text is not UTF-8, and may be Latin-1 or Windows-1252: save the file as UTF-8")

// compact checks that a record is one JSON object, and drops the space between its tokens.
func compact(value *jsontext.Value) error {
	if !utf8.Valid(*value) {
		return errNotUTF8
	}
	if err := value.Format(jsontext.PreserveRawStrings(true)); err != nil {
		return fmt.Errorf("it is not one whole JSON object, as each line must be: %w", err)
	} else if value.Kind() != '{' {
		return errors.New("it is not a JSON object: put one object on each line")
	}
	return nil
}

// parse checks a record, and finds its key.
func (f *File) parse(d *jsontext.Decoder, value jsontext.Value) (row, error) {
	if f.options.Format != CSV { // Its objects have only names and cells that were checked as they were quoted.
		if err := compact(&value); err != nil {
			return row{}, err
		}
	}
	id, err := field(d, value, f.options.Key)
	r := row{key: append([]byte(f.options.Prefix), id...), value: value}
	switch {
	case err != nil:
		return row{}, err
	case id == "":
		return row{}, fmt.Errorf("the key field %q is empty", f.options.Key)
	case len(r.key) > change.MaxKeyBytes:
		return row{}, fmt.Errorf("the key has %d bytes, and the limit is %d", len(r.key), change.MaxKeyBytes)
	case len(value) > change.MaxValueBytes:
		return row{}, fmt.Errorf("the value has %d bytes, and the limit is %d", len(value), change.MaxValueBytes)
	}
	return r, nil
}

// field returns the text of an object's member, which must be a string or a number.
func field(d *jsontext.Decoder, object []byte, name string) (string, error) {
	d.Reset(bytes.NewBuffer(object))
	var others []string
	_, err := d.ReadToken()
	for ; err == nil && d.PeekKind() == '"'; err = d.SkipValue() {
		token, err := d.ReadToken()
		if err != nil {
			return "", err
		}
		if member := token.String(); member != name {
			others = append(others, member)
			continue
		}
		if kind := d.PeekKind(); kind == 'n' {
			return "", fmt.Errorf("the key field %q is empty or null, and must be a string or a number", name)
		} else if kind != '"' && kind != '0' {
			return "", fmt.Errorf("the key field %q must be a string or a number", name)
		}
		token, err = d.ReadToken()
		return token.String(), err
	}
	return "", errors.Join(err, fmt.Errorf("there is no field %q, only %.40q", name, others))
}

// appendText appends a JSON string. Unlike jsontext, it names the likely cause of bad text.
func appendText[T string | []byte](out []byte, text T) ([]byte, error) {
	out, err := jsontext.AppendQuote(out, text)
	if err != nil {
		return nil, errNotUTF8
	}
	return out, nil
}

// appendComma appends a comma, unless an object or an array has just begun.
func appendComma(out []byte) []byte {
	if last := out[len(out)-1]; last == '{' || last == '[' {
		return out
	}
	return append(out, ',')
}

// appendName begins an object's next member.
func appendName(out []byte, name string) ([]byte, error) {
	out, err := appendText(appendComma(out), name)
	return append(out, ':'), err
}
