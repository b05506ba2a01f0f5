package postgres

import (
	"errors"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/rangefeed/rangefeed/internal/sink"
)

func answerTo(err error) string {
	classified := classify(err)
	_, refused := asRefusal(err)
	switch {
	case refused:
		return "refuses the change"
	case exceededSetting(err) != "":
		return "halves the statement"
	case errors.As(classified, new(*sink.LimitError)):
		return "halves the commit"
	case errors.Unwrap(classified) != nil:
		return "stops"
	}
	return "tries again"
}

func TestEachErrorOfPostgreSQLHasItsAnswer(t *testing.T) {
	for want, codes := range map[string]string{
		"refuses the change":   "09000 20000 21000 22003 23514 27000 2F005 38000 44000 54000 P0001",
		"halves the statement": "57014 53200 53400",
		"halves the commit":    "25P03 25P04",
		"stops":                "0A000 28P01 2BP01 3D000 3F000 42501 XX001 XX002",
		"tries again":          "08006 25006 40001 40P01 53100 53300 55P03 57P01 57P03 58030",
	} {
		for code := range strings.FieldsSeq(codes) {
			if got := answerTo(&pgconn.PgError{Code: code}); got != want {
				t.Errorf("at %s the sink %s, want that it %s", code, got, want)
			}
		}
	}
}
