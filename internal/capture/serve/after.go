package serve

import (
	"encoding/base64"
	"net/http"
	"strconv"
	"strings"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/internal/change"
	"github.com/rangefeed/rangefeed/internal/httpapi"
	"github.com/rangefeed/rangefeed/internal/timestamp"
)

// afterHeader names the last change that a resuming reader has had. It is no parameter, since earlier
// nodes would refuse that. They send those changes again, which does no harm.
const afterHeader = "Rangefeed-After"

func afterOf(r *http.Request, p *httpapi.Params) change.Position {
	text := r.Header.Get(afterHeader)
	if text == "" {
		return change.Position{}
	}
	number, encoded, _ := strings.Cut(text, " ")
	ts, errTS := strconv.ParseUint(number, 10, 64)
	key, errKey := base64.StdEncoding.DecodeString(encoded)
	if errTS != nil || errKey != nil || len(key) == 0 {
		p.Fail("%s must be the last change's ts, a space, and its key in base64", afterHeader)
	}
	return change.Position{TS: timestamp.TS(ts), Key: key}
}

// skip takes the changes that the reader has had off the front of b, and returns their sum.
// By that sum the reader can tell that the cluster still holds exactly what it was sent.
func (f *feed) skip(b *client.Batch) (skipped change.Sum) {
	for len(b.Changes) > 0 && !f.req.after.Before(b.Changes.First()) {
		var r change.Record
		if r, b.Changes = b.Changes.Cut(); len(b.Before) > 0 {
			_, b.Before = b.Before.Cut()
		}
		skipped.Add(r)
	}
	return skipped
}
