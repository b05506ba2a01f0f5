//go:build integration

package integration

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/rangefeed/rangefeed/client"
	"github.com/rangefeed/rangefeed/integration/outside"
	"github.com/rangefeed/rangefeed/internal/sink"
	"github.com/rangefeed/rangefeed/internal/sink/opensearch"
	"github.com/rangefeed/rangefeed/internal/sink/tables"
)

type openSearchSystem struct{ *outside.OpenSearch }

func startOpenSearch(t testing.TB) openSearchSystem {
	return openSearchSystem{outside.StartOpenSearch(t)}
}

// declare puts an index template that gives fields of "value" their types.
func (o openSearchSystem) declare(t testing.TB, name, fields string) {
	eventually(t, "OpenSearch takes the template", func() error { // It answers 429 while an earlier story's garbage fills its heap.
		return o.call("PUT", "/_index_template/for_"+strings.Trim(name, "*"), []byte(`{"index_patterns":["`+name+`-storage"],"template":{"mappings":{"properties":{"value":{"properties":{`+fields+`}}}}}}`), nil)
	})
}

func (o openSearchSystem) flags(name string) []string {
	return []string{"opensearch", "--url", o.URL, "--index", name}
}

func (o openSearchSystem) destination(t testing.TB, name string) sink.Destination {
	d, err := opensearch.New(opensearch.Config{URL: o.URL, Tables: tables.Default(name)})
	must(t, err)
	return d
}

// unfitField must be declared for an index to refuse unfit. Otherwise it takes every value.
const unfitField = `"unfit":{"type":"long"}`

func (openSearchSystem) unfit() []byte { return []byte(`{"unfit":{}}`) }

func (o openSearchSystem) call(method, path string, body []byte, out any) error {
	req, err := http.NewRequest(method, o.URL+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	req.Header.Set("Content-Type", "application/json")
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	answer, err := io.ReadAll(resp.Body)
	if err != nil || resp.StatusCode >= 300 {
		return errors.Join(err, fmt.Errorf("%s %s: %s: %.300s", method, path, resp.Status, answer))
	}
	if out == nil {
		return nil
	}
	return json.Unmarshal(answer, out)
}

func (o openSearchSystem) read(t testing.TB, name string) contents {
	must(t, o.call("POST", "/"+name+"/_refresh", nil, nil))
	rows := map[string]string{}
	path, body := "/"+name+"/_search?scroll=1m", []byte(`{"size":10000,"sort":["_doc"]}`)
	for {
		var page struct {
			Scroll string `json:"_scroll_id"`
			Hits   struct {
				Hits []struct {
					Source struct {
						Key       *string
						KeyBase64 []byte `json:"key_base64"`
						Value     json.RawMessage
					} `json:"_source"`
				}
			}
		}
		must(t, o.call("POST", path, body, &page))
		if len(page.Hits.Hits) == 0 {
			// OpenSearch allows only 500 at a time, which a test that polls would soon have used up.
			must(t, o.call("DELETE", "/_search/scroll", fmt.Appendf(nil, `{"scroll_id":%q}`, page.Scroll), nil))
			return contents{rows: rows}
		}
		for _, hit := range page.Hits.Hits {
			rows[string(either(hit.Source.Key, hit.Source.KeyBase64))] = string(hit.Source.Value)
		}
		path, body = "/_search/scroll", fmt.Appendf(nil, `{"scroll":"1m","scroll_id":%q}`, page.Scroll)
	}
}

// isBulkOfChanges tells those from the bulks of the sink's own documents.
func isBulkOfChanges(r *http.Request) bool {
	return strings.HasSuffix(r.URL.Path, "/_bulk") && !r.URL.Query().Has("pipeline")
}

func TestOpenSearch(t *testing.T) {
	t.Parallel()
	o := startOpenSearch(t)

	t.Run("ReplayDoesNotReviveADocumentAfterItsDeleteIsForgotten", func(t *testing.T) {
		h := takeOver(t, o.destination(t, "revive"), "only")
		must(t, o.call("PUT", "/revive-storage/_settings", []byte(`{"index.gc_deletes":"1ms"}`), nil))
		must(t, h.apply(10, put(10, "gone", `{}`)), h.apply(20, del(20, "gone")))
		// The control: a real delete, which the same late write does undo.
		const control = "/revive-storage/_doc/control?version_type=external&version="
		must(t, o.call("PUT", control+"10", []byte(`{}`), nil), o.call("DELETE", control+"20", nil, nil))
		eventually(t, "OpenSearch forgets the real delete", func() error { return o.call("PUT", control+"10", []byte(`{}`), nil) })

		must(t, h.apply(30, put(10, "gone", `{}`)))
		sameRows(t, o.read(t, "revive").rows, nil)
	})

	t.Run("SlowNumeralIsRefusedOnlyInAFieldThatWouldParseIt", func(t *testing.T) {
		o.declare(t, "numerals", `"size":{"type":"unsigned_long"},"in.n":{"type":"long"}`)
		h := takeOver(t, o.destination(t, "numerals"), "only")
		digits := `"0.` + strings.Repeat("1", 20_000) + `"`
		want := map[string]string{"a": `{"in":{"n":1}}`, "d": `{"text":` + digits + `,"in":{"n":1e-20000}}`}
		h.setAside = true
		must(t, h.apply(10, put(10, "a", want["a"]), put(10, "b", `{"in":[{"n":`+digits+`}]}`), put(10, "c", `{"size":1e-20000}`), put(10, "d", want["d"])))
		for _, digit := range []string{"\u0661", `\u0661`, `\u0031`} {
			must(t, h.apply(20, put(20, digit, `{"in":{"n":"0.`+strings.Repeat(digit, 20_000)+`"}}`)))
		}
		sameRows(t, o.read(t, "numerals").rows, want)
	})

	// A proxy stands for the pipeline, since this OpenSearch has no processors.
	t.Run("PipelineThatRemovesTheTimestampStopsTheSink", func(t *testing.T) {
		target, err := url.Parse(o.URL)
		must(t, err)
		direct := httputil.NewSingleHostReverseProxy(target)
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			body = regexp.MustCompile(`"ts":"\d+",`).ReplaceAll(body, nil)
			r.Body, r.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
			direct.ServeHTTP(w, r)
		}))
		defer proxy.Close()
		d, err := opensearch.New(opensearch.Config{URL: proxy.URL, Tables: tables.Default("stripped")})
		must(t, err)
		h := takeOver(t, d, "only")
		must(t, h.apply(5, put(20, "a", `{"n":2}`)))
		if err := h.apply(20, put(10, "a", `{"n":1}`)); err == nil || !strings.Contains(err.Error(), "ingest pipelines") {
			t.Errorf("an older version has replaced a newer, and the commit ended with %v", err)
		}
	})

	// A proxy stands for a final pipeline, which no request can turn off, that takes only documents with a key.
	t.Run("PipelineThatRejectsTheSinksOwnDocumentSaysWhatToDo", func(t *testing.T) {
		target, err := url.Parse(o.URL)
		must(t, err)
		direct := httputil.NewSingleHostReverseProxy(target)
		var rejecting atomic.Bool
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			if r.Body = io.NopCloser(bytes.NewReader(body)); rejecting.Load() && bytes.Contains(body, []byte("~reached:")) {
				const stored = `{"index":{"_index":"piped_a-storage","status":200,"result":"updated"}},`
				_, _ = io.WriteString(w, `{"items":[`+strings.Repeat(stored, bytes.Count(body, []byte("piped_a")))+
					`{"index":{"_index":"piped_b-storage","status":400,"error":{"type":"illegal_argument_exception","reason":"field [key] not present as part of path [key]"}}}]}`)
				return
			}
			direct.ServeHTTP(w, r)
		}))
		defer proxy.Close()
		d := o.table(t, proxy.URL, "piped_a: {prefix: a/}, piped_b: {prefix: b/}")
		h := takeOver(t, d, "first")
		rejecting.Store(true)
		if err := h.apply(10, put(10, "b/1", `{}`)); err == nil || !strings.Contains(err.Error(), "piped_b-storage") || !strings.Contains(err.Error(), "whose id begins with ~") {
			t.Errorf("the commit has ended with %v", err)
		}
		rejecting.Store(false)
		must(t, takeOver(t, d, "second").apply(20))
		sameRows(t, o.read(t, "piped_b").rows, map[string]string{"b/1": `{}`})
	})

	// A request has passed its alias by the time that it waits for a shard. Here that is a replica, which one node cannot have.
	t.Run("RequestOfAnEarlierCopyThatIsAlreadyInsideOverwritesNothing", func(t *testing.T) {
		var bulks atomic.Int32
		answered := make(chan struct{})
		target, err := url.Parse(o.URL)
		must(t, err)
		direct := httputil.NewSingleHostReverseProxy(target)
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if isBulkOfChanges(r) && bulks.Add(1) == 3 { // The second try of the replay.
				r.URL.RawQuery += "&wait_for_active_shards=all"
				defer close(answered)
			}
			direct.ServeHTTP(w, r)
		}))
		defer proxy.Close()
		copyWith := func(url, columns string) *hand {
			set, err := tables.Parse([]byte(outside.Sparse(`tables: {inside: {prefix: "", columns: {` + columns + `}}}`)))
			must(t, err)
			d, err := opensearch.New(opensearch.Config{URL: url, Tables: set, ColumnsInPlace: true})
			must(t, err)
			return takeOver(t, d, columns)
		}
		change := put(10, "a", `{"old":1,"new":2}`)
		earlier := copyWith(proxy.URL, "old: bigint")
		must(t, earlier.apply(5, change), earlier.Write(t.Context(), []client.Change{change}))
		eventually(t, "the request waits for its shard", func() error {
			var found struct{ Tasks []any }
			must(t, o.call("GET", "/_tasks?group_by=none&actions=indices:data/write/bulk%5Bs%5D", nil, &found))
			return errors.Join(atLeast(int(bulks.Load()), 3), atLeast(len(found.Tasks), 1))
		})
		must(t, copyWith(o.URL, "old: bigint, new: bigint").apply(10, change))
		must(t, o.call("PUT", "/inside-storage/_settings", []byte(`{"index.number_of_replicas":0}`), nil))
		<-answered
		_ = earlier.Flush(t.Context()) // Whatever it tries next has ended too.
		sameRows(t, o.cells(t, "inside", "new"), map[string]string{"a": "2"})
	})

	t.Run("DocumentThatWasWrittenAgainStillTakesOnlyLaterVersions", func(t *testing.T) {
		h := takeOver(t, o.destination(t, "again"), "only")
		for range 4 {
			must(t, h.apply(5, put(10, "a", `{"n":10}`), put(10, "b", `{"n":10}`)))
		}
		must(t, h.apply(5, put(12, "a", `{"n":12}`), put(11, "a", `{"n":11}`), put(11, "b", `{"n":11}`), del(12, "b")))
		must(t, h.apply(5, put(11, "a", `{"n":11}`), put(11, "b", `{"n":11}`)))
		sameRows(t, o.read(t, "again").rows, map[string]string{"a": `{"n":12}`})
	})

	t.Run("IndexThatKeepsOnlyPartsOfItsDocumentsIsRefused", func(t *testing.T) {
		for name, source := range map[string]string{"lean": `{"includes":["key","value","rangefeed"]}`, "trimmed": `{"excludes":["value.total"]}`, "bare": `{"enabled":false}`} {
			template := fmt.Appendf(nil, `{"index_patterns":["%s-storage"],"template":{"mappings":{"_source":%s}}}`, name, source)
			must(t, o.call("PUT", "/_index_template/"+name, template, nil))
			w, _, err := o.destination(t, name).Open(t.Context(), sink.Session{Name: "byhand", Partition: client.Partition{Of: 1}, Admit: func(sink.Progress) error { return nil }})
			if err == nil {
				w.Close()
			}
			if err == nil || !strings.Contains(err.Error(), "restricts _source") {
				t.Errorf("with the source %s, the sink says %v", source, err)
			}
		}
	})

	// An earlier release took such an index, in which a replay could not tell a later document from a stranger's.
	t.Run("IndexInUseWhoseSourceLacksItsTimestampsIsRefused", func(t *testing.T) {
		d := o.destination(t, "untimed")
		progress, err := json.Marshal(map[string]any{"rangefeed": sink.Progress{Version: sink.ProgressVersion, Schema: d.Needs().Schema}})
		must(t, err, o.call("PUT", "/untimed-storage", []byte(`{"aliases":{"untimed":{"filter":{"term":{"deleted":false}}}},
			"mappings":{"_source":{"excludes":["ts"]},"properties":{"@words":{"type":"text"},"rangefeed":{"type":"object","enabled":false}}}}`), nil))
		must(t, o.call("PUT", "/untimed-storage/_doc/~progress:byhand.0", progress, nil))
		refusesToOpen(t, d, "restricts _source")
	})

	for title, story := range map[string]func(*testing.T, openSearchSystem){
		"DocumentsThatWereDeletedOrReplacedAreWrittenAgain": deletedOrReplacedDocuments,
		"AliasThatShowsMoreThanTheTableIsRefused":           sharedAlias,
		"AsynchronousTranslogIsRefused":                     asynchronousTranslog,
		"NewColumnIsFilledFromThePrimaries":                 laggingReplica,
		"ProgressFromBeforeATableHasAWayForward":            progressFromBeforeATable,
		"ChangeThatAPipelineKeepsFromItsDocumentIsNoWrite":  divertingPipelines,
		"ReplicaThatHasJustBeenPromotedIsNotSetBack":        promotedReplica,
		"TextThatLooksLikeADateFixesNoType":                 textLikeADate,
		"BulksThatRaceForAMappingLoseNoDocument":            racingBulks,
		"BulksShrinkToALimitOnRequests":                     limitOnRequests,
		"FieldHasATypeOnlyOnceItHasAColumn":                 undeclaredFields,
		"EarlierBuildsAreKeptFromANewIndex":                 requiresWords,
		"NoValueIsHiddenFromDeclaredFields":                 unparsableBesideDeclared,
		"DynamicValueTakesOrRefusesEachShape":               shapesInADynamicValue,
		"TemplateKeepsItsDefaultFields":                     usersDefaultFields,
		"NoShapeOfJSONIsRefused":                            everyShape,
		"TemplateGivesTypesToJustTheFieldsThatItDeclares":   declaredInATemplate,
		"AnswerThatCannotChangeStopsTheSink":                lastingAnswers,
		"BulksShrinkToALimitOnMemory":                       limitOnMemory,
		"NoQueryPassesOverAFieldWithoutAType":               guardedFields,
		"FieldsThatAllHaveTypesNeedNoGuard":                 needlessGuards,
		"NestedObjectsHaveGuards":                           nestedGuards,
		"GuardsLeaveRoomForColumns":                         crowdedGuards,
		"ExistsOfAJSONColumnFails":                          guardedColumns,
		"UnindexedFieldHasNoWords":                          unindexedFields,
		"SearchOfTwoIndexesLeavesNeitherOut":                twoIndexes,
		"CuredLettersLeaveRoomForThoseOfAFill":              curedLettersInOpenSearch,
		"DocumentThatAPipelineFailsIsRefused":               failingPipeline,
		"RestoredCopyTurnsNoChangeIntoALetter":              restoredCopy,
		"ResendMendsDocumentsThatWereReplaced":              resendOverReplaced,
		"QuickCorrectionsLeaveNoLetter":                     quickCorrections,
		"FirstWholeNumberCutsOffNoFraction":                 firstWholeNumber,
		"PatternOfTwoNamesMeetsAGuard":                      patternsOfTwoNames,
		"PatternAmongAThousandNamesMeetsAGuard":             aThousandNames,
		"TableAnswersOnlyOnceEveryPartitionHasLoadedIt":     answersOnlyWhenLoaded,
		"KeywordHasALongText":                               longKeyword,
		"ColumnAnswersOnlyOnceEveryPartitionHasFilledIt":    answersOnlyWhenFilled,
		"ColumnThatIsGivenUpLeavesNoIndexBehind":            interruptedFilling,
		"ColumnThatIsAddedAmidALoadMissesNoRow":             fillingAmidALoad,
		"ReadingThatBeginsAmidAFillOutlastsIt":              readingsAcrossAFilling,
		"ColumnGivesNoPartOfItsRowsWhileItIsDropped":        answersOnlyWhenDropped,
		"GuidesAliasOfTwoTablesHasOnlyTheirRows":            guidesOwnAlias,
		"DropAllowsForTheUsersFieldsAndAliases":             droppingWhatTheUserRefersTo,
		"FailedChangeOfAliasesLeavesNoIndexBehind":          gateThatGetsNoAlias,
		"NewlyUnindexedFieldHasNoWords":                     newlyUnindexedFields,
		"LenientQuerySkipsOnlyFieldsWithoutAType":           lenientQueries,
		"EveryRowOfAColumnIsCounted":                        everyRowOfAColumn,
		"NameThatNoMappingCanHaveIsRefused":                 unguardableNames,
		"NoSearchFindsADeletedKey":                          searchesPastTheAliases,
		"PatternFindsNoPartOfALoad":                         patternAmidALoad,
		"ColumnsChangeInPlaceOnlyOnRequest":                 columnsInPlaceOnlyOnRequest,
		"TimeInAQueryIsReadToTheMillisecond":                finerTimes,
		"NarrowPatternAmongVeryManyFieldsIsRefused":         narrowPatterns,
		"AliasThatIsMadeAmidAFillHidesTheColumnToo":         aliasAmidAFill,
		"WidestTableLoads":                                  widestTable,
	} {
		t.Run(title, func(t *testing.T) { story(t, o) })
	}

	t.Run("ChangesAreSearchableWithoutACheckpoint", func(t *testing.T) {
		h := takeOver(t, o.destination(t, "fresh"), "only")
		must(t, h.Write(t.Context(), []client.Change{put(10, "load", `{}`)}))
		eventually(t, "the document shows", func() error { return atLeast(len(o.read(t, "fresh").rows), 1) })
	})

	t.Run("NamesTheKeyOfADocumentThatDoesNotFitTheMapping", func(t *testing.T) {
		o.declare(t, "mapping", `"price":{"type":"double"}`)
		h := takeOver(t, o.destination(t, "mapping"), "only")
		must(t, h.apply(10, put(10, "a", `{"price":1}`)))
		err := h.apply(20, put(20, "b", "{\n\"price\": 2\n}"), put(20, "c", `{"price":"ask"}`))
		if refused, ok := errors.AsType[*sink.RefusedError](err); !ok || string(refused.Key) != "c" {
			t.Fatalf("got %v, want a refusal of c", err)
		}
		sameRows(t, o.read(t, "mapping").rows, map[string]string{"a": `{"price":1}`, "b": `{"price":2}`})
	})

	t.Run("ABlockedIndexIsNotTheDocumentsFault", func(t *testing.T) {
		for index, block := range map[string]string{"closed": "POST /closed-storage/_close", "readonly": "PUT /readonly-storage/_block/write"} {
			h := takeOver(t, o.destination(t, index), "only")
			var method, path string
			_, err := fmt.Sscan(block, &method, &path)
			must(t, err, o.call(method, path, nil, nil))
			err = h.apply(10, put(10, "a", `{}`))
			if _, refused := errors.AsType[*sink.RefusedError](err); refused || err == nil {
				t.Errorf("%s: got %v, want an error that is no refusal", index, err)
			}
		}
	})
}
