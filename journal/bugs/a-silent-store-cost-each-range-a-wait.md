# A silent store cost each of its ranges a wait

While a zone was frozen or cut off, the Python and Java writers waited two or three seconds for every range that a silent store had led, though those had new leaders after one. With fifty ranges, Java fell to between 20% and 45% of its rate.
A request that timed out made them forget only its own route. They now forget all routes to that store.

They do so only if the request's own route is still cached. Otherwise each of hundreds of waiting requests would drop the routes that had been learnt meanwhile, and a slow store would bring control a flood of look-ups.

`TestAWriterWaitsForASilentStoreOnceAndNotForEachOfItsRanges` fails for both languages without that.
