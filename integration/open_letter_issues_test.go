//go:build integration

package integration

import "testing"

func TestCuredLettersLeaveRoomForThoseOfALoad(test *testing.T) {
	test.Parallel()
	const mostLetters = 1000
	t := newLedger(test, startLab(test), startPostgres(test), "crowded")
	must(t, t.lab.commit(t.Context(), map[string]string{"crowded/trip/1": `{"miles":"far"}`}))
	t.begin()
	var misfits []any
	for id := range mostLetters {
		misfits = append(misfits, 100+id, invoiceOf("1.005"))
	}
	t.write(misfits...)
	t.sync(0, "a dead letter", "--dead-letter")

	t.widen()
	t.addTable(`crowded_trips: {prefix: crowded/trip/, columns: {miles: bigint}}`)
	t.sync(0, "", "--dead-letter")
	t.expectAnswer("1", `SELECT count(*) FROM @_dead_letters`)
}
