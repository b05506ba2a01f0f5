package importer

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
)

func (f *File) readParquet(emit emitter) (err error) {
	var done int
	defer func() {
		if cause := recover(); cause != nil { // The library panics on some damaged files, and so may an index that one gives.
			err = f.errorAt(done+1, fmt.Errorf("the file is damaged, or uses a part of Parquet that is not supported: %v", cause))
		}
	}()
	footer, err := readFooter(f.file, f.info.Size())
	if err != nil {
		return fmt.Errorf("it is not a whole Parquet file: %w", err)
	}
	if err := checkWritersTypes(footer); err != nil {
		return err
	}
	root, leaves := footer.schema()
	for _, group := range footer.RowGroups {
		err := readGroup(io.NewSectionReader(f.file, 0, f.info.Size()), group, leaves, func(c columns) error {
			value, err := c.appendObject(make([]byte, 0, 256), root)
			if done++; err != nil {
				return f.errorAt(done, err)
			}
			return emit(done, int64(float64(done)/float64(footer.NumRows)*float64(f.info.Size())), value)
		})
		if err != nil {
			return err
		}
	}
	if int64(done) != footer.NumRows {
		return fmt.Errorf("the file is damaged: it holds %d rows, but its footer says %d", done, footer.NumRows)
	}
	return nil
}

// readGroup visits each row of a group. Its values are valid only during the call.
func readGroup(file io.ReaderAt, group format.RowGroup, leaves []*node, visit func(columns) error) (err error) {
	chunks, row := make([]*chunkReader, len(leaves)), make(columns, len(leaves))
	for i, leaf := range leaves {
		chunks[i] = newChunkReader(file, &group.Columns[i].MetaData, leaf)
	}
	for left := group.NumRows; left > 0; left-- {
		for i, chunk := range chunks {
			if row[i], err = chunk.readRow(row[i][:0]); err == nil && left == 1 && !chunk.ended() {
				err = errors.New("it has more rows than its group")
			}
			if err != nil {
				return fmt.Errorf("a page of the column %q cannot be read: %w", group.Columns[i].MetaData.PathInSchema[0], err)
			}
		}
		if err := visit(row); err != nil {
			return err
		}
	}
	return nil
}

// columns holds one occurrence of a node of the schema: the values of each leaf below it.
type columns [][]parquet.Value

func (c columns) lacks(n *node) bool { return c[0][0].DefinitionLevel() < n.definition }

// appendField appends a node that may be optional or repeated.
func (c columns) appendField(out []byte, n *node) ([]byte, error) {
	if n.repeated {
		return c.appendRepeated(out, "[]", n, columns.appendValue)
	} else if c.lacks(n) {
		return append(out, "null"...), nil
	}
	return c.appendValue(out, n)
}

// appendValue appends one occurrence of a node.
func (c columns) appendValue(out []byte, n *node) ([]byte, error) {
	switch {
	case n.unsupported != nil:
		return nil, n.unsupported
	case n.scalar != nil:
		return n.scalar(out, c[0][0])
	case n.isMap:
		return c.appendRepeated(out, "{}", n.fields[0], columns.appendEntry)
	case n.isList && n.repeatsItsElement():
		return c.appendField(out, n.fields[0])
	case n.isList:
		return c.appendRepeated(out, "[]", n.fields[0], func(one columns, out []byte, wrapper *node) ([]byte, error) {
			return one.appendField(out, wrapper.fields[0])
		})
	}
	return c.appendObject(out, n)
}

func (c columns) appendObject(out []byte, n *node) (_ []byte, err error) {
	out = append(out, '{')
	for _, field := range n.fields {
		if out, err = appendName(out, field.name); err == nil {
			out, err = c[:field.leaves].appendField(out, field)
		}
		if c = c[field.leaves:]; err != nil {
			return nil, fmt.Errorf("field %q: %w", field.name, err)
		}
	}
	return append(out, '}'), nil
}

// appendEntry appends a map's key and value as a member of an object.
func (c columns) appendEntry(out []byte, entry *node) ([]byte, error) {
	key := entry.fields[0]
	name, err := c[:key.leaves].appendField(nil, key)
	if err == nil && name[0] != '"' {
		name, err = appendText(nil, name)
	}
	if err != nil {
		return nil, err
	}
	if out = append(append(out, name...), ':'); len(entry.fields) == 1 { // A map may have only keys.
		return append(out, "null"...), nil
	}
	return c[key.leaves:].appendField(out, entry.fields[1])
}

func (c columns) appendRepeated(out []byte, brackets string, n *node, appendOne func(columns, []byte, *node) ([]byte, error)) (_ []byte, err error) {
	rest, one := slices.Clone(c), slices.Clone(c)
	out = append(out, brackets[0])
	for len(rest[0]) > 0 && !rest.lacks(n) {
		for i, values := range rest {
			end := 1
			for end < len(values) && values[end].RepetitionLevel() > n.repetition {
				end++
			}
			one[i], rest[i] = values[:end], values[end:]
		}
		if out, err = appendOne(one, appendComma(out), n); err != nil {
			return nil, err
		}
	}
	return append(out, brackets[1]), nil
}
