package importer

import (
	"bytes"
	"errors"
	"testing"

	"github.com/parquet-go/parquet-go"
)

func TestADamagedDictionaryIsRefused(t *testing.T) {
	type row struct {
		Port string `parquet:"port,dict"`
	}
	var written bytes.Buffer
	must(t, parquet.Write(&written, []row{{"Rotterdam"}, {"Antwerp"}}))
	damaged := bytes.Replace(written.Bytes(), []byte("Rotterdam"), []byte("Rotterdim"), 1)
	file, err := parquet.OpenFile(bytes.NewReader(damaged), int64(len(damaged)), parquet.SkipPageIndex(true))
	must(t, err)
	if err := readGroup(file.RowGroups()[0], func(columns) error { return nil }); !errors.Is(err, parquet.ErrCorrupted) {
		t.Errorf("got %v, want a wrong checksum", err)
	}
}
