package memaccount

import (
	"errors"
	"sync"
	"testing"
)

func TestWhichReservationsFit(t *testing.T) {
	limit := Limit{Account: 8 * Small, Pool: 16 * Small}
	for name, tc := range map[string]struct {
		own, others, asks int // In units of Small.
		want              error
	}{
		"one may pass the account's limit":      {7, 0, 7, nil},
		"but no second one":                     {8, 0, 1, ErrAccountFull},
		"a large one stays out of the last 8th": {0, 13, 2, ErrPoolFull},
		"a small one may use that":              {0, 15, 1, nil},
		"but no more":                           {0, 16, 1, ErrPoolFull},
		"the account has as much as is left":    {4, 8, 1, ErrPoolFull},
	} {
		var pool Pool
		var own, others Account
		own.Open(&pool)
		others.Open(&pool)
		own.Charge(tc.own * Small)
		others.Charge(tc.others * Small)
		err := own.Reserve(tc.asks*Small, limit)
		if tc.want == nil {
			tc.own += tc.asks
		}
		if !errors.Is(err, tc.want) || own.Used() != tc.own*Small || pool.Used() != (tc.own+tc.others)*Small {
			t.Errorf("%s: got %v, and the account holds %d of %d", name, err, own.Used()/Small, pool.Used()/Small)
		}
	}
}

func TestAClosedAccountLeavesNothingInItsPool(t *testing.T) {
	var pool Pool
	var wg sync.WaitGroup
	for range 1000 {
		a := new(Account)
		a.Open(&pool)
		a.Charge(5)
		wg.Go(func() { a.Charge(7) })
		wg.Go(a.Close)
		wg.Go(func() { a.Charge(-5) })
	}
	if wg.Wait(); pool.Used() != 0 {
		t.Errorf("the pool holds %d", pool.Used())
	}
}
