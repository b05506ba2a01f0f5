# A store whose address another had advertised stayed away

**Symptom.** One store was restarted with another's `--advertise`, and then with its own. The other ran on and logged no reason, but nobody called it again. The first waited for it, so their ranges and the checkpoint stopped. Nothing was lost.

**Cause.** Control had marked it as displaced, which only a new join undoes. A running store joined again only if it was marked as lost.

**Fix.** A displaced store says why, and joins again as soon as no other has its address. It does not do so sooner, because the address may be the other's by right, and the two would take turns.
One that control has removed meanwhile waits too. At first it joined at once as a new store, and since its directory named a store that was gone, control [gave the address's owner up as lost](a-backup-of-an-earlier-store-left-the-present-one-awaited.md). The owner joined again, and the round began anew, every 23 s in our run.

**If the other dies** with the address, the oracle waits for `--repair-after`, and then asks who answers there. If that is the displaced store, the two change places in the roster.
It goes on under the same start, so it needs no witness. A first attempt only freed the address. The store then joined again and waited for the dead one as a witness, so we dropped that.
One that was given up as lost, or has restarted meanwhile, still joins again, and waits like any other.

**Tests.** `TestAStoreWhoseAddressAnotherHasAdvertisedReturnsOnceThatIsMended`, `TestAStoreGetsItsAddressBackFromOneThatIsGivenUp`, `TestAStoreGetsItsAddressBackFromADeadOneUnasked`, `TestAnAddressIsNotReturnedIfEitherStoreHasChanged` and `TestANewStoreWithAnothersAddressDoesNotKeepTakingIt`.

**Cost.** None.
