#!/bin/bash
# Edits a checkout so that a small cluster keeps the cadence, beats, votes and stamps of 400 stores.
sed -i 's/stores := len(view.StoreAddresses())/stores := 400/' internal/store/loop.go
sed -i -E 's/^(func (Gap|Patience|batchGap|fenceGap|VoteGap)\(.*stores int\) time.Duration \{)$/\1 stores = 400/' internal/beat/schedule.go internal/sequence/*.go
sed -i 's/^const maxSelfFenced = 32/const maxSelfFenced = 0/' internal/sequence/beats.go
